# An administrator's command never makes things worse

## The problem

Trials of 0.3.0 found five commands that did harm with no warning. Each came from two ordinary things at once, such as a
recovery inside a revocation's ten seconds, or a repair with two relays dead. The tests of `fed` ran real processes, a few
seconds a command, so they held a few dozen orders of commands, all of which we had thought of.

## The crate

The logic moved to `crates/federation` first, with no decision changed, so that a test could show what it finds in 0.3.0's behaviour.
A typed `Change` gives a `Draft`: the next versions, and the `Doubt`s to ask about. Relays sit behind a trait, with the clock.

| A plan could be carried over by | Verdict |
| --- | --- |
| Merging JSON, as before | It needed no code for a new field, and knew nothing of what fields mean. It merged a pace and lanes that could not go together |
| Storing each plan's `Change`, and applying it again | Plans signed by 0.3.0, by another copy of the folder or by a thief have no such record |
| **A typed three-way merge of the signed versions** | Chosen. Nothing new is stored. A new setting does not compile until it is listed |

## The test, and what it found

`crates/federation/tests/life` plays 40 random commands, faults and waits on 2 to 8 relays, with two copies of the folder, real
signatures and real files. Relays are a model of under 300 lines: voters, handovers, committees and liars. She refuses every question that warns of
harm, so any harm was done unasked. At the end she does what the manual says about each fault, and all must be well.

Seeds 0 to 499, before any fix. A life ends at its first broken rule, so common faults hide rare ones.

| Rule broken | Lives | Known from the trials |
| --- | --- | --- |
| `--back-to` lists a key again | 94 | Yes |
| It signs what the relays cannot read | 52 | Yes |
| `recover` drops a revocation | 48 | Yes |
| `status` exits 0 while an organizer can send nothing | 23 | Yes |
| `rebalance` never finishes | 16 | Yes: the shortest waits for a committee |
| A repair is signed that cannot help | 16 | Half: see below |
| `withdraw` takes back another change's revocation, made in the same round | 8 | No |
| A change takes a shard's majority | 7 | No |
| Relays that have left can certify pages again | 3 | No |
| A plan leaves an organizer more lanes than a page has columns | 2 | No |
| A change stops a shard | 1 | No |

The model's replicas do not restart, so it could not find why the repair *stopped* the shard. A repair starts a new replica in the same process. With no
runtime folder it doubted its own disk, and a survey cannot end while two peers are silent. Refusing the useless repair would have hidden that, and the repair
of a real fork with a bare majority would still have stopped the shard. The new replica now inherits the old one's trust. A test on real
processes failed before that change.

Further seeds, after the first fixes, found these:

| Fault | Fix |
| --- | --- |
| A newcomer that dies before it votes holds its handover for ever, and `rebalance` waited for that even once it was retired | It does not wait for such a shard |
| A recovery that is published late lists a key that was shut out meanwhile | `publish` asks |
| `--back-to` drops a relay that has since taken a shard's only copy | It asks, and the forecast tries a quick handover too |
| A revoked device comes back through a plan that gives it to another organizer | No plan lists a key that the change took off |
| Two retirements, each sound alone, leave no relay once both are in force | Every version of a draft must keep two |
| A third replacement takes the last voters of a shard that already has no majority | The forecast tells "stopped" from "lost" |

One it found and we left: a plan takes effect whoever has died since it was published. If a newcomer dies before it votes and a second replacement then
comes due, a shard of three has one voter left. `fed repair` names new voters, `rebalance` says so, and the test's tidying up now does it.

In the end seeds 10,000 to 12,499 passed, after three rounds of fixes from them, and so did 20,000 to 21,499, which had never been run. A life takes about 0.2 s of a core.

## One forecast, and no check in each command

0.3.0 had a check in `replace-relay` and none elsewhere. Now every draft, and every publication, is compared with what would happen without it: for each shard, at each
planned moment, does it have a majority and a committee, if no relay starts or dies? Offline every relay is taken to be up, which still catches three replacements
in one round. It gives a question and not a refusal, since she may know that a relay is about to start, and since a relay that plays dead must not be able to forbid a change.
Our first guess was that a slow handover is always the worse case. A quick one is worse when the newcomer is then dropped.

## Relays that are gone

| Option | Verdict |
| --- | --- |
| Only stop waiting for the committee | Nothing goes out until the last step. A step that drops two of three retirees could also keep the dead ones |
| Give each step the list of silent relays | `rebalance --offline` has none |
| **Mark a silent retiree as having no duty, in the directory** | Chosen. The `joining` flag already meant that to every release. The rota starts when the retirement takes effect, and every later step knows whom to drop first |

The price is a short spell of rota when one of five is retired dead and its successor has not yet been put to work.

## Recovery

Nothing says which versions the thief signed. Asking about each revocation would hold up the one command that must be quick, and `--yes` would answer the wrong way.
So revocations stand, and the command prints how to undo each. That errs on the side that a second recovery can mend: a stolen laptop's alert cannot be unsent.

## Who may see an organizer's last contact

An agent that is started only to send would show, in a public status, when a named person sends. Her release would show who is unpatched. Relays' contacts are public, and organizers'
are not. A signed request would need the key, which should be offline, so the key signs one pass that can only read. A relay could replay it to other relays, which tell it nothing
that it does not see itself. Only offers that come in time count, so an agent whose offers are always late is not called well.

With 300 laptops one is always off, and scripts wait for exit 0 between waves of an upgrade. So that fault has a code of its own, and `--relays` leaves it out.
