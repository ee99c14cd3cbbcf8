# The journal

What was tried, what failed and why. Entries tell of their own day, so the [manual](../README.md#documentation) may differ. It lists [the bugs that are still open](../README.md#known-issues).

## Foundations and scale

- [The baseline](baseline.md)
- [A country: what breaks first](country-scale.md)
- [Foundations: buckets, blinded keys and padding](foundations.md)
- [Defaults for a federation that is not a city](founding-defaults.md)
- [The light pace against its targets](light-pace-targets.md)
- [More organizers, and twenty million members](scale.md)
- [A city and a country on separate machines](separate-machines.md)
- [One step from 0.5.0 to 0.6.0](step-to-0.6.0.md)
- [Proving that a release's files still open](stored-formats.md)

## Records and streams

- [Audience keys in the agent](audience-keys.md)
- [A review of bundles' tags and of light reads](bundle-tags-review.md)
- [A bundle's tags are one polynomial](bundle-tags.md)
- [The review of record format 3](bundles-review.md)
- [Why record format 3 is secure](bundles-security.md)
- [Record format 3: bundles, leading segments and a better text model](bundles.md)
- [How many members share a channel](channel-sizes.md)
- [Codes that survive being passed on](codes.md)
- [A repair begins a new chain of keys](key-eras.md)
- [Packing by channel](packing-by-channel.md)
- [Packing: the fewest bytes in a bucket](packing.md)
- [A review of record format 2](record-review.md)
- [Why the 34-byte record is secure](record-security.md)
- [A restore is marked in every channel](restore-marks.md)
- [Why the 18-byte record is secure](short-records-security.md)
- [Short records, and the width that suits them](short-records.md)
- [Spoiled copies, and generators that repeat](snapshots.md)
- [Streams](streams.md)
- [Compressing a short text](text-coding.md)

## Rounds and the pace

- [How often one claim is exposed](budget-exposures.md)
- [Changing the pace, and announcing layouts](changing-pace.md)
- [Four relays choose the page](committee.md)
- [Getting a lone alert through](express.md)
- [Choosing a gatherer that is alive](fallback-gatherer.md)
- [Fitting the pace to the uplink, and pricing it](fitting-the-pace.md)
- [A review of the rules against full pages](full-pages-review.md)
- [No relay can fill a page, or choose who competes for it](full-pages.md)
- [From offer to page](gathering.md)
- [Rounds of 660 kB](large-rounds.md)
- [What a lost round or a late receipt costs](lost-rounds.md)
- [The order of service](order-of-service.md)
- [A receipt for one's own offer](own-receipts.md)
- [From noisy sums to a pace](pace-controller.md)
- [Retiring the committee](retiring-the-committee.md)
- [K30 and K31: the rota is the default](rota-by-default.md)
- [A review of the committee's privacy argument](round-review.md)
- [Shares of the turns, and the message's header](shares.md)
- [Timetables](timetables.md)
- [The rota's turn is in the log](turn-in-the-log.md)
- [Relays that are short of uplink](uplink-pacing.md)

## The agent

- [Where an agent's CPU goes](agent-cpu.md)
- [One flipped bit in the agent's store](agent-damage.md)
- [The agent's store](agent-store.md)
- [Noticing a folder that was copied back](copied-folders.md)
- [Deputies: several passphrases for one store, and taking one away](deputies.md)
- [The largest agent at the light pace](largest-agent.md)
- [Keeping a surge out of an offer's timing](offer-timing.md)
- [One owner of a column's fate](one-owner-of-a-column.md)
- [Three bugs that are limits](store-limits.md)
- [One table of columns](table-of-columns.md)
- [A thin link at the light pace](thin-links-and-channels.md)
- [An agent on a thin link](thin-links.md)
- [What an agent sends and receives](traffic.md)
- [A store is used only if it proves itself whole](whole-store.md)
- [A witness that has no room costs a review](witness-without-room.md)
- [An error means that nothing changed](one-commit.md)

## People, alerts and the console

- [Showing the organizer what she is deciding](console-decisions.md)
- [The web console](console.md)
- [The drop](drop.md)
- [A person is not her id](identity.md)
- [An import's guess may only raise a question](import-asks.md)
- [An import shows all that it does, and doubts what is below a gap](import-shows-all.md)
- [Reading workbooks as a stream](import-workbooks.md)
- [Spreadsheet import](import.md)
- [One alert to any audience, in several texts](mixed-audiences.md)
- [Random lives of an organizer](organizer-lives.md)
- [Only the organizer says what is a renaming](renamings.md)
- [An alert keeps one id, and a replaced device never returns](revisions.md)
- [Making "saved" mean that the right people can read it](right-recipients.md)
- [A series of corrections is one thing](series.md)
- [Who may have an alert](who-may-have-it.md)
- [A merged alert keeps its values](kept-values.md)
- [Phones are tested against the real front](real-fronts-in-tests.md)

## Replication

- [A wiped disk at the light pace](catching-up.md)
- [Certified time](certified-time.md)
- [Disk work on threads of its own, and a node in parts](disk-threads.md)
- [Shards of two, four and six](even-shards.md)
- [One liar, two histories](forks.md)
- [Rounds that come after a revocation](late-rounds.md)
- [One replica that lies](lying-leader.md)
- [Making one liar of six cost seconds](pledges-and-terms.md)
- [Which Raft library](raft-library.md)
- [Replicas that come back](recovery.md)
- [A short log and a long archive](replica-storage.md)
- [Three stalls, of which one is forced](replication-limits.md)
- [K14, K17: six replicas](six-replicas.md)
- [Going back after clocks that were ahead](going-back.md)
- [Deciding a page before signing it](locks.md)
- [What the locks and the shorter runs cost](cost-of-locks-and-short-runs.md)

## Links

- [Going round a cut link](detours.md)
- [What links cost an agent's processor](link-cpu.md)
- [A review of the cheaper links and rounds](links-review.md)
- [Links that survive packet loss](links.md)
- [Plain quinn, now that a round is one trip](plain-quinn.md)
- [Links on QUIC](quic.md)
- [Links survive a repeated nonce](resumed-links.md)

## Serving pages

- [Any relay serves any bucket](any-relay.md)
- [Simulating the city's serving](city-simulation.md)
- [Phones on a full uplink](full-uplinks.md)
- [One client on the public port](greedy-clients.md)
- [HTTP clients](http-clients.md)
- [The page header](page-header.md)
- [A head that a light reader can work out, and a member's channel](placed-head.md)
- [Where a relay's processor time goes, and what happens when it runs out](relay-cpu.md)
- [A review of returning phones, greedy clients and light reads](returning-phones-review.md)
- [Phones that come back in mid-surge](returning-phones.md)
- [Serving a page to 41,667 phones](serving.md)
- [No program waits for whoever reads its output](stalled-output.md)

## Subscriptions, and the light reads before them

- [How a relay serves subscriptions](fronts-and-partners.md)
- [What light reads cost, and the least that they can](light-cost.md)
- [Light reads that keep the 10 s](light-fetches.md)
- [K26: what light reads cannot do in 10 s](light-limits.md)
- [Light reads](light-reads.md)
- [A light reader's tick of 2.5 s](light-tick.md)
- [Retiring the reads by digest](retiring-digest-reads.md)
- [Sharing the scans of a backlog](shared-scans.md)
- [Whom a subscriber asks when replicas fail](subscriber-faults.md)
- [Two reviews of subscriptions](subscription-reviews.md)
- [A relay's sums for subscriptions](sums.md)

## Phones

- [Saying that an organizer's computer is off](absent-organizers.md)
- [An alert is announced at least once, and cannot be announced exactly once](announce-at-least-once.md)
- [The phone in a browser](browser-app.md)
- [Which relay a phone reads, and when it dials another](choosing-a-relay.md)
- [A keeper that holds only her channels](keeper-and-channels.md)
- [Which late alerts the light pace has ended](late-alerts-by-pace.md)
- [The member's word on a pace](members-word.md)
- [The reader as one scheduler](one-scheduler.md)
- [Who someone is, is settled when she joins, and the highest notice wins](person-ids.md)
- [A phone's clocks](phone-clocks.md)
- [How a phone reads, and when it gives up on a replica](phone-reading.md)
- [A phone's storage: few writes, and flipped bits](phone-store.md)
- [What a hit shifts on a phone](phone-timing.md)
- [Reading across changes of pace and layout](reading-across-paces.md)
- [A reader that can be stepped](stepped-reader.md)
- [Consent as terms](consent-as-terms.md)
- [Pages are the truth, and the directory is a plan](pages-are-the-truth.md)
- [A block begins and ends when she says so](when-a-block-begins.md)
- [A light reader with a bare majority](borrowed-pages.md)
- [Deadlines and queues at the light pace](deadlines-and-queues.md)
- [One code for all that a leave ends](joint-leave.md)

## Administration

- [An administrator's command never makes things worse](administrator-life.md)
- [Getting a new directory to two million phones](directory-changes.md)
- [The directory's history in a large federation](directory-history.md)
- [Growing, shrinking and changing keys](growing-and-keys.md)
- [A revocation that overtakes a plan](planned-changes.md)

## Checks, reviews and measurements

- [What `lantern check` found](bugs-found.md)
- [Checking from outside](checker.md)
- [Checking release 0.4.0 against its promises](checking-0.4.0.md)
- [The last check of 0.5.0](checking-0.5.0.md)
- [Fitting an hour of twins on one machine](hour-of-twins.md)
- [The last check of 0.6.0](checking-0.6.0.md)
- [Checking 0.7.0](checking-0.7.0.md)
- [Release 0.6.0 against its targets](targets-0.6.0.md)
- [Checking an altered relay from outside](checking-an-altered-relay.md)
- [Checking the fixes of 0.6.0](checking-the-fixes-of-0.6.0.md)
- [Checking the rota](checking-the-rota.md)
- [Failing at the peak, at the light pace](failing-at-the-peak.md)
- [One fault proxy, and a lossy network on one machine](fault-proxy-and-lossy-network.md)
- [Figures from before streams](figures-before-streams.md)
- [The figures of release 0.2.0](figures-of-0.2.0.md)
- [The figures of release 0.3.0](figures-of-0.3.0.md)
- [The citywide alert with every recipient a live phone](full-city.md)
- [Fuzzing the decoders](fuzzing.md)
- [Measuring the light pace](measuring-the-light-pace.md)
- [One judge](one-judge.md)
- [Timing 600,000 deliveries without 600,000 phones](replay.md)
- [A model's review of the cryptography and the round](review.md)
- [A second review against the threat model](second-review.md)
- [The citywide alert on separate machines](separate-machines.md)
- [The time that the tests take](test-time.md)
- [Five tests that were weakened](weakened-tests.md)
- [What the fixes since 0.4.0 cost in time](what-the-fixes-cost.md)
- [The known issues of 0.6.0](known-issues-0.6.0.md)
- [What the first fixes after 0.6.0 cost](cost-of-the-first-fixes.md)
- [What the fixes for stalls and late alerts cost](cost-of-the-fixes-for-stalls.md)

## Bugs

Each bug has a file in [bugs/](bugs/README.md), which has its own index by subject.
