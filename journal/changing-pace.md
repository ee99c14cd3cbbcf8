# Changing the pace, and announcing layouts

**Problem.** A phone must ask its member before the pace changes, and subscribe again before a layout does. So both need notice, of days in the first case. But any version that takes effect before a planned one makes that void, and a city revokes laptops, replaces relays and adds organizers every week.

## How long

| | Chosen | Others |
| --- | --- | --- |
| A pace, or pages over twice as frequent | 7 days | A day misses everyone who does not open the app daily, and an undecided phone gets no alerts. A month would gain few more. Nothing was measured: these are judgements |
| A layout | 1 hour | 41,667 phones of 4.5 kB each are 0.4 Mbit/s into a relay over an hour, and 12.5 Mbit/s over the ordinary 120 s. A day would keep a new organizer waiting for nothing |

A shorter `--in` is a question and not a refusal, since a federation that finds its relays colluding must be able to leave the light pace at once.

## Plans that are overtaken

| Option | Why not |
| --- | --- |
| Derive the layout from the list of organizers | A revocation would move every later organizer's columns with 10 s of notice |
| Draw a planned layout again whenever its plan is signed again | A revocation 20 s before it starts would replace the layout that all phones had just subscribed to |
| Refuse other changes during a notice | A week with no rebalance |
| **Carry the layout over as one value, and let only roster changes draw it again, from an hour ahead on** | Chosen. An organizer who is added within that hour is listed with no channel, and gets a second layout |

A new device for a revoked organizer is the one urgent change that can need a layout: if one has dropped her meanwhile. It plans one an hour ahead.
`recover --back-to` would have restored an old pace within 10 s. It now keeps the one in force, and says so.

The questions about notice compare timelines and not commands. So `publish` also catches a withdrawal that was signed in time and is published after the plan took effect, which would change the pace back with no notice.

## Wrong guesses

- **That a planned version is an announced one.** A phone fetches a version when a page names it, so it would have heard of a week's notice at its end. Polling would cost every phone requests for ever. A notice now starts with a version that changes nothing and is in force at once, and a phone that fetches it asks for later ones.
- **That a phone's download is small if an unchanged layout is left out.** During a notice every change is followed by the plan again, so versions with no layout alternate with versions that have one, of about 2.3 kB for 300 organizers. Changes now give only the differences from the last layout, or from the one that the rosters imply. In a test with 300 organizers each version is under 1,300 bytes.
- **That the mean uplink decides what fits.** A relay holds at most one share of a subscription, so two fast relays cannot make up for four slow ones when it takes three. The check takes the least of the sums that leave out the fastest.

## Roster sizes in a public file

An exact size would show a small organizer's every gain and loss. Two significant figures are exact below 100. Powers of two would give up to twice the channels, and so the disk.
Sizes are rounded up to 8 members for each bucket, which is 2,048 in a city. That divides a channel, so it costs none, and lanes already tell the size to about 10 for each bucket. `members` grows by the rounded size, or two versions would give the exact one away. At founding it is still the exact total.

An organizer of an earlier release has only lanes. She gets the largest roster that a rota gives those lanes for, or her lanes' part of all members if that is more, as it is when a committee capped them. For rosters of 100, 5,000 and 60,000 that need 1, 3 and 29 channels, a rota of release 0.5.0 gives 1, 3 and 30. A committee gives 6, 11 and 16, so its large rosters should be resized during the notice. Refusing the light pace until 300 organizers had sent new requests was the other option.

## What remains

Relays take an amendment's versions one at a time. If a change is published after a plan that it overtakes has taken effect, a page made between two of those requests names the older layout. Such a page is valid, and is read by the version that it names.

## The cost model

For 2,000,000 members, 48 relays and 541 channels, `protocol/costs.rs` gives 10.2 MB a day for a phone, and 175 Mbit/s and 76.5 GB a day for a relay. These are computed from frame sizes, and not measured.
