# The rota's turn is in the log

**Problem.** Each replica kept its own place in the rota, so a change of leader skipped and repeated turns (`rota-restarts-skip-turns`, now closed).
An urgent alert waited 90 s where its preview said 32. A lost round also cost its lanes a turn.

**What makes it hard.** Invites for a round go out ¼R after the offer time of the one before, which may stay open until ¾R. So a leader must sometimes choose lanes before it knows the last round's fate.

The options were weighed on paper, and only the last was built.

| Option | Cost |
| --- | --- |
| The turn follows from the round's number | Every lost round is a lost turn, of up to 52 s in a city |
| Invite only after the commit | One slow agent makes everyone's next invite late |
| Replicas refuse a page that is out of turn | One loss spoils the next round too. A snapshot with a false turn would make a replica skip entries that the others apply |
| The log keeps a list of owed lanes | More state, to save one round in a rare case |
| A page moves the turn only if it holds the next lane | After a loss, one page may be an extra turn, which delays the others by a round |

No page depends on the stored turn, so a false one cannot part two replicas, and it mends itself within a cycle. A leader cannot skip a lane by naming a later turn. It can still mark her absent, which she sees.

**Versions.** An index into the cycle means nothing once an organizer leaves. So the log holds a point of the cycle, and a lane's point now comes from its organizer's id, and no longer from her place in the list.

**Repairs.** The new log starts with no turn. Replicas read it from the last four pages kept, so the directory needs no new field.

**Losses that look like absence.** A page can be committed without an offer that was on time: she sent it to the old leader, or had not yet linked to a relay that had just started.
The leader then marks the entry as repeated. Only its first round and its first 5 s can be, so no organizer can hold the rota. Giving such rounds up was the first idea, but it wastes the columns that did come.
A leader also hands over to the first replica only once that has all its agents.

**What the seeds found.** Seed 18 lost a turn after a leader's pause. It woke, still took itself to lead, and its invite drew the offer away from the new leader. After a pause a relay now waits 300 ms before it invites.

**What is left.** A leader that lacks an agent whom the others have still marks her absent until it gives way, after 5 s or more (`leader-lacks-an-agent`, since closed by [detours](detours.md)). Repeating her page until then would let one organizer hold the rota, by linking to all but the leader. With nobody passed over, a cycle no longer shortens when organizers are off.

**Test.** `turns::no_fault_of_the_relays_costs_an_organizer_her_turn` in `testbed/simulation` has a cycle of 10 pages, and allows no gap over 12.
