# The journal

Each entry records one decision: the problem, what was tried, what failed and why. Entries tell of their own day and in its terms, so [the manual](../README.md#documentation) may differ.
Bugs have [an index of their own](bugs/README.md), and the code of the designs that lost is in [experiments/](../experiments/README.md).
The work between 0.7.0 and 0.8.0 reached this repository in a few large commits, so most of the development builds that its entries name are not in the history.

## Start here

These ten explain today's design, in the order in which to read them.

1. [Foundations: buckets, blinded keys and padding](foundations.md). Why members read in buckets, and why traffic is the same in silence.
2. [Retiring the committee](retiring-the-committee.md). Why every column has a fixed owner.
3. [Streams](streams.md). How an alert becomes columns that only its recipients can open.
4. [Keeping a surge out of an offer's timing](offer-timing.md). Why an agent has two halves, so that its timing shows nothing.
5. [Replicas that come back](recovery.md). How a replica comes back with an old or empty disk.
6. [Deciding a page before signing it](locks.md). Why one lying replica of six cannot fork a shard.
7. [The algebra of encrypted reads](encrypted-read-algebra.md). How a relay answers a question that it cannot read.
8. [The phone's side of encrypted reads](auditing-encrypted-reads.md). How a phone checks those answers, and what two liars can still do.
9. [Making encrypted reads the default](the-new-default.md). Why the default is a column of 204 bytes every 4 s, read encrypted.
10. [Where the time goes in the citywide alert](where-the-time-goes.md). What a citywide alert waits for.

## Decisions, by part

**Release** is the one that first had the entry. A decision that **stands** is how Lantern works today, though its figures and details may have moved on. Where one stands **in part** or is **replaced**, the link leads to what came after.

### Foundations and formats

| Entry | Release | Today |
| --- | --- | --- |
| [Foundations: buckets, blinded keys and padding](foundations.md) | 0.1.0 | Stands |
| [Defaults for a federation that is not a city](founding-defaults.md) | 0.2.0 | Stands |
| [Making encrypted reads the default](the-new-default.md) | 0.8.0 | Stands |
| [The shape of a page](page-shape.md) | 0.9.0 | Stands |
| [Proving that a release's files still open](stored-formats.md) | 0.2.0 | Stands |
| [Deleting what only old programs needed](deleting-old-code.md) | 0.8.0 | Stands |
| [One step from 0.5.0 to 0.6.0](step-to-0.6.0.md) | 0.6.0 | Replaced: [deleting-old-code](deleting-old-code.md) |

### Records and streams

| Entry | Release | Today |
| --- | --- | --- |
| [Streams](streams.md) | 0.6.0 | Stands |
| [Audience keys in the agent](audience-keys.md) | 0.3.0 | Stands |
| [How many members share a channel](channel-sizes.md) | 0.6.0 | Stands |
| [Codes that survive being passed on](codes.md) | 0.3.0 | Stands |
| [A repair begins a new chain of keys](key-eras.md) | 0.6.0 | Stands |
| [A restore is marked in every channel](restore-marks.md) | 0.6.0 | Stands |
| [Compressing a short text](text-coding.md) | 0.1.0 | Stands |
| [Marking an alert to pass on, and saying whose it is](marked-alerts.md) | 0.8.0 | Stands |
| [Packing by channel](packing-by-channel.md) | 0.6.0 | In part: [streams](streams.md) |
| [Spoiled copies, and generators that repeat](snapshots.md) | 0.4.0 | In part: [streams](streams.md) |
| [Short records, and the width that suits them](short-records.md) | 0.3.0 | In part: [streams](streams.md) |
| [Packing: the fewest bytes in a bucket](packing.md) | 0.1.0 | Replaced: [short-records](short-records.md) |
| [Why the 34-byte record is secure](record-security.md) | 0.1.0 | Replaced: [short-records-security](short-records-security.md) |
| [Why the 18-byte record is secure](short-records-security.md) | 0.3.0 | Replaced: [streams](streams.md) |
| [A review of record format 2](record-review.md) | 0.3.0 | Replaced: [streams](streams.md) |
| [Record format 3: bundles, leading segments and a better text model](bundles.md) | 0.4.0 | Replaced: [streams](streams.md) |
| [Why record format 3 is secure](bundles-security.md) | 0.4.0 | Replaced: [streams](streams.md) |
| [The review of record format 3](bundles-review.md) | 0.4.0 | Replaced: [streams](streams.md) |
| [A bundle's tags are one polynomial](bundle-tags.md) | 0.4.0 | Replaced: [streams](streams.md) |
| [A review of bundles' tags and of light reads](bundle-tags-review.md) | 0.4.0 | Replaced: [streams](streams.md) |

### Rounds and the pace

| Entry | Release | Today |
| --- | --- | --- |
| [Rounds of 660 kB](large-rounds.md) | 0.6.0 | Stands |
| [A receipt for one's own offer](own-receipts.md) | 0.6.0 | Stands |
| [Retiring the committee](retiring-the-committee.md) | 0.6.0 | Stands |
| [Slow leaders, and where a starved relay's time goes](slow-leaders.md) | 0.8.0 | Stands |
| [How often one claim is exposed](budget-exposures.md) | 0.1.0 | Stands, for the whole pace |
| [From noisy sums to a pace](pace-controller.md) | 0.1.0 | Stands, for the whole pace |
| [Fitting the pace to the uplink, and pricing it](fitting-the-pace.md) | 0.3.0 | Stands, for the whole pace |
| [Shares of the turns, and the message's header](shares.md) | 0.6.0 | Stands, for the whole pace |
| [The rota's turn is in the log](turn-in-the-log.md) | 0.6.0 | Stands, for the whole pace |
| [Relays that are short of uplink](uplink-pacing.md) | 0.2.0 | Stands, for the whole pace |
| [Changing the pace, and announcing layouts](changing-pace.md) | 0.6.0 | In part: [reading-on-unasked](reading-on-unasked.md) |
| [A rota in place of the committee, as the default](rota-by-default.md) | 0.5.0 | In part: [the-new-default](the-new-default.md) |
| [Relays that are short of processor time](starved-relays.md) | 0.8.0 | In part: [slow-leaders](slow-leaders.md) |
| [Getting a lone alert through](express.md) | 0.2.0 | In part: [retiring-the-committee](retiring-the-committee.md) |
| [From offer to page](gathering.md) | 0.1.0 | In part: [retiring-the-committee](retiring-the-committee.md) |
| [The order of service](order-of-service.md) | 0.2.0 | Replaced: [committee](committee.md) |
| [Choosing a gatherer that is alive](fallback-gatherer.md) | 0.1.0 | Replaced: [committee](committee.md) |
| [Four relays choose the page](committee.md) | 0.3.0 | Replaced: [retiring-the-committee](retiring-the-committee.md) |
| [A review of the committee's privacy argument](round-review.md) | 0.3.0 | Replaced: [retiring-the-committee](retiring-the-committee.md) |
| [No relay can fill a page, or choose who competes for it](full-pages.md) | 0.4.0 | Replaced: [retiring-the-committee](retiring-the-committee.md) |
| [A review of the rules against full pages](full-pages-review.md) | 0.4.0 | Replaced: [retiring-the-committee](retiring-the-committee.md) |
| [Timetables](timetables.md) | 0.4.0 | Replaced: [retiring-the-committee](retiring-the-committee.md) |
| [What a lost round or a late receipt costs](lost-rounds.md) | 0.4.0 | Replaced: [streams](streams.md) |

### The agent

| Entry | Release | Today |
| --- | --- | --- |
| [The agent's store](agent-store.md) | 0.1.0 | Stands |
| [One flipped bit in the agent's store](agent-damage.md) | 0.3.0 | Stands |
| [A store is used only if it proves itself whole](whole-store.md) | 0.6.0 | Stands |
| [An error means that nothing changed](one-commit.md) | 0.7.0 | Stands |
| [Three bugs that are limits](store-limits.md) | 0.6.0 | Stands |
| [Noticing a folder that was copied back](copied-folders.md) | 0.4.0 | Stands |
| [A witness that has no room costs a review](witness-without-room.md) | 0.6.0 | Stands |
| [Certified time](certified-time.md) | 0.5.0 | Stands |
| [Deputies: several passphrases for one store, and taking one away](deputies.md) | 0.6.0 | Stands |
| [Tokens for scripts: a list of open routes, and why a restore ends them all](tokens-for-scripts.md) | 0.8.0 | Stands |
| [Following a desk: where the agent's phone lives, and passing each alert on once](following-a-desk.md) | 0.8.0 | Stands |
| [Keeping a surge out of an offer's timing](offer-timing.md) | 0.1.0 | Stands |
| [One owner of a column's fate](one-owner-of-a-column.md) | 0.6.0 | Stands |
| [The largest agent at the light pace](largest-agent.md) | 0.6.0 | In part: [the-agents-start](the-agents-start.md) |
| [The agent's start, and what the columns can hold](the-agents-start.md) | 0.9.0 | Stands |
| [An agent on a thin link](thin-links.md) | 0.4.0 | In part: [thin-links-and-channels](thin-links-and-channels.md) |
| [A thin link at the light pace](thin-links-and-channels.md) | 0.6.0 | Stands |
| [A budget for real work](budget-for-real-work.md) | 0.9.0 | Stands |
| [Letting a short alert pass a long one](short-before-long.md) | 0.9.0 | Stands |
| [Untying the agent](untying-the-agent.md) | 0.8.0 | Stands |
| [What an agent sends and receives](traffic.md) | 0.4.0 | In part: [own-receipts](own-receipts.md) |
| [One table of columns](table-of-columns.md) | 0.3.0 | Replaced: [one-owner-of-a-column](one-owner-of-a-column.md) |

### People, alerts and the console

| Entry | Release | Today |
| --- | --- | --- |
| [The web console](console.md) | 0.1.0 | Stands |
| [Showing the organizer what she is deciding](console-decisions.md) | 0.6.0 | Stands |
| [The drop](drop.md) | 0.6.0 | Stands |
| [A person is not her id](identity.md) | 0.4.0 | Stands |
| [Only the organizer says what is a renaming](renamings.md) | 0.6.0 | Stands |
| [An alert keeps one id, and a replaced device never returns](revisions.md) | 0.6.0 | Stands |
| [Who may have an alert](who-may-have-it.md) | 0.4.0 | Stands |
| [An alert goes to those whom it can reach](partial-audiences.md) | 0.8.0 | Stands |
| [A merged alert's values are a snapshot](merged-snapshots.md) | 0.8.0 | Stands |
| [An import follows a few rules, and asks](import-rules.md) | 0.8.0 | Stands |
| [Reading workbooks as a stream](import-workbooks.md) | 0.3.0 | Stands |
| [Invitations for a mail merge](mail-merge.md) | 0.8.0 | Stands |
| [Spreadsheet import](import.md) | 0.1.0 | In part: [import-rules](import-rules.md) |
| [An import's guess may only raise a question](import-asks.md) | 0.5.0 | In part: [import-rules](import-rules.md) |
| [An import shows all that it does, and doubts what is below a gap](import-shows-all.md) | 0.6.0 | In part: [import-rules](import-rules.md) |
| [One alert to any audience, in several texts](mixed-audiences.md) | 0.4.0 | In part: [partial-audiences](partial-audiences.md) |
| [Judging a desk's alerts](judging-a-desks-alerts.md) | 0.9.0 | Stands |
| [How rules and tokens hold groups and fields](names-in-rules-and-tokens.md) | 0.9.0 | Stands |
| [Values that an import leaves behind](outdated-values.md) | 0.9.0 | Stands |
| [Making "saved" mean that the right people can read it](right-recipients.md) | 0.3.0 | In part: [who-may-have-it](who-may-have-it.md) |
| [A series of corrections is one thing](series.md) | 0.5.0 | In part: [revisions](revisions.md) |
| [A merged alert keeps its values](kept-values.md) | 0.7.0 | Replaced: [merged-snapshots](merged-snapshots.md) |

### Replication

| Entry | Release | Today |
| --- | --- | --- |
| [Which Raft library](raft-library.md) | 0.1.0 | Stands |
| [Replicas that come back](recovery.md) | 0.1.0 | Stands |
| [A short log and a long archive](replica-storage.md) | 0.1.0 | Stands |
| [A wiped disk at the light pace](catching-up.md) | 0.6.0 | Stands |
| [Disk work on threads of its own, and a node in parts](disk-threads.md) | 0.6.0 | Stands |
| [Six replicas](six-replicas.md) | 0.5.0 | Stands |
| [Shards of two, four and six](even-shards.md) | 0.6.0 | Stands |
| [One replica that lies](lying-leader.md) | 0.2.0 | Stands |
| [Deciding a page before signing it](locks.md) | 0.7.0 | Stands |
| [Rounds that come after a revocation](late-rounds.md) | 0.6.0 | Stands |
| [Going back after clocks that were ahead](going-back.md) | 0.7.0 | Stands |
| [Three stalls, of which one is forced](replication-limits.md) | 0.6.0 | Stands |
| [One liar, two histories](forks.md) | 0.3.0 | In part: [locks](locks.md) |
| [Making one liar of six cost seconds](pledges-and-terms.md) | 0.6.0 | In part: [locks](locks.md) |

### Links

| Entry | Release | Today |
| --- | --- | --- |
| [Plain quinn, now that a round is one trip](plain-quinn.md) | 0.6.0 | Stands |
| [Going round a cut link](detours.md) | 0.6.0 | Stands |
| [Links survive a repeated nonce](resumed-links.md) | 0.6.0 | Stands |
| [Links on QUIC](quic.md) | 0.4.0 | In part: [plain-quinn](plain-quinn.md) |
| [What links cost an agent's processor](link-cpu.md) | 0.4.0 | In part: [plain-quinn](plain-quinn.md) |
| [Links that survive packet loss](links.md) | 0.3.0 | Replaced: [quic](quic.md) |

### Serving pages

| Entry | Release | Today |
| --- | --- | --- |
| [Serving a page to 41,667 phones](serving.md) | 0.1.0 | Stands |
| [A head that a light reader can work out, and a member's channel](placed-head.md) | 0.6.0 | Stands |
| [One client on the public port](greedy-clients.md) | 0.3.0 | Stands |
| [HTTP clients](http-clients.md) | 0.4.0 | Stands |
| [No program waits for whoever reads its output](stalled-output.md) | 0.6.0 | Stands |
| [Any relay serves any bucket](any-relay.md) | 0.4.0 | Stands, for the whole pace |
| [Phones that come back in mid-surge](returning-phones.md) | 0.4.0 | Stands, for the whole pace |
| [The page header](page-header.md) | 0.1.0 | In part: [placed-head](placed-head.md) |
| [Where a relay's processor time goes, and what happens when it runs out](relay-cpu.md) | 0.4.0 | In part: [starved-relays](starved-relays.md) |
| [Phones on a full uplink](full-uplinks.md) | 0.1.0 | Replaced: [choosing-a-relay](choosing-a-relay.md) |

### Encrypted reads

| Entry | Release | Today |
| --- | --- | --- |
| [The algebra of encrypted reads](encrypted-read-algebra.md) | 0.8.0 | Stands |
| [Tuning the arithmetic of encrypted reads, with other widths and ideas that were set aside](encrypted-read-tuning.md) | 0.8.0 | Stands |
| [How a front weighs, takes in and passes on questions](encrypted-reads-at-the-front.md) | 0.8.0 | Stands |
| [The phone's side of encrypted reads](auditing-encrypted-reads.md) | 0.8.0 | Stands |
| [Keeping questions on disk](questions-on-disk.md) | 0.8.0 | Stands |
| [Going back to the pair that holds her question](going-back-to-her-pair.md) | 0.9.0 | Stands |
| [One upload, and how she tells a full link from a bad front](one-upload.md) | 0.9.0 | Stands |
| [Why a crowd's backlogs follow a circular scan, and not trains](encrypted-backlogs.md) | 0.8.0 | Stands |
| [Cheaper answers for a returning crowd](cheaper-answers.md) | 0.9.0 | Stands |

### Subscriptions and light reads

| Entry | Release | Today |
| --- | --- | --- |
| [How a relay serves subscriptions](fronts-and-partners.md) | 0.6.0 | Stands |
| [A relay's sums for subscriptions](sums.md) | 0.6.0 | Stands |
| [Sharing the scans of a backlog](shared-scans.md) | 0.6.0 | Stands |
| [Whom a subscriber asks when replicas fail](subscriber-faults.md) | 0.6.0 | Stands |
| [Two reviews of subscriptions](subscription-reviews.md) | 0.6.0 | Stands |
| [A light reader with a bare majority](borrowed-pages.md) | 0.7.0 | Stands |
| [What a page takes of a front, and how it sheds load](a-fronts-time.md) | 0.8.0 | Stands |
| [Room for questions in a new layout, and beside dead relays](room-for-questions.md) | 0.9.0 | Stands |
| [What a steady page costs outside the arithmetic](a-steady-page.md) | 0.9.0 | Stands |
| [What a returning crowd costs](returning-crowds.md) | 0.8.0 | Stands |
| [A door that keeps up, and sharing the uplink](a-door-that-keeps-up.md) | 0.9.0 | Stands |
| [What a return costs](what-a-return-costs.md) | 0.9.0 | Stands |
| [Crowds at the door: why 300,000 phones collapsed the relays, and the queue that answers it](crowds-at-the-door.md) | 0.8.0 | In part: [a-door-that-keeps-up](a-door-that-keeps-up.md) |
| [Retiring the reads by digest](retiring-digest-reads.md) | 0.6.0 | Stands |
| [Deadlines and queues at the light pace](deadlines-and-queues.md) | 0.7.0 | In part: [crowds-at-the-door](crowds-at-the-door.md) |
| [Light reads by digest](light-reads.md) | 0.1.0 | Replaced: [retiring-digest-reads](retiring-digest-reads.md) |
| [Light reads that keep the 10 s](light-fetches.md) | 0.3.0 | Replaced: [retiring-digest-reads](retiring-digest-reads.md) |
| [A light reader's tick of 2.5 s](light-tick.md) | 0.4.0 | Replaced: [retiring-digest-reads](retiring-digest-reads.md) |
| [What light reads cost, and the least that they can](light-cost.md) | 0.4.0 | Replaced: [retiring-digest-reads](retiring-digest-reads.md) |
| [What reads by digest cannot do in 10 s](light-limits.md) | 0.5.0 | Replaced: [retiring-digest-reads](retiring-digest-reads.md) |

### Phones

| Entry | Release | Today |
| --- | --- | --- |
| [The phone in a browser](browser-app.md) | 0.6.0 | Stands |
| [Wake-ups: reading while the app is closed](wake-ups.md) | 0.8.0 | Stands |
| [A reader that can be stepped](stepped-reader.md) | 0.4.0 | Stands |
| [The reader as one scheduler](one-scheduler.md) | 0.6.0 | Stands |
| [A keeper that holds only her channels](keeper-and-channels.md) | 0.6.0 | Stands |
| [Which relay a phone reads, and when it dials another](choosing-a-relay.md) | 0.4.0 | Stands |
| [Reading across changes of pace and layout](reading-across-paces.md) | 0.6.0 | Stands |
| [When a phone picks a way of reading by itself](reading-on-unasked.md) | 0.8.0 | Stands |
| [Pages are the truth, and the directory is a plan](pages-are-the-truth.md) | 0.7.0 | Stands |
| [A phone's clocks](phone-clocks.md) | 0.3.0 | Stands |
| [A phone's storage: few writes, and flipped bits](phone-store.md) | 0.3.0 | Stands |
| [What a hit shifts on a phone](phone-timing.md) | 0.2.0 | Stands |
| [An alert is announced at least once, and cannot be announced exactly once](announce-at-least-once.md) | 0.5.0 | Stands |
| [Who someone is, is settled when she joins, and the highest notice wins](person-ids.md) | 0.6.0 | Stands |
| [One code for all that a leave ends](joint-leave.md) | 0.7.0 | Stands |
| [A block is a switch, and every act names one person](blocks-and-households.md) | 0.8.0 | Stands |
| [Saying that an organizer's computer is off](absent-organizers.md) | 0.6.0 | Stands |
| [When an alert counts as read](unread-alerts.md) | 0.8.0 | Stands |
| [Untying the phone](untying-the-phone.md) | 0.8.0 | Stands |
| [How a phone reads, and when it gives up on a replica](phone-reading.md) | 0.1.0 | In part: [choosing-a-relay](choosing-a-relay.md) |
| [The member's consent to a pace](members-word.md) | 0.6.0 | In part: [consent-as-terms](consent-as-terms.md) |
| [Consent as terms](consent-as-terms.md) | 0.7.0 | In part: [reading-on-unasked](reading-on-unasked.md) |
| [A block begins and ends when she says so](when-a-block-begins.md) | 0.7.0 | Replaced: [blocks-and-households](blocks-and-households.md) |

### Administration

| Entry | Release | Today |
| --- | --- | --- |
| [An administrator's command never makes things worse](administrator-life.md) | 0.4.0 | Stands |
| [Getting a new directory to two million phones](directory-changes.md) | 0.2.0 | Stands |
| [The directory's history in a large federation](directory-history.md) | 0.6.0 | Stands |
| [Growing, shrinking and changing keys](growing-and-keys.md) | 0.3.0 | Stands |
| [A revocation that overtakes a plan](planned-changes.md) | 0.3.0 | Stands |
| [Paging someone when the federation fails](monitoring.md) | 0.8.0 | Stands |

### How it is tested

| Entry | Release | Today |
| --- | --- | --- |
| [Checking from outside](checker.md) | 0.1.0 | Stands |
| [One judge](one-judge.md) | 0.3.0 | Stands |
| [Timing 600,000 deliveries without 600,000 phones](replay.md) | 0.1.0 | Stands |
| [Measuring the light pace](measuring-the-light-pace.md) | 0.6.0 | Stands |
| [One fault proxy, and a lossy network on one machine](fault-proxy-and-lossy-network.md) | 0.3.0 | Stands |
| [Fitting an hour of twins on one machine](hour-of-twins.md) | 0.6.0 | Stands |
| [All six replicas against an encrypted reader](checking-all-six.md) | 0.8.0 | Stands |
| [Simulating the city's serving](city-simulation.md) | 0.4.0 | Stands |
| [Random lives of an organizer](organizer-lives.md) | 0.4.0 | Stands |
| [Phones are tested against the real front](real-fronts-in-tests.md) | 0.7.0 | Stands |
| [One world where features meet](one-world.md) | 0.8.0 | Stands |
| [Fuzzing the decoders](fuzzing.md) | 0.3.0 | Stands |
| [The time that the tests take](test-time.md) | 0.4.0 | Stands |
| [Tests that failed now and then](tests-that-failed-now-and-then.md) | 0.8.0 | Stands |
| [The stages of CI](stages-of-ci.md) | 0.9.0 | Stands |
| [Checking an altered relay from outside](checking-an-altered-relay.md) | 0.3.0 | Replaced: [checking-the-rota](checking-the-rota.md) |

## Records

These say what was measured or found at the time. [Performance](../docs/performance.md) has today's figures, and [known issues](../docs/known-issues.md) today's bugs. Language models made all the reviews.

### Measurements

| Entry | Release |
| --- | --- |
| [The baseline](baseline.md) | 0.1.0 |
| [Where an agent's CPU goes](agent-cpu.md) | 0.1.0 |
| [More organizers, and twenty million members](scale.md) | 0.1.0 |
| [Releases 0.1.0 and 0.2.0 on separate machines](separate-machines-0.2.0.md) | 0.1.0 |
| [The figures of release 0.2.0](figures-of-0.2.0.md) | 0.3.0 |
| [The figures of release 0.3.0](figures-of-0.3.0.md) | 0.4.0 |
| [The citywide alert with every recipient a live phone](full-city.md) | 0.4.0 |
| [What the fixes since 0.4.0 cost in time](what-the-fixes-cost.md) | 0.5.0 |
| [Figures from before streams](figures-before-streams.md) | 0.6.0 |
| [The light pace against its targets](light-pace-targets.md) | 0.6.0 |
| [A country: what breaks first](country-scale.md) | 0.6.0 |
| [The citywide alert on separate machines](separate-machines.md) | 0.6.0 |
| [Failing at the peak, at the light pace](failing-at-the-peak.md) | 0.6.0 |
| [Release 0.6.0 against its targets](targets-0.6.0.md) | 0.6.0 |
| [What the first fixes after 0.6.0 cost](cost-of-the-first-fixes.md) | 0.7.0 |
| [What the fixes for stalls and late alerts cost](cost-of-the-fixes-for-stalls.md) | 0.7.0 |
| [What the locks and the shorter runs cost](cost-of-locks-and-short-runs.md) | 0.7.0 |
| [What the fixes after 0.7.0 cost the citywide alert](cost-of-snapshots-and-receipts.md) | 0.8.0 |
| [Where the time goes in the citywide alert](where-the-time-goes.md) | 0.8.0 |
| [Every phone in the city](the-whole-city.md) | 0.8.0 |
| [An eighth of the city on separate machines](an-eighth-of-the-city.md) | 0.9.0 |
| [The figures of 0.8.0](figures-of-0.8.0.md) | 0.8.0 |
| [Release 0.8.0 against its targets](targets-0.8.0.md) | 0.8.0 |

### Reviews and checks

| Entry | Release |
| --- | --- |
| [A model's review of the cryptography and the round](review.md) | 0.1.0 |
| [What `lantern check` found](bugs-found.md) | 0.1.0 |
| [A second review against the threat model](second-review.md) | 0.2.0 |
| [A review of the cheaper links and rounds](links-review.md) | 0.4.0 |
| [A review of returning phones, greedy clients and light reads](returning-phones-review.md) | 0.4.0 |
| [Five tests that were weakened](weakened-tests.md) | 0.4.0 |
| [Checking release 0.4.0 against its promises](checking-0.4.0.md) | 0.4.0 |
| [Checking the rota](checking-the-rota.md) | 0.5.0 |
| [The last check of 0.5.0](checking-0.5.0.md) | 0.5.0 |
| [Which late alerts the light pace has ended](late-alerts-by-pace.md) | 0.6.0 |
| [Checking the fixes of 0.6.0](checking-the-fixes-of-0.6.0.md) | 0.6.0 |
| [The last check of 0.6.0](checking-0.6.0.md) | 0.6.0 |
| [The known issues of 0.6.0](known-issues-0.6.0.md) | 0.7.0 |
| [Checking 0.7.0](checking-0.7.0.md) | 0.7.0 |
| [A review of encrypted reads](encrypted-reads-review.md) | 0.8.0 |
| [Checking encrypted reads from outside](checking-encrypted-reads.md) | 0.8.0 |
| [A review of passing on, and of scripts' tokens](passing-on-review.md) | 0.8.0 |
| [A second reading of the changes for crowds and the mesh](reading-the-crowd-and-mesh-changes.md) | 0.8.0 |
| [A newcomer reads the README](a-newcomers-reading.md) | 0.8.0 |
| [Trying wake-ups and monitoring](trying-wake-ups-and-monitoring.md) | 0.8.0 |
| [Checking 0.8.0](checking-0.8.0.md) | 0.8.0 |
| [The old bugs' scripts on 0.8.0](checking-0.8.0-scripts.md) | 0.8.0 |
