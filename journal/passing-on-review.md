# A review of passing on, and of scripts' tokens

A model that wrote neither feature read both, looking hardest where they meet restores, locks, erasure, deputies, handovers, repairs, blocks, shared phones and expiry. Every finding came from reading. Only those with a test were then run.

## Fixed

| Fault | Cause | Test |
| --- | --- | --- |
| One receipt with a false time made a follower give up every alert that had an expiry, for good. A month ahead, it also forgot what she had dropped | It took `present_ms`, which believes the receipt alone. The outbox takes `reached_ms`, which needs this machine's clock too | `a_receipt_from_a_far_off_round_neither_expires_nor_forgets_an_alert` |
| A desk's correction waited for the time of one that she had scheduled, and was listed as passed on | A correction takes the time of the version that it replaces, unless it gives its own | `a_desks_correction_does_not_wait_for_the_time_of_one_that_she_has_scheduled` |
| Once a restore or an erasure had forgotten her own correction of a copy, it could outrank all the desk's later ones. Or else her correction was refused as outdated if it had `written_ms` | A copy has the desk's revision, and her correction had a random base of her own. Which fault showed depended on the higher of the two | `her_correction_is_in_order_with_the_desks_whatever_its_base_and_after_a_restore` |
| After a desk renamed a language in its own roster, followers' members with the old name got the main text | Drafts and scheduled alerts follow renamings, and a marked alert's values are for other rosters too | `followers_get_a_language_by_its_old_name_too_when_the_desk_has_renamed_it` |

The third had three possible cures. The desk's base would be exact, but a follower whose first copy is a correction does not know it. One step above the last version would lose the order of two of her own across a restore.
So her correction is the last copy's revision plus the time since she passed that on, which is never more than the desk's scale has reached.

`State::adopt` had dropped which copies were folded. That was already mended.

## Left

| What | Why it was left |
| --- | --- |
| [A folded copy stays silent](bugs/folded-copy-stays-silent.md) when the one that stood for it is corrected | It is still listed, and each cure rings an outdated text in a commoner case |
| After a restore, an alert goes again that she had cancelled since the backup | The backup cannot know. The review tells her to drop it |
| After a restore, a correction that changes the kind to one outside her rule does not go, although its original went after the backup | The store does not know that the original went |
| A correction that expires before it can be passed on leaves members with the earlier text | Nothing that has expired is passed on. Her list says so |
| If she has erased every copy, the desk's next correction goes to the rule's group as it is now | Nothing records who had the alert. Phones that do have it still mark it |
| If a copy was cancelled before it reached anyone, the desk's correction waits, and approving it is refused | That is right after her own cancel. After a planned change of the desk's key, the desk must send a new alert |
| A full outbox holds up a correction behind an earlier alert from a desk | It takes 1,200,000 unsaved notifications, and urgent ones go first |
| If the follower's keeper refuses a directory version, alerts from the same step are never passed on | The reader has verified each version, and we found no honest way to get there |
| The owner's correction from a terminal is not refused when the desk has corrected the alert since | A copy counts as her own writing. The console says how far she has seen, and is refused |
| A token names its groups as a draft does, so a name that is given to other people takes the token with it | The script's own drafts use that name. A rule, which has no drafts, follows the people |

## Where nothing was found

- **Tokens.** We followed each open route, each field of a draft, and each answer and error that could quote an alert or the roster. A sender can see a little of the agent's load, in `expected_ms` and in a full outbox's refusal.
- **Relays.** The reader is told nothing of what pages held, and no backup follows a decision about an alert.
- **Stores of 0.7.0.** The agent's alerts and people and the phone's alerts are the rows whose shapes changed, and each has its step.
