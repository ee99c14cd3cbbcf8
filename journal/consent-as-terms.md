# Consent as terms

Release 0.6.0 kept a member's word as a place in the directory's history. That history is not a line: plans are overtaken, signed again and withdrawn.

## The design

- `ReadingTerms` is the fewest colluders and the most data, and `cover` judges one against another. The phone and `fed` both call it.
- Data is judged for the version that a page names. Colluders are judged for the version whose replicas get the shares.
- An answer is for one pace: the open question, or else the one in force, or else the next. Her earlier word stands only for versions that are in force or announced.
- An answer also covers the data of all pages that are already there. Otherwise the few pages before the cursor could need a question of their own.
- `fed` cannot see what members agreed to. It keeps the terms of every version that was in force, and drops those that a later version made phones ask about.

## What was kept

- **Each change of pace is still a question.** With terms alone, a word for light reads would outlive a year at the whole pace. The round that is stored for this can only add questions.
- **Data is counted for one subscription.** Whole reads also grow with the number of organizers. Bounding that would stop some whole reader at nearly every `add-organizer` of a growing federation, or make each wait a week. So growth asks nobody, as at the whole pace.

## What 0.6.0 stored

It noted the last light version that the phone held, and not when she answered. She was shown two sets of terms in a row, somewhere between setting up the phone and that version.
The migration takes the strongest that any such pair allows. A member whose terms have changed since she joined may therefore be asked once more.
