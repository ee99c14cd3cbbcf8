# Open: a scheduled alert starts early when all clocks are ahead together

**Found by** reading. An alert starts when this machine's clock and a receipt both say so, and here both are wrong.

**Proof that no fix is whole.** An alert is due in a day, and expires an hour later. The agent and the relays are virtual machines.

| History | The right answer |
| --- | --- |
| A time server puts every clock a day ahead | Hold it for a day |
| Every machine is paused for a day, which uptime does not count, and its clock is then set right | Send it now, or it expires unsent |

Every clock, uptime, page number, message and disk is the same in both, on every machine. So no change to the agent, the relays or the protocol gives both answers.
Asking the organizer fails the second, since a scheduled alert must go unattended. An outside clock only adds one more that can be ahead.

**Checked by a second model.** The first argument paused only the agent, and page numbers tell that apart. This pair holds. No fix was built.

**Test.** `a_scheduled_alert_waits_although_all_clocks_jump_ahead_together`, which is expected to fail.
