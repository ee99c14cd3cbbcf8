# A phone hid warnings and joined threads although its tokens said otherwise

**Closed in release 0.6.0,** with all that this file calls open, by [ids and serials](../person-ids.md).

**Found by** a model testing the phone.

| How it showed | Cause | Fix |
|---|---|---|
| A restore forgot Ana's enrolment. She enrolled again and was cut off, and `status` had no warning and exit 0 | Nothing ever ended the forgotten one | An end also ends the earlier enrolments with that token. Only a later enrolment supersedes another |
| The same if the restore brought back her first enrolment, and a new name was not shown | The phone ignored news of an enrolment that had ended | A removal or a new name for a replaced enrolment goes to the later ones with its token whose notices are older |
| Bo's correction marked Ana's alert, and deleting it erased hers | Different tokens fell through to the guess for enrolments without any | They are joined only if the name is the same, the first has ended, and nothing shows that both were enrolled at once |
| A namesake hid `NO LONGER ENROLLED` and `UNREADABLE` | An equal name was enough | The same rule |

**Rejected, by reading.** "The newest notice of a token decides." The agent stamps notices by the batch, so the end of an old enrolment can be stamped after the start of the new one.
A phone could then say that it is not enrolled after plain use.

**Cost.** If someone is added again under another name, a correction does not mark her earlier alert.
Nor does it if she enrols under a duplicate entry before the old one is removed, and she then has a false warning too. That was right before this fix.
The phone hears just what it does when the first of two namesakes is cut off, so no rule on the phone gets both right. This fix also brought `ends-announced-again`, below.

**Its tester** showed that behind 300 to 1,200 other notices her removal was stamped after her new enrolment, which gave a false warning, and after a restore ended the live enrolment.
The agent now tells former phones first (`an_end_is_stamped_no_later_than_her_next_enrolment_however_many_notices_wait`).

**Tests.** `crates/phone/src/simulation/tokens.rs`.

**Still open,** each with expected failures there. No fix was tried.

- `ended-twice-alike`: a restore brings back an enrolment, which then ends in the same way as before. That looks like the first notice sent again, so her later enrolment stays "enrolled".
- `added-again-or-namesake`: the phone is told the same of someone who is added again as of a new namesake. So such a namesake hides the warning. Someone who has no name, is renamed later, enrolled again before the removal, or left the enrolment that was removed, keeps a false one.
- `repair-restamps-notices`: a repair sends notices again with new stamps. `may_be_added_again` then no longer sees that two namesakes were enrolled at once, and the warning for the one who was cut off is hidden (2 of 2 runs).
- `notices-out-of-order`: `share_notice` passes news on only as it is read, and only to enrolments whose token is known by then. A phone that catches up reads new pages first. So if a restore brought back her first enrolment, the later one can miss her removal (2 of 2 runs with light reads) or her new name (3 of 3 with whole pages, 1 of 2 with light reads).
- `ends-announced-again`: a restore forgets a removal and she enrols again, so one enrolment gets both ends. Each overwrites the other, so pages that are read again announce both again. Her new enrolment stays "enrolled".

Telling former phones first has its own price, as the next tester showed: a removal can overtake a namesake's queued enrolment, which then hides the warning. We kept it, since that needs two people of one name.
