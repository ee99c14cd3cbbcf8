# A repair shows an alert twice to someone who enrolled again

**Closed in release 0.6.0,** with all that this file calls open, by [ids and serials](../person-ids.md).

**Found by** a model testing the phone.

**How it showed.** Ana got an alert and enrolled again on the same phone. After a repair of the clocks she was shown it again, in 3 of 3 runs. Without the repair it came once.

**Cause.** The agent sends it again to her new pair. The phone knows repeats by enrolment (`Member::shown`), and not by token.

**Test.** `repair-repeats-for-reenrolled` in `crates/phone/src/simulation/tokens.rs`, expected to fail.

**Tried, and not kept.** Seven lines in `scan_columns` skipped an alert if another enrolment with the same token had had its id. This was run in the simulation only.

- The test above passed, and a namesake still got her own copy.
- The alert still came twice if the new enrolment read it before the notice with its token, as a phone that catches up can.
- One of the phone's 256 library tests failed: `one_person_who_got_an_alert_under_two_enrolments_has_both_copies_marked`. It expects a copy for each enrolment, as `docs/phone-library.md` promises to apps.

No hidden alert was seen, but nothing showed that there can be none, and that would be worse than a repeat.

**Not tried.** Keeping the second copy and announcing it as `Silent`.
