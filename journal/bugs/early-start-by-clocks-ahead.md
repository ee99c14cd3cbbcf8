# Open: a scheduled alert starts early when all clocks are ahead together

**Found by** reading. An alert starts when this machine's clock and a receipt both say so, and here both are wrong.

**Why uptime does not settle it.** It is the only other witness. An alert is due in a day, and a minute later, by uptime, both clocks say that a day has passed.
Either they have jumped, or the agent's virtual machine was paused for a day, which uptime does not count. The agent reads the same in both.
A rule that holds the alert in the first holds it for a day in the second, where it may expire unsent. That would turn a pause of one machine into a lost alert, to guard against a fault of most relays and the agent together. After a restart of the machine there is no uptime to compare at all.

**Test.** `a_scheduled_alert_waits_although_all_clocks_jump_ahead_together`, which is expected to fail.

**Checked by a second model.** Uptime is not the only other witness: a receipt has its page's number, which a jump leaves alone and a day's pause raises by thousands. So those two histories can be told apart.
The conclusion holds with another pair. If the relays were down for that day too, as when one host is paused or a city loses power, the numbers are as after a jump. Holding the alert then would lose it to an ordinary outage, so no such rule was built.
