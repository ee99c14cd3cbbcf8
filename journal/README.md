# The journal

What was tried, what failed and why. Entries tell of their own day, so the [manual](../README.md#documentation) may differ. It lists [the bugs that are still open](../docs/known-issues.md).

## Foundations and scale

- [The baseline](baseline.md)
- [A country: what breaks first](country-scale.md)
- [Foundations: buckets, blinded keys and padding](foundations.md)
- [Defaults for a federation that is not a city](founding-defaults.md)
- [The light pace against its targets](light-pace-targets.md)
- [More organizers, and twenty million members](scale.md)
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

## Bugs

- [N6, N60: the administrator's clock closed true pages, or put a revocation off for hours](bug-administrators-clock.md)
- [On a rota, an agent that reaches only a minority of the replicas sends nothing](bug-agent-reaches-a-minority.md)
- [A wrong clock silenced a live alert, or called it expired, just before `WRONG CLOCK`](bug-alert-before-clock.md)
- [Alerts that were sent around a repair of clocks waited for the false time](bug-alerts-wait-for-void-time.md)
- [After K12: pages lag when all phones start at once after a reboot](bug-all-phones-restart.md)
- [Answering a question about one column of groups or names changed another](bug-answer-demotes-its-fellow.md)
- [An alert waits while a backup copies the store](bug-backup-holds-alerts.md)
- [N70: a crash left a hidden backup that nothing erased](bug-backup-left-behind.md)
- [A running agent makes no backup while its disk is full or read-only](bug-backup-needs-room.md)
- [N16: an agent that started with no network made no backups](bug-backup-offline.md)
- [A bad sector in one copy of an older phone's store read as a full disk](bug-bad-sector-seems-full.md)
- [N104 in part, and two new ones: a block hid the wrong alerts](bug-block-by-page.md)
- [A blocked organizer delayed a light reader's other alerts](bug-blocked-organizer-delays.md)
- [A column that was skipped in one list was skipped in another](bug-borrowed-skip.md)
- [N52: tags in brackets became wrong groups](bug-bracketed-tags.md)
- [N32: correcting a cancelled correction missed most who had the wrong text](bug-cancelled-correction.md)
- [N93: a change before the launch left a federation that never started](bug-change-before-launch.md)
- [Words for one person went to other people, after a colleague's change](bug-change-follows-replacement.md)
- [On six cores, `lantern check` starved its own clusters and called promises broken](bug-check-starves-itself.md)
- [`lantern check` fails promise 5 when a backlog meets a budget's floor](bug-check-stops-waiting.md)
- [N36: a correction kept an expiry that she had cleared](bug-cleared-expiry.md)
- [N89: a follower whose clock was behind stopped the shard once it restarted](bug-clock-behind-after-restart.md)
- [Clocks that were ahead together erase keys that a repair needs again (fixed)](bug-clocks-ahead-erase-keys.md)
- [K18: clocks that were ahead together stopped a shard until that time came](bug-clocks-ahead-together.md)
- ["Yes, use mine" sent her correction only to the group that a colleague had corrected](bug-console-correction-narrowed.md)
- [N108: small faults of the console](bug-console-statuses.md)
- [K2 and K3: a folder that was put back went unnoticed, or dialled round its proxy](bug-copied-folder.md)
- [N25: copies of the id, the name and the groups drifted](bug-copies-drift.md)
- [A folder from before a change of passphrase was put back unnoticed](bug-copy-from-before-new-key.md)
- [A copy of the folder from before the upgrade escaped the witness](bug-copy-from-before-the-witness.md)
- [A successor's correction went as a plain alert after the old device had come back](bug-correction-before-old-device-returns.md)
- [N35: a correction that went in the original's place read as one of a missing alert](bug-correction-in-place.md)
- [N31: a correction of a replaced scheduled alert left the wrong text unmarked](bug-correction-loses-thread.md)
- [N37: a correction was silenced and its original announced](bug-correction-silenced.md)
- [N33: someone who was shown an alert, cut off and enrolled again got no correction](bug-correction-skips-reenrolled.md)
- [A correction went beyond the audience of the version that it corrected](bug-correction-widens.md)
- [`collusion` told an alert from silence by the relays' counters](bug-counters-read-late.md)
- [N90: a kill during a compaction made a replica wait at the gate](bug-crash-in-compaction.md)
- [A crash between the two copies, on a full disk, left an erased text in `mirror.db`](bug-crash-leaves-erased-text.md)
- [K12: a crash left an alert in the inbox unannounced](bug-crash-unannounced.md)
- [A follower that was cut from its leader linked a dropped relay again](bug-cut-follower-relinks.md)
- [N29: Cut off left a stolen phone's invitation alive](bug-cut-off-keeps-invitation.md)
- [A relay's `date` header stayed in the future after its clock was put right](bug-date-stands-still.md)
- [K22: a helper that held its messages cost up to a fifth of the rounds](bug-dawdling-helper.md)
- [N72: alerts that had ended held up later ones](bug-dead-places.md)
- [Untraced until now: a committed round that was missing after a repair](bug-deceived-follower.md)
- [Ditto marks in three columns lost a row](bug-dittos-in-three-columns.md)
- [After a repair a dozing phone kept the time of the void pages](bug-dozer-keeps-false-time.md)
- [K27: dozing phones were late, and a client that redials was never greedy](bug-dozing-phones-late.md)
- [Among six with two down, replacing a successor that was still copying stopped the shard](bug-dropped-learner.md)
- [A successor's edit made her agent forget that the old device sends the alert](bug-edit-before-takeover.md)
- [A colleague's edit just before hers counted as seen](bug-edit-just-before.md)
- [An edit let in the people of a left-out group that was partly renamed](bug-edit-lets-heirs-in.md)
- [Saving a person took her out of a group whose name has quotes](bug-edit-splits-group.md)
- [An edit to an empty list of people kept the old audience](bug-edit-to-nobody.md)
- [N73: while people were edited, no long alert was saved](bug-edits-starve-alerts.md)
- [K22: a liar could make its peers sync without end](bug-empty-entries.md)
- [An empty column of groups became a field unasked](bug-empty-fellow-demoted.md)
- [N79, K21: slow syncs gave elections without end](bug-endless-elections.md)
- [A phone guessed by name which enrolments were one person's](bug-enrolments-joined-by-name.md)
- [N15: erasing an alert was reported as damage](bug-erasing-is-damage.md)
- [N51: an error cell took someone out of a group](bug-error-in-repeat.md)
- [N86, second part: on a rota an estimate left out her earlier alerts](bug-estimate-ignores-queue.md)
- [A one-way cut and one expired round stopped a shard for good](bug-expired-round-refused-for-good.md)
- [N17: a backup that failed counted as made](bug-failed-backup-counts.md)
- [N7: a commit that failed was taken for undone](bug-failed-sync.md)
- [N57: a false "Your earlier try did go out"](bug-false-earlier-try.md)
- [A new group can be taken for one that a scheduled alert leaves out](bug-false-heir.md)
- [A phone that had enrolled again said NO LONGER ENROLLED once her name changed](bug-false-no-longer-enrolled.md)
- [A returning phone said that a correction's original was missing, and then showed it](bug-false-original-missing.md)
- [Pages from the future prolonged a block, and emptied an inbox](bug-false-time-on-a-phone.md)
- [A phone with a wrong clock flapped between `CUT OFF` and current once its uptime had gained 10 s](bug-fast-clock-drift-flaps.md)
- [N11: an agent that started with a fast clock expired, erased and sent early](bug-fast-clock-start.md)
- [K24, what is left: nearly all phones behind five addresses or fewer](bug-few-addresses.md)
- [A file that was cut short stopped a phone or an agent, though its second copy was sound](bug-file-cut-short.md)
- [K9: one flipped bit lost alerts or people, or stopped the agent](bug-flipped-bit.md)
- [A flipped bit in the count of commits asked for a needless review](bug-flipped-counter.md)
- [A flipped bit in an older store's format number converted it wrongly, in place](bug-flipped-format.md)
- [`fed repair` missed a fork that only a follower had seen](bug-follower-drops-fork.md)
- [A fellow recipient can use up a light reader's fetches (closed)](bug-forged-marks.md)
- [Old disks and a replaced relay forked a shard of three](bug-forgotten-swap.md)
- [K34: erased secrets stay in the disk's free blocks](bug-freed-blocks.md)
- [With every follower down and two replicas frozen, a phone in ten was late](bug-frozen-replicas.md)
- [N38: on a full disk an alert was listed as cancelled, and went after a restart](bug-full-disk-cancel.md)
- [K1: after a full disk and a crash, a correction missed people who had the original](bug-full-disk-correction.md)
- [A subscriber was late while two replicas' disks were full](bug-full-fronts.md)
- [On a full disk a phone could not delete an alert or leave](bug-full-phone-cannot-erase.md)
- [After a partial import, `{{Group}}` showed a member the organizer's label](bug-group-after-partial-import.md)
- [K17 in growth: one replica becomes three, a newcomer is down, and the first reboots (forced)](bug-grow-restart.md)
- [K23: a local guesser kept the organizer out of the console](bug-guessing-locks-her-out.md)
- [`lantern check --minutes 60 collusion` watched for 30 minutes](bug-half-an-hour-of-twins.md)
- [A member number that was typed by hand became a flat](bug-hand-added-gets-flat.md)
- [A successor who reviewed under 0.4.0 sent what the old device had cancelled](bug-handover-across-upgrade.md)
- [Correcting an alert that waited after a handover went to today's group](bug-handover-correct-uncancelled.md)
- [After a handover, a correction was refused because nobody got the alert](bug-handover-correction.md)
- [A successor sent next week's text now, as a correction of an alert that nobody had](bug-handover-far-alert.md)
- [After a handover, a correction missed those who had joined the audience since the review](bug-handover-group-grew.md)
- [Leaders handed over again and again to a replica that could not be elected](bug-handover-loop.md)
- [After a handover, the successor sent what the old device had edited, cancelled or corrected](bug-handover-old-text.md)
- [A successor acted on a takeover that had not come, or whose time then changed](bug-handover-plans-change.md)
- [N46: a heading that came twice was misread](bug-heading-twice.md)
- [N45: repeated headings in another order put values in the wrong fields](bug-headings-reordered.md)
- [K15: a lying leader can publish a revoked laptop's earlier rounds late, while two replicas are out of reach (forced)](bug-held-rounds.md)
- [N43: text that a merge hides was read](bug-hidden-under-merge.md)
- [Three faults in the hold for keys that were erased too soon](bug-hold-for-erased-keys.md)
- [N24: a new household inherited the phone](bug-household-renamed.md)
- [N80, N81: a replica whose disk hung passed for current, and went on taking offers](bug-hung-disk.md)
- [N67: idle connections stopped the agent](bug-idle-connections.md)
- [N26: respelt ids paired the wrong two people](bug-ids-paired-wrongly.md)
- [N22: an import forgot the roles that she chose](bug-import-forgets-roles.md)
- [K7: a failed allocation in an import ended the agent](bug-import-out-of-memory.md)
- [Five small faults of importing and printing](bug-import-small-misreadings.md)
- [A crash in a restore left a journal full of people, which nothing erased](bug-journal-left-behind.md)
- [`--delete-after` waits until the phone knows the time (narrowed, and now a stated limit)](bug-kept-until-a-page.md)
- [A relay deleted a copy that was still needed](bug-last-copy-deleted.md)
- [Gaps in the fixes to imports, corrections and handovers](bug-last-import-and-handover-finds.md)
- [K28: pages were late after all relays restarted](bug-late-after-all-restart.md)
- [T4: a leader that heard late of a directory lost rounds, with two replicas down](bug-late-directory.md)
- [A late edit became a correction for a colleague's wider audience](bug-late-edit-takes-audience.md)
- [Among six with two down, replacing a live relay could stop the shard](bug-late-newcomer.md)
- [A late preview hid why an alert was refused](bug-late-preview.md)
- [More faults when a handover's versions are published late](bug-late-publishing-in-a-handover.md)
- [Late successors never link if no replica that stays is up](bug-late-successors.md)
- [T3: lead-ins made new pages lag, and the limits were raised to fit](bug-lead-ins-lag.md)
- [N82: on a rota, an agent that could not reach the leader saved nothing](bug-leader-cut-from-agent.md)
- [N78, N89: a leader that did its shard no good kept the lead](bug-leader-that-cannot-hand-over.md)
- [On a rota, a leader that had lost an agent and a replica kept the lead](bug-leader-without-agent.md)
- [A follower that was becoming a replica called a stale head current](bug-learner-stale-current.md)
- [N50: a leave code was rejected beside its reply code, or after a cut-off](bug-leave-code-rejected.md)
- [What was sent before an agent's first receipt was not counted against the cap](bug-ledger-before-first-receipt.md)
- [N71: a clock that was briefly a month ahead renewed the budget's cap](bug-ledger-clock.md)
- [T2 and T3: the city's tests had an easy crowd, and limits were raised after they failed](bug-lenient-city.md)
- [T1 and T5: the judge excused more than the brief does](bug-lenient-judge.md)
- [T6: tests that had lost some of their strength](bug-lenient-tests.md)
- [N62: a light reader with a closed output hung up after an alert](bug-light-hangs-up.md)
- [N9: a light reader lost a group alert after a burst](bug-light-loses-group-alert.md)
- [N66: slow readers shut out a light reader who was 30 pages behind](bug-light-no-room.md)
- [A light reader stayed on an old directory while its relays were replaced](bug-light-old-directory.md)
- [N64: a stranger took a relay's memory through slow Pass connections](bug-light-pass-memory.md)
- [N65: one reader's fetch closed the link that all light readers share](bug-light-shared-link.md)
- [One list of people gave a phone to a newcomer](bug-list-names-id-twice.md)
- [N19: an alert to a list read back as its first three people](bug-list-reads-back-short.md)
- [K13: a lone replica with an old disk gave used numbers to new pages](bug-lone-replica-old-disk.md)
- [N85: on a rota a long text was sent again and again](bug-long-text-feeds-on-itself.md)
- [N85, second part: on a rota with long cycles, a long text went out about twice](bug-long-text-goes-twice.md)
- [T4: the replica's simulation had been loosened](bug-loosened-replica-tests.md)
- [One lost write beat the right second copy, and the status said "nothing lost"](bug-lost-write.md)
- [N76: with over 16 fields in use, statuses and alerts waited or spun](bug-many-fields.md)
- [A store that could be mended was told to restore a backup](bug-mendable-says-restore.md)
- [N74: a merged alert with a long field crawled](bug-merged-long-field.md)
- [One flipped bit in a row's number stopped the agent](bug-misplaced-row.md)
- [The next tenant got the last one's phone under "Name (Block 2)"](bug-name-and-block.md)
- [N23: under "Name" and "Surname" a new tenant inherited the phone](bug-name-and-surname.md)
- [Two people of one name on one phone counted as one reader](bug-namesakes-share-corrections.md)
- [On a new device, a restore's alerts went on one lane](bug-new-device-one-lane.md)
- [A console draft could go to the new holder of an id](bug-new-holder-gets-draft.md)
- [A new id for nobody added someone](bug-new-id-for-nobody.md)
- [N55: "Someone new" dropped a group that she had just typed](bug-newcomer-loses-group.md)
- [On a rota that 0.4.0 founded, a new organizer took most of the turns](bug-newcomer-takes-old-lanes.md)
- [N48: a zero date, or any three numbers, opted someone out](bug-not-a-date.md)
- [N54 and K7: notes became people, and a person was taken for a note](bug-notes-and-people.md)
- [N39: a phone that was cut off under a slow clock was never told](bug-notice-stamps.md)
- [N42: number formats gave minutes for the month, or lost the number or its sign](bug-number-formats.md)
- [An old device that gets its place back sends what the successor cancelled](bug-old-device-returns.md)
- [A tenant who moved kept his old flat](bug-old-flat-stays.md)
- [A heading that once gave ids stood for everyone's id](bug-old-id-heading.md)
- [K5: an older store's opt-out was tried in four spellings](bug-old-opt-out-spellings.md)
- [A relay with no file descriptors refuses pages that are not in its memory (open)](bug-old-pages-without-files.md)
- [N58: a new passphrase did not shut out the old one](bug-old-passphrase.md)
- ["Cut it off", asked of an old shared phone, cut off a member's new one](bug-old-phone-question.md)
- [N77: one request hung the agent, or took it to 1.7 GiB](bug-one-request-hangs.md)
- [K14, K15, K17, K18, K22: what is still open in replication](bug-open-replication.md)
- [N49: an opt-out went to the wrong id, or was lost with a change of id](bug-opt-out-spelling.md)
- [N47: `--opt-out` ignored yes under a heading that ends in "status"](bug-opt-out-status.md)
- [Opt-outs start an alert again in their channel](bug-opt-outs-restart-a-channel.md)
- [Ordinary lists were refused, or asked needless questions](bug-ordinary-lists-refused.md)
- [N30: an outdated correction went out after the last one](bug-outdated-correction.md)
- [A replacement agent with no backup takes its own alerts for inherited ones](bug-own-alerts-wait.md)
- [No warning came when a scheduled alert's group was renamed for all but one](bug-partly-renamed-group.md)
- [A stuck leader did not hand over to one that it had passed over](bug-passed-over-successor.md)
- [One pause in a swap of voters stopped a shard for good](bug-pause-in-a-swap.md)
- [One follower's pause linked a replaced relay again](bug-pause-relinks-replaced.md)
- [A replica that resumed from a pause called its old head current](bug-paused-says-current.md)
- [N44: everyone above a later row of headings was dropped](bug-people-above-headings.md)
- [New: a repair left a phone past the log's end, or on a dead branch](bug-phone-after-repair.md)
- [New: a phone that was away while its shard moved kept asking the old replica](bug-phone-away-after-move.md)
- [N97: one unreadable block stopped the phone](bug-phone-bad-block.md)
- [K12: a slow or stopped clock made a phone miss alerts](bug-phone-clocks.md)
- [N110: through a proxy, one dark replica made light readers 26 s late](bug-phone-dark-replica.md)
- [N68: deleted alerts stayed in the phone's database](bug-phone-delete-leaves-text.md)
- [N104, the rest: deleted alerts came back after a month of `WAITING`](bug-phone-deleted-comes-back.md)
- [After K12 and N100: relays that lagged made a right clock wrong, and a slow one cost weeks of pages](bug-phone-false-clock.md)
- [N102: a returning phone said `REVOKED` of a listed organizer](bug-phone-false-revoked.md)
- [N98: with `--delete-after`, a phone on a full disk did not start](bug-phone-full-disk-start.md)
- [After N61: one stall in a long backlog left a running phone cut off](bug-phone-held-up.md)
- [K21, K26 and K29: a phone shows an alert late](bug-phone-late.md)
- [N109: the phone's locks could not work on Android and Apple systems](bug-phone-locks.md)
- [N10: a longer retention cut off phones that had been away](bug-phone-longer-retention.md)
- [A look with the new program damaged a phone that 0.4.0 was running](bug-phone-migrated-under-a-run.md)
- [N39, N40: a phone that was cut off said "enrolled"](bug-phone-misses-notice.md)
- [N99: a run ended when the process was briefly out of files](bug-phone-out-of-files.md)
- [N105: the whole read after `WAITING` reported pages twice](bug-phone-pages-twice.md)
- [K8: a light reader with a queue said `CUT OFF` on a sound connection](bug-phone-queue-cut-off.md)
- [After N102 and N1: a revocation went unsaid, or unheeded out of order](bug-phone-revocations.md)
- [New: on a shared phone, someone who was never accepted got no warning](bug-phone-shared-silent.md)
- [After K12 and N110: a slow proxy kept a restarted phone from its alerts](bug-phone-slow-proxy.md)
- [N100: behind a stale cache a phone said "Up to date"](bug-phone-stale-cache.md)
- [Two of the phone's tests were weakened when shards got six replicas](bug-phone-tests-of-six.md)
- [N103: `member update` did nothing for a running phone](bug-phone-update-while-running.md)
- [Behind a cache, a phone whose uptime had gained said `CUT OFF` until it rebooted](bug-phone-uptime-ahead.md)
- [N101: a restarted light reader said only "Up to date."](bug-phone-warning-not-repeated.md)
- [Phones did not ask dropped relays for the directory that drops them](bug-phones-miss-directory.md)
- [N1, N2: after a crash a phone lost an alert of several columns](bug-pieces-out-of-order.md)
- [K19: a plan takes effect whoever has died since (fixed)](bug-plan-after-deaths.md)
- [N94: a relay that restarted while a move was planned listened on the future ports](bug-planned-move.md)
- [A relay that refused pages kept a polling phone from the others](bug-poll-kept-by-a-refusing-relay.md)
- [Many pollers behind few addresses fell behind when a third of the phones returned](bug-pollers-behind-few-addresses.md)
- [New: after a power cut a phone announced its last alerts again](bug-power-cut-repeats-alerts.md)
- [K3, again: a copy that lacked only the proxy dialled relays directly](bug-proxy-not-witnessed.md)
- [A record that was published twice in simulation (the test was wrong)](bug-published-twice.md)
- [K24, on real processes: light readers and polling phones that returned in a crowd were late](bug-pulling-phones-late.md)
- [N107: a used-up quota was not a full disk](bug-quota.md)
- [Stray quotation marks swallowed rows](bug-quote-swallows-rows.md)
- [N8: a read that failed was taken for a damaged row](bug-read-error.md)
- [N61: a slow app stopped a light reader's fetches](bug-reader-held-up.md)
- [N106: the Python reader refused every log after a change of keys](bug-reader-rotated-key.md)
- [N92: `fed rebalance` waited for a far plan, an undone step or a passed-over replica](bug-rebalance-waits.md)
- [N87: one reboot during a replacement stopped the shard](bug-reboot-during-replacement.md)
- [After reboots a shard waited for a dead successor, and the advice went in a circle (mended in part)](bug-reboots-await-successor.md)
- [K35: a member's wait tells her that others were sent an alert (a limit)](bug-recipients-learn.md)
- [After enrolling again, a correction said `[ORIGINAL MISSING]` beside its unmarked original](bug-reenrolled-correction.md)
- [After a short sleep the status said that the relays refuse her offers](bug-refused-after-sleep.md)
- [A relay blamed the wrong disk, or a sound one](bug-relay-folder.md)
- [N109, a small one: a relay with a full disk ignored new directories](bug-relay-full-disk-directory.md)
- [Four small faults of a relay and its status](bug-relay-small-faults.md)
- [K6: off loopback a reload lost the draft's key, and any reload lost the refusals](bug-reload-loses-key.md)
- [Removing people during a mailing hung the agent](bug-removal-in-mailing.md)
- [Someone who was removed before a repair counted as saved (closed)](bug-removed-before-repair.md)
- [N59: a removed login's open requests went on](bug-removed-login.md)
- [K4: a left-out group that was renamed let its new members in](bug-renamed-exclusion.md)
- [N56: a renamed language value sent the main text with no warning](bug-renamed-language.md)
- [A repair did not resend a phone's notice (fixed for a week)](bug-repair-drops-notices.md)
- [A repair shows an alert twice to someone who enrolled again](bug-repair-repeats-for-reenrolled.md)
- [A repair never resent an alert that had any correction](bug-repair-skips-corrected.md)
- [N91: after a longer retention and a repair, an empty disk never recovered](bug-repair-strands-replica.md)
- [N3, N4: `fed repair` voided a whole log, and said that it voided nothing](bug-repair-takes-silence-for-nothing.md)
- [A laptop that was replaced answered `enrolled`](bug-replaced-laptop-enrols.md)
- [N96: a laptop that was off when it was replaced never learnt of it](bug-replaced-while-off.md)
- [N88: replacing a relay stopped pages for up to 36 s](bug-replacement-stalls-pages.md)
- [A test of replays by hand saved 0 of 300 (the test was wrong)](bug-replay-test-starts-early.md)
- [K11: replays after a restart pushed out a waiting record](bug-replays-after-restart.md)
- [K33: a restore understated the budget that was spent](bug-restore-forgets-spending.md)
- [After a restore, a correction missed someone who was entered before the review](bug-restore-group-grew.md)
- [K34: a machine that was resumed from a memory snapshot reused noise and packet numbers](bug-resumed-snapshot.md)
- [Retiring relays could change to a rota without the reminder about lanes](bug-retire-omits-lanes.md)
- [K24: phones that return in a crowd missed the 10 s](bug-returning-phones-late.md)
- [Colleagues who waited for the review locked its owner out](bug-review-locks-owner-out.md)
- [After a lost write, the review spoke of a backup that did not exist](bug-review-of-no-backup.md)
- [One small list changed what every other list meant](bug-roles-cross-lists.md)
- [Damage to the first copy's root gave "no directory yet", and no rebuild](bug-root-damage-no-directory.md)
- [New: on a rota one replica could silence an organizer, and her status passed](bug-rota-dropped-columns.md)
- [N86: on a rota a preview said 8 s for what took 90](bug-rota-estimates.md)
- [New: after a change of leader, a healthy rota was called stalled](bug-rota-false-stall.md)
- [K32 on a rota: a leader could time her disk with its invites](bug-rota-invite-timing.md)
- [K1's rest: on a rota, an alert that its leader published late could not be corrected](bug-rota-late-original.md)
- [N63: on a rota each offer waited for a sync](bug-rota-lease.md)
- [N83: on a rota the status passed for minutes while a shard was dead](bug-rota-stall-unreported.md)
- [N84: on a rota one late offer halved her lanes for good](bug-rota-thin-link.md)
- [One flipped bit in an old store lost a person at the upgrade](bug-row-marked-as-text.md)
- [A running phone never said UNREADABLE](bug-run-never-says-unreadable.md)
- [Last month's command stopped at this month's list](bug-same-command-stops.md)
- [K25, on a rota: an alert that began long before a crowd's return waits for the backlog](bug-scattered-alerts.md)
- [N75: scheduled alerts passed the outbox's bound](bug-scheduled-past-bound.md)
- [An upgraded phone with short runs never ended its search](bug-search-never-ends.md)
- [A sheet's own `ID` beside `Member no` was taken for the roster's ids](bug-second-id-column.md)
- [After a fast clock, a restore asks for two reviews (open)](bug-second-review.md)
- [N53: one of two sheets was taken without a word](bug-second-sheet.md)
- [N21, N14: an alert saw half of a list of people, or waited for ever on one](bug-send-in-mid-import.md)
- [N18: after a power cut, the newest saved page was not served](bug-served-page-after-power-cut.md)
- [N95: an organizer who held a version that was set aside could never send](bug-set-aside-version.md)
- [N41: a row with an unquoted comma was imported out of line](bug-shifted-row.md)
- [K15: two seats can fake a hash in a committee's receipt (gone with the committee)](bug-short-receipt-hashes.md)
- [Short runs behind a cache never read their backlog](bug-short-runs.md)
- [K10: alerts that were shown and never called saved](bug-shown-never-saved.md)
- [Six replicas bore a slow disk less well than five](bug-six-with-a-slow-disk.md)
- [`fed rebalance --yes` signed a version that no relay could read](bug-sixth-replica-before-the-upgrade.md)
- [K20: with a committee, alerts are tried seldom after a long outage (closed)](bug-slow-after-outage.md)
- [K25: a backlog took far longer than its bytes need](bug-slow-backlog.md)
- [N13: waits that were given under a slow clock counted for nothing](bug-slow-clock-waits.md)
- [With very slow disks, replicas that have every page are not current](bug-slow-disks-not-current.md)
- [Relays' slow disks made a right clock wrong](bug-slow-disks-wrong-clock.md)
- [A replica that had just caught up called its old head current](bug-stale-head.md)
- [After a reboot, a phone with a right clock judged alerts by a stale page](bug-stale-page-silences.md)
- [N28: Cut off, Withdraw and Remove acted on a phone or a person that she had not seen](bug-stale-person.md)
- [N5: `fed repair` voided what was saved while its question waited](bug-stale-question.md)
- [After a sleep, a healthy rota was called stalled until her next turn](bug-stalled-after-waking.md)
- [K32: an agent whose disk stalled missed offers](bug-stalled-disk.md)
- [After an outage, a healthy rota was called stalled until her next turn](bug-stalled-while-waiting.md)
- [A bare majority publishes nothing while two of its followers cannot reach each other](bug-star-majority.md)
- [With a committee, a starved agent misses tries (closed)](bug-starved-agent-misses-tries.md)
- [K16: on a busy machine an agent saves almost nothing (one cause fixed, the rest open)](bug-starved-agent.md)
- [`fed status` said that agents of 0.4.0 could send nothing, while their alerts arrived](bug-status-old-agent.md)
- [A clean stop erased who may have a cancelled alert](bug-stop-forgets-may-have.md)
- [K22: one lying leader stops its shards until a repair (mended in part)](bug-stopped-by-a-liar.md)
- [Returning streams are late beside pollers behind two addresses (open)](bug-streams-beside-pollers.md)
- [The next tenant got the last one's phone under a heading with "Street"](bug-street-in-heading.md)
- [The console asked whom a correction was for, and hid the choices](bug-stuck-correction-draft.md)
- [After a handover on one computer, the upgrade stopped the agent that started second](bug-successor-shares-witness.md)
- [Saving one file could delete another that was being made](bug-swept-backup.md)
- [A backup from an unwritable disk failed if another was saved in the same folder](bug-swept-fallback-copy.md)
- [A phone hid warnings and joined threads although its tokens said otherwise](bug-tokens-overruled.md)
- [New: a torn write made a phone announce several alerts again](bug-torn-note-repeats-alerts.md)
- [A misplaced block emptied an agent's store, and it said "nothing lost"](bug-tree-cut-short.md)
- [Two starts at once on a damaged store lost confirmed writes](bug-two-starts-lose-writes.md)
- [Of two starts at once, often neither ran](bug-two-starts-neither-runs.md)
- [N89: with committees and five relays, two wrong clocks stopped every shard](bug-two-wrong-clocks.md)
- [K15: a log from before committees took pages that none signed](bug-unattested-until-the-first.md)
- [After an unblocking, a phone whose uptime had gained skipped new alerts](bug-unblock-uptime-ahead.md)
- [N69: the service undid a later proxy](bug-unit-forgets-proxy.md)
- [No alert was saved while a lone replica's successor copied the archive](bug-unlisted-leader-publishes-filler.md)
- [After a backup from a full disk, a corrected text came back as the last word](bug-unnoted-backup.md)
- [Corrections after restoring a backup from an unwritable disk](bug-unnoted-correction.md)
- [N34: a correction, cancel or edit replaced a colleague's version unseen](bug-unseen-version.md)
- [The upgrade erased a `Group` value, and showed a member the organizer's own groups](bug-upgrade-changes-group.md)
- [The upgrade erased a real column, and scheduled alerts went to the wrong people](bug-upgrade-erases-column.md)
- [The upgrade refused a damaged store that 0.4.0 rebuilds](bug-upgrade-of-a-damaged-store.md)
- [The upgrade could leave an automatic backup that was never renewed](bug-upgrade-orphans-backup.md)
- [After the upgrade, only a phone that held half an alert read the day again](bug-upgrade-reads-again.md)
- [N12: receipts never pulled the agent's time back](bug-uptime-ahead.md)
- [N27: "Yes, use mine" sent her text to a colleague's audience, or put a wrong translation back](bug-use-mine.md)
- [A valid address was refused, and a refusal gave a false reason](bug-valid-cell-refused.md)
- [An unrelated change to the directory held a successor's scheduled alert](bug-void-plan-holds-alerts.md)
- [With a committee, an agent waits after a crash (closed)](bug-wait-after-crash.md)
- [A wait that was given while all clocks were ahead ends late (fixed)](bug-wait-from-void-time.md)
- [N20: `fed withdraw` said that a change of keys would not happen, and it had](bug-withdraw-key-change.md)
- [After a handover was withdrawn and made again, the successor sent a cancelled alert unasked](bug-withdrawn-handover.md)
- [The wrong column was taken for ids, with no question](bug-wrong-id-unasked.md)
