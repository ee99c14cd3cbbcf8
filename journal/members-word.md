# The member's word on a pace

## The problem

A federation can change its pace with one signature. For a phone, the light pace means trusting a majority of its replicas, and the way back means 194 MB a day
in place of 10. Neither may start unasked, and a member who does not answer must lose nothing.

## What her word is for

| Option | Verdict |
| --- | --- |
| A flag for each pace, for ever | A yes to 4 of 6 relays would also cover a light pace years later, with other relays |
| A version of the directory | Asks too often. An urgent change makes a plan void, and the plan is then signed again under a new number |
| The figures that she saw, with a margin | A federation that grows would cut off every phone that is not looked at, with an hour's notice |
| **The round in which that pace begins** | Built. A plan that is signed again keeps its round, and a later return is a new question |

Two figures count too, since `--page-seconds` can multiply her data by 30 with no change of pace. A fall to under half
of what she agreed to is a new question, and so is any fall in the number who would have to collude. A layout that grows under a whole reader is not.

A phone that has never subscribed, or that reads whole at the light pace, is not asked on the way back: it trusts no more and reads less. Her word has a row of its own,
and without that row she has agreed only to the whole pace. So stores of 0.5.0 need no migration, and damage can only make the phone ask again.

## Wrong guesses

- **That a phone would see the notice.** A reader fetched a version only when a page named it, which is after the notice has ended. Each plan now follows a version
  that is in force at once, and a reader that fetches one asks on until there is no more.
- **That "whole" is one answer.** During the notice of a return, a yes to the whole pace must not start whole reads of light pages, at 2.4 GB a day. There are three answers.
- **That a stalled cursor is enough to end `Current`.** It would hold for 10 s more. The verdict now ends with the notice, to the millisecond.
