# With every follower and two replicas dead, a phone in twenty was late

**Found by** a model that was mending [frozen replicas](frozen-replicas.md).

**Cause.** A phone stopped dialling replicas out of turn once any had failed in the last three minutes, since all relays might be restarting.

**Fix.** It goes on while a majority may be left, counts only failures since its last page, and does not wait after a refusal. Once a replica has failed, a follower must have refused in the last 300 ms before the next replica is dialled. A refusal costs no handshake, and a follower that accepts shows that the relays are back.

**What failed.** Without the follower, phones whose rush began just as all 48 relays returned queued at five replicas for 10 s, and up to 3 pages were late. With it, the longest wait in that restart is 16.2 and 16.7 s on two runs that had 17.6 and 16.9 s under the old stop. Of those, 8 s are the outage.

**Cost.** A few more dials, which are refused, for each late page.

**Test.** `so_they_do_while_two_are_dead`. The city's `when_all_48_relays_restart_*` guard the other side.
