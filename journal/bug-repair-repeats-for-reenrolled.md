# A repair shows an alert twice to someone who enrolled again (open)

**Found by** a model testing the phone.

**How it showed.** Ana got an alert and enrolled again on the same phone. After a repair of the clocks she was shown it again, in 3 of 3 runs. Without the repair it came once.

**Cause.** The agent sends it again to her new pair. The phone knows repeats by enrolment (`Member::shown`), and not by token.

**Test.** `repair-repeats-for-reenrolled` in `crates/phone/src/simulation/tokens.rs`, expected to fail.
