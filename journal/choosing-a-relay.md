# Which relay a phone reads, and when it dials another

[any-relay.md](any-relay.md) has the relays' side. This replaces the rules for whole reads in [phone-reading.md](phone-reading.md) and [full-uplinks.md](full-uplinks.md).

## The problem

A phone gave up one replica before it tried the next, so each silent one cost 3 s, and it came back to them after 1.5 to 3 s. When refused it hung up, which
made 10,000 handshakes a second. It read the newest pages of a backlog twice, and never went back to a relay that had returned.

## Choices

| Question | Chosen | Set aside |
| --- | --- | --- |
| The order | An exponential draw for each relay, divided by its uplink. Shares stay in proportion among whichever relays are left | A hash of the member's key would link her visits |
| Finding a page that ticks hide | Heads from a majority, over kept connections | Three more feeds send every page four times when the stall ends, which is when links are fullest |
| When "4 s without a page" begins | When the page was due, by its round | From the last page's arrival, one lost round would make every phone dial |
| A relay that sends pages, but late | Move to one other | Asking a majority costs three handshakes on a link that may be the cause |
| Backlog | On the feed's own connection | A second connection for a third of the phones passes 20,000 files at both ends |
| Pages ahead of the cursor | Held, up to 4,096, and scanned again in order | Keeping only their range loses a text that follows its record across the gap's edge |
| Drifting back | Every 20 to 80 s, even to a relay that was silent | Waiting out the memory of its silence misses the minute. The phone keeps its feed meanwhile, so a try costs a few packets |

## Wrong guesses

- **That a relay which sends no backlog for 4 s is withholding it.** On a full link a phone's share is a page every 3 to 5 s, and none while the others' first pages go out. On separate machines, 16,000
  phones that returned made 35,000 more dials in 15 s, and the backlog hardly moved. A feed now gets 30 to 60 s. A liar gains that long, once.
- **That this patience covers only pages from the phone's absence.** A feed may start at any page, so a liar could tick through two new pages, start with the third and owe the two as backlog.
  After a failover they came 53 s late. An honest feed that skips starts with the fifth newest page, which is 8 s old, so one that starts with a page under 6 s old is no longer waited for. They now come within 6 s.
- **That a feed begins with a new page.** After a move it may begin with backlog. The phone took that for the newest page, and called the next one a lie. 2,800 schedules passed,
  because changing relay heals it. The schedules now fail a phone that accuses an honest relay.
- **That a phone with a backlog should not drift.** A relay that returned then stayed at two thirds of its share, while the phones that most needed its room waited on full ones.
  With drift it had 80% after 47 s, and 30% less backlog was left at the end (`third-returns --relays 12 --buckets 12 --phones 4800`).
- **That memory of failures can simply expire.** A slow tour of a stalled shard then went round the first four relays for ever. It now expires only while pages come.
- **That dialling more is harmless.** At half the rate of pages, parallel dials and second opinions wasted 26% of the link. A phone that sees a page or a handshake crawl now keeps to one
  dial at a time, and wastes under 10% as before.
- **That a clock within the tolerance needs no correction.** One that is 5 s fast makes a single lost round look like 4 s of lateness. A majority with no newer page now corrects it.

## In the phone's simulation

48 relays, a round trip of 60 ms, no loss and no queue: `cargo test -p lantern-phone relays`.

| Case | Result |
| --- | --- |
| The phone's relay and four others go silent, 300 phones | At most 2.5 s from saved to read, and 1.08 dials each |
| A lost round, streaming or polling | No dial |
| A stall of a minute | Three dials, and no page twice |
| Its relay and two replicas hide pages behind ticks | Under 7.5 s |
| A relay returns | Over 80% of its phones are back within a minute |
| 30 or 700 pages of backlog, in every way of reading | The newest part first, and no page twice |

## Measured

The patience for backlog by itself, in the city's simulation (`third-returns --buckets 12 --phones 24000`, one seed):

| A feed gets, for each page of backlog | Handshakes | Those who stayed: p99 and longest from saved to read | Rounds skipped |
| --- | --- | --- | --- |
| 4 s, doubling | 45,792 | 4.0 s, 7.0 s | 10 |
| 30 to 60 s | 10,721 | 1.5 s, 4.1 s | 0 |

`lantern replay --cold --lossy --full-uplinks --mesh-mbit 2` with 8 relays, 8 buckets, 4,000 live phones and lists from 30 organizers. One run each, in a test build, on a shared machine with a load of about 100 on 32 cores:

| Case | Result |
| --- | --- |
| One relay is silent for 35 s | At most 2.4 s from saved to shown, and 0.7 s at the p99 |
| A third return from a minute away, 20 s into the surge | Those who stayed waited at most 1.3 s. The 1,333 who returned made about 1,450 dials with them, and all phones took 1.002 times the bytes of their pages |
| The same | 88 of the 432 alerts that were saved after their phone's return were over 10 s late, up to 41 s. All were saved in its first 10 s |

## Not solved

- **An alert whose text was saved while the phone was away waits for the backlog**, even if its record is new. A list's text goes out once, and its records follow for tens of seconds. The phone cannot
  ask for that page first without naming it.
- A phone that returns with a backlog asks for only the newest page or two, so a liar can still add a few pages from after the return to the backlog that it withholds.
- On a link below the rate of pages, the cursor stays at the first gap, and skipped pages wait for a better link. Before, every page came, ever later.
- A stall of every shard at once makes four connections for each phone.
