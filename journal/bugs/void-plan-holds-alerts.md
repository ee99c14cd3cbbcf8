# An unrelated change to the directory held a successor's scheduled alert

**Found by** a model testing the console. [An earlier fix](late-publishing-in-a-handover.md) had caused it.

**How it showed.** She had taken over, and planned to hand on the next day. While she was off, another organizer was added and a kept alert fell due. It then waited, as if the old device might have sent it.

**Cause.** Any change voids a pending plan and signs it again. The void plan counted as another device's turn, so her next receipt counted as a new takeover.

**Fix.** The last takeover's time stands, unless the time of a version that lists another device has come since, by her clock or a receipt.

**Not taken.** Leaving such a plan out when finding the takeover. Once its time passed, a withdrawal that she had heard in time would become a new takeover.

**Cost.** If she is off from before the plan is void until after its time, what falls due meanwhile still waits for her word.

**Test.** `a_plan_to_hand_on_that_is_void_before_its_time_holds_nothing_back`.
