# Random lives of an organizer

## The problem

Each trial of a release found new ways for a text to reach the wrong person, and each needed two or three ordinary events in an unlucky order.

## The test

`crates/agent/src/worker/tests/life` plays 70 random acts on a roster of 6, 30 or 160, with and without audience keys: sends, edits by two logins, cancels, corrections,
imports, new names, cut-offs, new phones, crashes, stops, restores and folders that are copied back. Offers and their pages are separate acts, so anything can come between.
The real worker and store run, and real phone code opens the pages. The model knows human beings and texts, and says at each offer which phone may be shown which text.

We chose the worker over real processes because a life takes half a second there, where one crash alone makes a real agent wait ten. The price is
that the links, the spreadsheet reader and the console are outside it. Imports enter as lists of changes.

## What it finds in 0.3.0

Seeds 0 to 199 on 2af9116, with the calls that 0.3.0 lacks left out. It failed 191 lives.

| Breach | Lives |
| --- | --- |
| An urgent alert's correction was not urgent | 112 |
| A phone that was cut off or left behind got an alert: a name typed over another, or a folder copied back | 111 |
| A correction of a correction did not name the first alert | 94 |
| A folder that was copied back got no review | 69 |
| A second correction did not mark the first | 51 |
| A correction reached someone who cannot have the original | 38 |
| A text reached someone whom it was not for | 35 |
| A person's open form overwrote a later change | 21 |
| A scheduled alert for nobody had no warning; and then read as cancelled | 16; 13 |
| A new tenant inherited an opt-out | 9 |
| An alert's open form overwrote a later edit | 5 |
| A willing person could not be invited; an alert was missed; a sound one was refused | 3; 2; 1 |

The last row was not traced. It is probably the model and the agent parting after an earlier breach.

## What it found in the fixes

| Lives | Fault |
| --- | --- |
| 3 of 800 | A second correction could go to fewer people than the first, so some kept the first as right |
| 1 of 200 | A correction reached someone without the original. By reading, records whose head was never published counted as perhaps seen. It has not recurred since that was mended |

Tracing the first showed a third: once what replaced an alert was cancelled, those who had only the original could not be sent a correction at all.

With all fixes in, seeds 1,000 to 1,664, which had not been played before, gave no breach.
