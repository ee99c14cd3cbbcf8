# Showing the organizer what she is deciding

**The problem.** A model used release 0.5.0's console as two organizers would, and found ten bugs. Most were of one kind: a question was asked, and what it was about was cut short, left out or already out of date.
Each screen had its own wording and its own limit: 3 people of an audience, 10 of an import, 20 outcomes, 20 values, 50 sharers of a phone, 120 characters of a text.

## One way to ask

`web/decide.js` has the only dialog. A question's body can hold whole lists, lists that page, and versions side by side.

| Option | Why not, or why |
| --- | --- |
| Raise each limit | The next roster is longer |
| Sentences for each difference, as before | Two audiences of five that differ in one name read alike even when whole |
| **A table: was, theirs, yours** | Chosen. What tells the audiences apart comes first, and the rest folds |

"Use mine" and "start again" each lose someone's work, so there is a third answer, a merge part by part. It only fills the form, and never sends.
For a person, a detail that both changed has two radio buttons and no default.

## What is sent is what was previewed

The page previewed again on Send, but asked only from 100 people up, and the question could then stay open for any time. Comparing counts would miss a swap.
A preview now gives a hash of who gets which text, and the agent refuses a draft whose `confirm` is another. The page asks whenever that hash differs from the one beside the form.

Polling the preview was rejected. It would turn an edit into a correction under her pointer, and a merge for 600,000 people takes seconds.

During a conflict the preview had used "as before", which by then meant the colleague's audience. One function now gives her draft as it would be sent, for the preview, the question and the request.

## Slips that did not print

An unanswered invitation is the same for whoever asks, so a second print left the person's version alone, and "Not printed" killed both copies.

| Option | Why not, or why |
| --- | --- |
| A new invitation for each print | The second print would kill the first one's paper |
| A count of copies in each person's row | A change of format, and a write, for something that matters for a minute |
| **A count in memory** | Chosen. After a restart the agent refuses to take a print back, which leaves paper valid |

## A change that misses its time

Whether an edit became a correction depended on which radio button was chosen. It now depends on the people: it is a correction if any whom she wrote for may have the alert, and she is told how many it leaves uncorrected.

## What failed

- Reopening a question when Escape closed it. Chromium lets a page refuse only one request to close, and the third Escape closed the form below. The page now handles the key itself.
- Answers that stuck to the bottom of the dialog. At 360 pixels they hid the changed text, with no sign that there was more.
- Having the agent refuse an edit that gives a first or last name that is not in the name. Of 22 edits by one person, it refused 15 that 0.5.0 took, such as "John" for "J. Smith", "Bob" for "Robert Smith" and "Mueller" for "Müller".
  The agent cannot tell those from two people's changes. The page can, so it asks, and only when a colleague has changed the name under her form.

**Tests.** `browser/shown.test.js`, `browser/details.test.js` and `worker/tests/unseen.rs`.
