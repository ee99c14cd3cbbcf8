# With no team, a light reader waited for replicas that were silent

**Found by** a model testing the fixes at the light pace.

**How it showed.** One replica of six was cut off from the others, and two hung. The phone reached four, and her alert took 38 s.

**Cause.** She reads a page whole only once the replicas' answers show that no team exists. One whose machine had taken her dial counted as able for 30 s, since it might only be busy.

**Fix.** A slow replica counts as able only while one of those that answered offers its key. A busy one still speaks to its fellows, so a crowd at busy relays does not turn to whole pages.

That alone left the test failing. She tried fronts in turn, and each waits a second for partners before it gives too few keys. Now she dials all the rest once two have done so.

**Test.** `so_it_is_if_the_other_two_are_silent_and_refuse_no_dial`.
