# A replay called a desk's own alert missing

**Found by** a model that ran replays with passed-on alerts.

**How it showed.** Two runs of three were called wrong. Five live phones seemed to lack the desk's alert, and each of them also followed an organizer whose copy had come first.

**Cause.** A phone makes no sound for the second of two such twins. The replay noted a silent alert only if it was marked or passed on, and the desk's own members get it with neither.

**Fix.** The replay also notes a silent alert that the phone calls a repeat. One that is neither a repeat, marked nor passed on still counts as missing. Nothing checks that one of two twins rang.

**Test.** `a_silent_alert_counts_as_shown_whichever_twin_it_is`.
