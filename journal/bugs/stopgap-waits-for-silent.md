# With no team, a light reader waits for replicas that are silent (open)

**Found by** a model testing the fixes at the light pace.

**How it showed.** One replica of six was cut off from the others, and two hung. The phone reached four, and had no alert within 10 s.

**Cause.** She reads a page whole only once the replicas' answers show that no team exists. One whose machine has taken her dial counts as able for 30 s, since it may only be busy.

**Open.** Counting it out sooner could make a crowd at busy relays read whole pages. Not attempted, for lack of time.

**Test.** `so_it_is_if_the_other_two_are_silent_and_refuse_no_dial`, an expected failure.
