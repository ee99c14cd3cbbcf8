# Bugs

One file for each bug: what went wrong, why, and what was done about it. [The open ones](#open) come first, and then [the fixed](#fixed). Design decisions are in [the journal](../README.md).
A prefix such as K14 or N43 is the number that the bug had in the list of its day.

## Open

Most have a test that is expected to fail. [Known issues](../../docs/known-issues.md) says whom it affects and what to do.

### Imports and the roster

- [A junk row that is like a member's in every cell is imported](junk-like-a-member.md)
- [Applicants whose ids are like another block's become members](applicants-like-a-block.md)
- [A long code that Excel has cut is imported if others in its column are whole](cut-code-among-whole.md)
- [A leave can still be lost if every copy is](leave-outlasted.md)
- [A leave posts several codes at once (partly fixed)](leave-posts-in-a-burst.md)
- [A reboot before the first run shows the day of her slip (partly fixed)](slip-date-shows-after-reboot.md)
- [A stolen store opens replies of any age](old-replies-open-to-a-thief.md)
- [Nobody is told of a leave that every relay discards](discarded-leave-goes-unnoticed.md)
- [An agent can act on a second answer while an old first one is out of reach](old-code-has-too-few-copies.md)
- [An opt-out from release 0.3.0 is missed under other capitals](old-opt-out-in-other-capitals.md)

### Corrections, edits and scheduled alerts

- [A scheduled alert starts early when all clocks are ahead together](early-start-by-clocks-ahead.md)
- [A wrong clock still dates an offline correction if no relay tells of the other copy](unheard-copy-wrong-clock.md)
- [Smaller faults of the console](console-smaller-gaps.md)
- [A version with the id of one that she had deleted was dropped](same-id-as-deleted.md)

### The agent: sending

- [In a city, a lone alert is not saved within 10 s](lone-alert-waits-its-turn.md)
- [An agent that is seldom awake falls behind with receipts](sleeper-falls-behind.md)
- [K25: a backlog took far longer than its bytes need](slow-backlog.md)
- [An agent reads a whole mailing before it sends](slow-start-in-a-mailing.md)
- [At a budget's floor, an agent saves nothing for over 45 s (partly fixed)](stall-at-the-floor.md)
- [A very thin link publishes nothing (partly fixed)](very-thin-link.md)
- [An agent with a round trip of over 2 s sends nothing](long-round-trip-sends-nothing.md)
- [An agent that has lost its last receipts misses a rollback](lost-receipts-hide-a-rollback.md)
- [A repair takes back alerts that it did not touch](repair-unsaves-delivered.md)

### Backups, restores and handovers

- [A whole disk goes back, and no relay had heard of the change](disk-snapshot.md)
- [A restore forgets alerts that were accepted after the backup](restore-forgets-accepted.md)
- [After a fast clock, a restore asked for two reviews (partly fixed)](second-review.md)
- [A correction misses someone whom only the other copy had in the audience](other-copys-audience.md)
- [An ordinary alert waits behind the notices of a restore](alert-waits-behind-notices.md)
- [A crash can leave an empty backup or key on a FAT stick](crash-leaves-empty-file.md)
- [A new device key does not stop a thief from reading a desk's alerts](new-key-keeps-followers-secrets.md)
- [An old enrolment that a restore forgets gets no warning](restore-forgets-member-unwarned.md)
- [A restored agent passes on the correction of an alert that she had stopped](restore-forgets-her-drop.md)

### Phones: reading and showing alerts

- [A light reader with no team waits once her spare data is used](light-spare-data-runs-out.md)
- [Replicas that lack a page hide the one that has it](old-disks-hide-holders.md)
- [Touching an old notification can show the app's server that she had one](old-notification-fetches-worker.md)
- [A phone whose change of keys was set aside needs the true folder (partly fixed)](set-aside-keys-need-folder.md)
- [A phone says CUT OFF while its shard is only slow](slow-shard-says-cut-off.md)
- [Two fronts that dawdle in turn make an old backlog late](two-dawdlers.md)
- [After a repair that voids pages, every phone says `UNCONFIRMED`](unconfirmed-after-repair.md)
- [Smaller faults of the app's screens and notifications](app-hides-or-overdoes.md)
- [The app's default reads depend on WebSockets](app-needs-websockets.md)
- [A closed app can lose its wake-ups, and tells nobody](closed-app-goes-deaf.md)
- [After a crash, a phone's `Page` events skip pages](crash-skips-page-events.md)
- [Replaced relays that reach no present one can make a phone current](former-relays-pass-for-current.md)
- [Beside a frozen tab, a notification may stay for good, since its fix is unproved](frozen-tab-strands-notification.md)
- [A late audit finds the keys of withheld alerts erased](late-audit-finds-keys-erased.md)
- [A new phone got nothing while no pair could answer (partly fixed)](operator-new-phone-never-falls-back.md)
- [In a small federation, most replicas see a new phone's address](small-federation-sees-address.md)
- [Two lying relays can withhold an alert from an encrypted reader](two-liars-withhold-an-alert.md)
- [What a wake-up costs and shows](wake-ups-cost-and-show.md)
- [One wrong answer costs a phone up to 32 whole pages](wrong-voucher-costs-a-run.md)
- [The newcomers of a second column's first sheet also count under the first column](first-helpers-count-as-residents.md)
- [New codes count as old if their sheet has only newcomers and comes first](newcomers-sheet-comes-first.md)
- [On some limited hosts, her offers still show a surge](offers-show-a-surge.md)
- [A cut during her upload used up her probes](cut-uses-up-her-probes.md)
- [The last phones on a full link can be late](last-phones-on-a-full-link.md)

### Phones: clocks

- [Behind a cache, a fast clock gives a false `CUT OFF`](fast-clock-behind-cache.md)

### Serving pages

- [After all relays restart, phones' tries can keep them overloaded](restart-storm.md)
- [A liar adds over a minute to a long queue](liar-beside-a-long-queue.md)
- [After K12: pages lag when all phones start at once after a reboot](all-phones-restart.md)
- [T3: lead-ins made new pages lag, and the limits were raised to fit](lead-ins-lag.md)
- [A relay with no file descriptors refuses pages that are not in its memory](old-pages-without-files.md)
- [K25, on a rota: an alert that began long before a crowd's return waits for the backlog](scattered-alerts.md)
- [Relays see about how many organizers she follows](front-counts-organizers.md)
- [Phones behind a few addresses overfill the links, and the pace stays](few-addresses-overfill.md)
- [One address can lower the pace while relays are down](one-address-lowers-pace.md)
- [A relay admits more encrypted readers than it has time for](crowd-overshoots-a-relay.md)
- [Some crowds are not told to wait](crowd-without-notices.md)
- [Anyone on her path can tell a phone that a relay is full](forged-notice-turns-away.md)
- [A relay that is short of time makes a morning's backlogs lose whole turns](slow-scan-loses-turns.md)
- [Strangers can keep the scan of old pages behind](strangers-hold-scans-back.md)
- [Strangers on many networks can keep newcomers waiting](strangers-stall-the-door.md)

### Replication: leaders, disks and liars

- [A lying leader can publish a revoked laptop's rounds late](backdated-rounds.md)
- [A majority of lost disks used page numbers again](lost-majority.md)
- [A bare majority of three or five stops after one of it reboots](reboot-with-two-down.md)
- [A rollback that leaves no trace, beside a second bad disk, loses a saved page](unseen-rollbacks.md)
- [Clocks that were ahead past midnight stop a shard until that day, or a repair](clocks-ahead-past-midnight.md)
- [A majority of copied disks waits for a repair though it lacks nothing](copies-await-repair.md)
- [A leader that drops one organizer's columns is not replaced](leader-drops-an-organizer.md)
- [A liar stops three replicas, or five that it also cuts apart](odd-shard-stopped-by-a-liar.md)
- [A replica that missed clocks that were ahead cannot help its shard go back (partly fixed)](replica-missed-false-time.md)
- [A lie about a change of voters can stop a shard](swap-stopped-by-a-liar.md)
- [A lying leader adds four pages of a false time](false-pages-by-a-liar.md)
- [A liar can fork five replicas that reach their witnesses](five-fork-beside-witnesses.md)
- [One liar and a partition fork a shard of three or five](fork-by-a-liar.md)
- [Among four replicas, a liar and a lost disk together fork a shard](liar-and-lost-disk.md)
- [A page that a liar sends in two terms waits for an election](one-page-in-two-terms.md)
- [A knock from a fast clock held a replica's reserved place](future-knock-holds-place.md)
- [K13: a lone replica with an old disk gave used numbers to new pages](lone-replica-old-disk.md)
- [A shard of two stops if one clock is slow and the other relay reboots](pair-stops-beside-slow-clock.md)
- [Relays that are short of processor time make alerts late](starved-relays-make-fewer-pages.md)
- [A shard whose relays were all copied to new machines waited for a repair](whole-move-awaits-repair.md)
- [A liar that withholds one page can hide its fork (open)](withheld-page-hides-a-fork.md)

### Replication: replacing and adding relays

- [After reboots a shard waited for a dead successor, and the advice went in a circle (partly fixed)](reboots-await-successor.md)
- [A revocation stopped a shard while most of its listed replicas were down (partly fixed)](change-while-newcomer-is-late.md)
- [Pages do not name a replacement until its newcomer runs](replacement-awaits-newcomer.md)

### Administration and running a relay

- [Mending clocks that were ahead undid a revocation](mended-clocks-undo-revocation.md)
- [A revocation can lose its ten seconds with no question](revocation-comes-early.md)
- [Nothing asks for a repair when every disk of a shard is empty](all-disks-lost-asks-no-repair.md)
- [An organizer whose offers are all late counts as up](late-offers-count-as-sending.md)
- [A version of the directory that was outvoted silences the agents that took it](outvoted-version-silences-agents.md)
- [One of two replicas cannot be replaced at its own address](pair-cannot-keep-address.md)
- [Push services that the host cannot serve well](push-services-limit-the-host.md)
- [A repair of lost disks does not say that it made pages void (partly fixed)](repair-hides-void-pages.md)
- [`fed status` succeeds although a relay says that it is in trouble](status-ignores-relays-problems.md)
- [Every check passes while no encrypted read can be answered](status-misses-unreadable-shard.md)

## Fixed

These were fixed, or went with the design that had them. An entry may still call a part open, as it was on that day. What remains of it today is listed above, or is a limit in [the threat model](../../docs/threat-model.md).

### Imports and the roster

- ["Already enrolled" for a code that enrolled nobody](agent-already-enrolled-is-not.md)
- [A used slip enrolled the phone that answered second](agent-later-answer-wins.md)
- [`--renamed new` was ignored under an unchanged name](agent-new-tenant-keeps-old-phone.md)
- [A refused renewal had withdrawn 200 slips](agent-refused-renewal-kills-slips.md)
- [A later answer was enrolled while the relays with hers were down](answer-behind-dead-relays.md)
- [Answering a question about one column of groups or names changed another](answer-demotes-its-fellow.md)
- [A blank under Subscribed, among "x" or "yes", counted as consent](blank-subscribed-is-consent.md)
- [A column that was skipped in one list was skipped in another](borrowed-skip.md)
- [N52: tags in brackets became wrong groups](bracketed-tags.md)
- [Notes right under the list became people](console-people-note-without-gap.md)
- [N25: copies of the id, the name and the groups drifted](copies-drift.md)
- [N29: Cut off left a stolen phone's invitation alive](cut-off-keeps-invitation.md)
- [Ditto marks in three columns lost a row](dittos-in-three-columns.md)
- [A reply from before she left undid her opt-out](earlier-reply-undoes-leave.md)
- [An empty column of groups became a field unasked](empty-fellow-demoted.md)
- [A leave by an ended enrolment opts out a housemate](ended-leave-opts-out-housemate.md)
- [N51: an error cell took someone out of a group](error-in-repeat.md)
- [A field or a value could not be renamed to another spelling](field-cannot-be-respelled.md)
- [After a partial import, `{{Group}}` showed a member the organizer's label](group-after-partial-import.md)
- [A group cannot be renamed to another spelling of its name](group-cannot-be-respelled.md)
- [A member number that was typed by hand became a flat](hand-added-gets-flat.md)
- [N46: a heading that came twice was misread](heading-twice.md)
- [N45: repeated headings in another order put values in the wrong fields](headings-reordered.md)
- [N43: text that a merge hides was read](hidden-under-merge.md)
- [N24: a new household inherited the phone](household-renamed.md)
- [An id typed in another case adds a second person](id-in-another-case-is-added.md)
- [N26: respelt ids paired the wrong two people](ids-paired-wrongly.md)
- [N22: an import forgot the roles that she chose](import-forgets-roles.md)
- [K7: a failed allocation in an import ended the agent](import-out-of-memory.md)
- [Five small faults of importing and printing](import-small-misreadings.md)
- [A reply that had waited was posted after she left](kept-reply-outlives-leave.md)
- [A last member with no phone stopped a clean import](last-member-is-doubted.md)
- [N50: a leave code was rejected beside its reply code, or after a cut-off](leave-code-rejected.md)
- [Leaving by a replaced enrolment left nothing](leave-for-one-person-leaves-nothing.md)
- [A leave could be lost, and nobody was told](leave-lost-unnoticed.md)
- [One list of people gave a phone to a newcomer](list-names-id-twice.md)
- [Leaving a dead enrolment voided her new invitation](member-app-leave-voids-new-invitation.md)
- [A mover stayed in her old block](mover-stays-in-old-block.md)
- [The next tenant got the last one's phone under "Name (Block 2)"](name-and-block.md)
- [N23: under "Name" and "Surname" a new tenant inherited the phone](name-and-surname.md)
- [A new id for nobody added someone](new-id-for-nobody.md)
- [N48: a zero date, or any three numbers, opted someone out](not-a-date.md)
- [N54 and K7: notes became people, and a person was taken for a note](notes-and-people.md)
- [N42: number formats gave minutes for the month, or lost the number or its sign](number-formats.md)
- [A tenant who moved kept his old flat](old-flat-stays.md)
- [A heading that once gave ids stood for everyone's id](old-id-heading.md)
- [N49: an opt-out went to the wrong id, or was lost with a change of id](opt-out-spelling.md)
- [N47: `--opt-out` ignored yes under a heading that ends in "status"](opt-out-status.md)
- [Ordinary lists were refused, or asked needless questions](ordinary-lists-refused.md)
- [Lin An passed for Li Nan](other-name-same-letters.md)
- [N44: everyone above a later row of headings was dropped](people-above-headings.md)
- [Stray quotation marks swallowed rows](quote-swallows-rows.md)
- [The last saved column lay in the future](record-repair-leaves-future-status.md)
- [A dismissed answer was enrolled by its next copy](repeat-enrols-dismissed.md)
- [The next copy of a waiting answer enrolled its phone](repeat-enrols-waiting.md)
- [A phone's repeats of a code could be used up, or silenced](repeats-of-codes.md)
- [A reply that is accepted between two leaves enrolled erased keys](reply-between-leaves.md)
- [`GET /review` answered any login](review-answers-any-login.md)
- [One small list changed what every other list meant](roles-cross-lists.md)
- [A row landed on someone who was added by hand](row-lands-on-typed-number.md)
- [Last month's command stopped at this month's list](same-command-stops.md)
- [A sheet's own `ID` beside `Member no` was taken for the roster's ids](second-id-column.md)
- [A second list of movers left them in their old group](second-movers-stay.md)
- [N53: one of two sheets was taken without a word](second-sheet.md)
- [N21, N14: an alert saw half of a list of people, or waited for ever on one](send-in-mid-import.md)
- [N41: a row with an unquoted comma was imported out of line](shifted-row.md)
- [Ending a spare enrolment opted her out](spare-leave-opts-out.md)
- [The fallback on whole pages counted data that never came](stopgap-overcounts.md)
- [With no team, a light reader waited for replicas that were silent](stopgap-waits-for-silent.md)
- [The next tenant got the last one's phone under a heading with "Street"](street-in-heading.md)
- [Three silent relays stopped all enrolment from the drop](three-silent-relays-stop-joins.md)
- [People whose box under Subscribed was not ticked went on getting alerts](unticked-subscribed-is-sent-to.md)
- [Refusing text messages opted a member out of alerts](user-action-network-sms-opts-out.md)
- [A column that she chose as a field opted a member out](user-field-column-opts-out.md)
- [The row that lost kept its group](user-repeats-last-keeps-both-groups.md)
- [The same import command erased groups made by hand](user-same-import-erases-own-groups.md)
- [A new tenant with the same first name kept the old tenant's phone](user-two-surnames-keep-old-phone.md)
- [Spaces and leading zeros changed who got an alert](user-values-keep-spaces-and-zeros.md)
- [A valid address was refused, and a refusal gave a false reason](valid-cell-refused.md)
- [Deleting her correction took a housemate's text](wrong-answer-loses-text.md)
- [The wrong column was taken for ids, with no question](wrong-id-unasked.md)
- [A join seemed lost around a reboot of all relays (no bug)](join-behind-a-cut-off.md)
- [A list with any new column was refused while an alert was scheduled](upgrade-new-column-is-refused.md)
- [An import stored a rounded code, refused a real one, or left someone in her old block](import-keeps-wrong-values.md)
- [An import's preview did not say that an alert keeps its values](import-preview-hides-kept-values.md)
- [An import stored live invitations, which a roster token could read](invitations-on-the-roster.md)
- [A new column took every member's language away](new-column-takes-the-language.md)
- [A new token inherited a revoked one's keys and alerts](new-token-inherits.md)
- [A refusal in a list counted as consent](refusal-counts-as-consent.md)
- [Someone who opted out and was removed could return under a new id](removed-leaver-returns.md)
- [A rule or a token lost its group without a question](rules-and-tokens-lose-their-groups.md)
- [Two columns that give the same groups were confused](columns-share-groups.md)
- [An export waited in a temporary file that was not encrypted](export-spooled-in-the-clear.md)
- [A join or leave that failed still changed the phone's settings](failed-join-turns-posting-on.md)
- [An answer that named one date opted out everyone with a date](one-date-opts-out-all.md)
- [The second of two sheets of new codes made the first one's count as old](second-sheet-outdates-first.md)

### Corrections, edits and scheduled alerts

- [An alert that the owner had freed was held again](adopted-alert-held-again.md)
- [`confirm` let a changed merged text through](agent-confirm-misses-merged-text.md)
- [`dropped` counted someone who had a newer correction](agent-dropped-counts-corrected.md)
- [A scheduled alert lost its merged field, and reached nobody](agent-merge-field-taken-unasked.md)
- [A field's old name worked in a filter, and not in a text](agent-old-field-name-in-merge.md)
- [A cancelled ballot's correction had the next code](cancelled-ballot-takes-next-code.md)
- [N32: correcting a cancelled correction missed most who had the wrong text](cancelled-correction.md)
- [Words for one person went to other people, after a colleague's change](change-follows-replacement.md)
- [N36: a correction kept an expiry that she had cleared](cleared-expiry.md)
- [Moving a scheduled correction made its old text the last word](clients-edit-outranks-newer-correction.md)
- [Cancelling one expired alert hid that another had expired](clients-expired-warning-vanishes.md)
- [A full outbox refused the correction of a saved alert](clients-full-outbox-refuses-correction.md)
- [`recipients_of` a scheduled alert reached someone who had been taken out](clients-recipients-of-stale-audience.md)
- [`send --wait` succeeded although someone was dropped](clients-wait-succeeds-with-dropped.md)
- [A correction for others took a scheduled alert from someone between phones](correction-drops-phoneless.md)
- [N35: a correction that went in the original's place read as one of a missing alert](correction-in-place.md)
- [N31: a correction of a replaced scheduled alert left the wrong text unmarked](correction-loses-thread.md)
- [N33: someone who was shown an alert, cut off and enrolled again got no correction](correction-skips-reenrolled.md)
- [A correction went beyond the audience of the version that it corrected](correction-widens.md)
- [A deleted correction from 0.6.0 can be shown again](deleted-correction-returns.md)
- [An edit of the text dropped merging and urgency](edit-drops-merge-and-urgency.md)
- [A colleague's edit just before hers counted as seen](edit-just-before.md)
- [An edit let in the people of a left-out group that was partly renamed](edit-lets-heirs-in.md)
- [An edit to an empty list of people kept the old audience](edit-to-nobody.md)
- [A new group can be taken for one that a scheduled alert leaves out](false-heir.md)
- [A follow-up went to other people than the first alert](follow-up-goes-astray.md)
- [N38: on a full disk an alert was listed as cancelled, and went after a restart](full-disk-cancel.md)
- [K1: after a full disk and a crash, a correction missed people who had the original](full-disk-correction.md)
- [A removed deputy's alert went out as the organizer's](guards-removed-deputy-still-sends.md)
- ["Keep" froze a field that had not changed](keep-freezes-unchanged-field.md)
- [Eight ways to the next ballot's code, despite "keep"](kept-values-have-holes.md)
- [A repeated key got the id of a later edit](key-after-edit.md)
- [A keyed correction could not be repeated](keyed-correction-retry-refused.md)
- [A late edit became a correction for a colleague's wider audience](late-edit-takes-audience.md)
- [N19: an alert to a list read back as its first three people](list-reads-back-short.md)
- [Someone who was named beside a group was dropped uncounted](named-beside-group-not-dropped.md)
- [Someone got neither of two corrections](neither-correction.md)
- [A lone newcomer got the next ballot's code, and a held one could not be given his own](newcomer-before-the-list.md)
- [A newcomer blocked every edit of a kept ballot](newcomer-blocks-edit.md)
- [A correction that was written offline was dated by a wrong clock](offline-correction-wrong-clock.md)
- [After a restore, a repeated correction passed for the last word](old-correction-again.md)
- [A scheduled correction outranked one that was written after it](older-correction-outranks-newer.md)
- [An hour without its leading zero is refused](one-digit-hour-refused.md)
- [N30: an outdated correction went out after the last one](outdated-correction.md)
- [No warning came when a scheduled alert's group was renamed for all but one](partly-renamed-group.md)
- [Mending a value sent her alert behind all later ones](record-edit-sends-alert-to-back.md)
- [K4: a left-out group that was renamed let its new members in](renamed-exclusion.md)
- [N56: a renamed language value sent the main text with no warning](renamed-language.md)
- [A repair sent a saved alert again with today's values](repair-remerges-saved.md)
- [A time in seconds sends an alert at once](send-time-in-seconds.md)
- [A clean stop erased who may have a cancelled alert](stop-forgets-may-have.md)
- [The advice for a second text that starts with a dash sent "--"](text-for-advice-sends-dashes.md)
- [A text that starts with a minus is refused](text-with-a-minus-refused.md)
- [Corrections after restoring a backup from an unwritable disk](unnoted-correction.md)
- [N34: a correction, cancel or edit replaced a colleague's version unseen](unseen-version.md)
- [`confirm` let a changed date through](user-confirm-misses-changed-text.md)
- [An edit of the text dropped the expiry](user-edit-drops-expiry.md)
- [A repeated key got 409 after an erasure](user-erased-key-is-an-error.md)
- [A ballot went with the next ballot's code](user-merged-ballot-takes-later-value.md)
- [A standing alert was refused after a renaming](user-renamed-field-refused-in-text.md)
- [An import blanked a scheduled alert's field](user-scheduled-merge-field-taken-away.md)
- ["Yes" at the question sent nothing](user-yes-sends-nothing.md)
- [A whole thread was handed in again after a restore](whole-thread-again.md)
- [A finished ballot's correction had the next ballot's code](correction-takes-next-code.md)
- [A correction mixed up two columns after one took the other's name](reused-column-name.md)
- [A release sent values that she had not been shown](release-takes-unseen-values.md)
- [Erasing an alert that had no snapshot let a correction take today's values](erased-alert-without-snapshot.md)
- [A ballot went with the last vote's code](ballot-with-last-votes-code.md)
- [A correction sent braces for a code, or could not send braces at all](braces-in-corrections.md)
- [A cancelled correction gave the next vote's codes to a later one](cancelled-values-are-sent.md)
- [A desk's correction missed some who had the alert](desk-correction-misses-holders.md)
- [A drop was forgotten along with its text](drop-forgotten-with-text.md)
- [Erasing a version changed whether the next was passed on](erasing-forgets-the-mark.md)
- [A correction that expired before it was passed on left the earlier text](expired-correction-leaves-text.md)
- [A folded copy stayed silent when the one that stood for it was corrected](folded-copy-stays-silent.md)
- [A follower took an outranked correction for the last word](follower-passes-on-outranked.md)
- [A desk's languages were matched only by name](languages-by-name.md)
- [A copy after one that never went began a series of its own](later-copy-leaves-series.md)
- [Two texts for one renamed language stopped a warning](merged-language-blocks-followers.md)
- [A desk's words went a second hop as the follower's own](passed-on-twice.md)
- [A private note took the mark of a version that never went](private-note-inherits-mark.md)
- [The rate went to the alerts that were read first](rate-follows-reading-order.md)
- [A roster token could rewrite a scheduled alert](renaming-rewrites-an-alert.md)
- [Renaming a language stopped all of a desk's alerts](renaming-stops-a-desk.md)
- [A second invitation in the console reset her rule](renewal-resets-rule.md)
- [A warning that returned after an all-clear made no sound](repeated-warning-stays-silent.md)
- [A restored agent left out a correction of another kind](restore-misses-other-kind.md)
- [A restored agent passed on what she had cancelled or dropped](restore-passes-on-cancelled.md)
- [A text for the desk's staff went to followers as a language](staff-text-leaves-desk.md)
- [A thief's alert was booked to the desk's new key](thief-booked-to-new-key.md)
- [A copy that reached nobody counted as one that had gone](unsent-copy-counts-as-gone.md)
- [A follower that woke up sent a revoked desk's alert](woken-follower-sends-revoked.md)
- [An edit of a renamed language left followers the old text](edit-splits-renamed-language.md)
- [A correction took the mark of a version that was queued and never left](queued-mark-is-inherited.md)
- [Two renamings could send a text for staff to followers](renamed-field-carries-staff-text.md)
- [A renamed language changed which text other organizers' members got](renamed-language-misleads-followers.md)

### The console

- [An answer about one person removed another](answer-saves-other-person.md)
- [A cancelled alert's warning stays on a new text](cancelled-warning-stays.md)
- [After a restore, the console could not correct an alert for an audience of its own](console-cannot-correct-after-restore.md)
- ["Yes, use mine" sent her correction only to the group that a colleague had corrected](console-correction-narrowed.md)
- [Answering a preview's question hid a colleague's changes](console-people-answer-hides-colleague.md)
- [The open list did not show who had joined](console-people-list-stays-stale.md)
- [Settings said "locked" after an unlock](console-people-settings-says-locked.md)
- [Those who had the wrong text were corrected last](console-send-corrected-before-any-holder.md)
- [A person's form took a scheduled alert's field away](console-send-merged-field-unwatched.md)
- [A renamed column left a scheduled alert with the old values](console-send-renamed-column-stale.md)
- [N108: small faults of the console](console-statuses.md)
- [A named person who was cut off blocks an edit](cut-off-person-blocks-edit.md)
- [Saving a person took her out of a group whose name has quotes](edit-splits-group.md)
- [N57: a false "Your earlier try did go out"](false-earlier-try.md)
- [Typing in the Group menu selects nothing](group-menu-ignores-typing.md)
- [K23: a local guesser kept the organizer out of the console](guessing-locks-her-out.md)
- [After a lost answer, the console does not say that the alert may have gone](lost-answer-says-nothing.md)
- [A console draft could go to the new holder of an id](new-holder-gets-draft.md)
- [N55: "Someone new" dropped a group that she had just typed](newcomer-loses-group.md)
- ["Cut it off", asked of an old shared phone, cut off a member's new one](old-phone-question.md)
- [A preview calls people who opted out "not yet enrolled"](opted-out-called-unenrolled.md)
- [K6: off loopback a reload lost the draft's key, and any reload lost the refusals](reload-loses-key.md)
- [N59: a removed login's open requests went on](removed-login.md)
- [A second conflict shows no error](second-conflict-unsaid.md)
- [The console sent one draft's text to another's audience](send-takes-other-draft.md)
- [N28: Cut off, Withdraw and Remove acted on a phone or a person that she had not seen](stale-person.md)
- [The console asked whom a correction was for, and hid the choices](stuck-correction-draft.md)
- [N27: "Yes, use mine" sent her text to a colleague's audience, or put a wrong translation back](use-mine.md)
- [Typing on after Send hid that the alert had gone](went-notice-is-wiped.md)

### The agent: sending

- [A long queue's expiry held up urgent alerts](crowd-expiry-stalls-agent.md)
- [N72: alerts that had ended held up later ones](dead-places.md)
- [N73: while people were edited, no long alert was saved](edits-starve-alerts.md)
- [N86, second part: on a rota an estimate left out her earlier alerts](estimate-ignores-queue.md)
- [A lying leader could hide a run that then counted as saved](fakes-without-receipts.md)
- [After a crash, a new phone got an alert that was saved for the old one](guards-new-phone-gets-earlier-alert.md)
- [N67: idle connections stopped the agent](idle-connections.md)
- [An agent that was often away for minutes never called a long alert saved](long-gaps-repeat.md)
- [N85: on a rota a long text was sent again and again](long-text-feeds-on-itself.md)
- [N85, second part: on a rota with long cycles, a long text went out about twice](long-text-goes-twice.md)
- [N76: with over 16 fields in use, statuses and alerts waited or spun](many-fields.md)
- [An agent refused a leader that had once lost her offers](mended-leader-refused.md)
- [N74: a merged alert with a long field crawled](merged-long-field.md)
- [An agent that missed a receipt in each run never called its alert saved](missed-receipts.md)
- [An agent did not take its new key if there was a revocation before or after](new-key-never-taken.md)
- [N77: one request hung the agent, or took it to 1.7 GiB](one-request-hangs.md)
- [Opt-outs start an alert again in their channel](opt-outs-restart-a-channel.md)
- [A long alert never arrived from an agent that kept being paused](pauses-restart-long-alert.md)
- [A pruned receipt held up later ones](pruned-receipt-blocks-recall.md)
- [K35: a member's wait tells her that others were sent an alert (a limit)](recipients-learn.md)
- [After a short sleep the status said that the relays refuse her offers](refused-after-sleep.md)
- [Removing people during a mailing hung the agent](removal-in-mailing.md)
- [K11: replays after a restart pushed out a waiting record](replays-after-restart.md)
- [K34: a machine that was resumed from a memory snapshot reused noise and packet numbers](resumed-snapshot.md)
- [New: on a rota one replica could silence an organizer, and her status passed](rota-dropped-columns.md)
- [N86: on a rota a preview said 8 s for what took 90](rota-estimates.md)
- [New: after a change of leader, a healthy rota was called stalled](rota-false-stall.md)
- [K32 on a rota: a leader could time her disk with its invites](rota-invite-timing.md)
- [K1's rest: on a rota, an alert that its leader published late could not be corrected](rota-late-original.md)
- [N63: on a rota each offer waited for a sync](rota-lease.md)
- [N83: on a rota the status passed for minutes while a shard was dead](rota-stall-unreported.md)
- [N84: on a rota one late offer halved her lanes for good](rota-thin-link.md)
- [N75: scheduled alerts passed the outbox's bound](scheduled-past-bound.md)
- [An agent saved nobody for four minutes, with lists that phones could read](shown-lists-saved-late.md)
- [K10: alerts that were shown and never called saved](shown-never-saved.md)
- [K20: with a committee, alerts are tried seldom after a long outage (closed)](slow-after-outage.md)
- [After a sleep, a healthy rota was called stalled until her next turn](stalled-after-waking.md)
- [K32: an agent whose disk stalled missed offers](stalled-disk.md)
- [After an outage, a healthy rota was called stalled until her next turn](stalled-while-waiting.md)
- [With a committee, a starved agent misses tries (closed)](starved-agent-misses-tries.md)
- [K16: on a busy machine an agent saves almost nothing](starved-agent.md)
- [With a committee, an agent waits after a crash (closed)](wait-after-crash.md)
- [A token after "bearer" in lower case got 401](lowercase-bearer.md)
- [A script was told the wrong thing about someone whom it named](named-and-not-reached.md)
- [A short alert waited behind a long one](short-waits-behind-long.md)
- [An agent that slept missed a rollback of the relays](sleeping-agent-misses-rollback.md)
- [Beside a slow leader, or behind one slow path, an agent saved nothing](slow-relay-starves-thin-agent.md)
- [An agent stayed slow long after a stall](thin-after-a-stall.md)
- [On a busy host, public pages showed who sent](busy-host-shows-who-sends.md)
- [`lantern org` exited with 0 when its output was closed](broken-pipe-passes-for-success.md)
- [A repeat could call a recipient unknown](repeat-calls-removed-unknown.md)

### The agent: its store and clock

- [A crash between the two copies, on a full disk, left an erased text in `mirror.db`](crash-leaves-erased-text.md)
- [N15: erasing an alert was reported as damage](erasing-is-damage.md)
- [N7: a commit that failed was taken for undone](failed-sync.md)
- [N11: an agent that started with a fast clock expired, erased and sent early](fast-clock-start.md)
- [A file that was cut short stopped a phone or an agent, though its second copy was sound](file-cut-short.md)
- [K9: one flipped bit lost alerts or people, or stopped the agent](flipped-bit.md)
- [A flipped bit in the count of commits asked for a needless review](flipped-counter.md)
- [K34: erased secrets stay in the disk's free blocks](freed-blocks.md)
- [What was sent before an agent's first receipt was not counted against the cap](ledger-before-first-receipt.md)
- [N71: a clock that was briefly a month ahead renewed the budget's cap](ledger-clock.md)
- [One lost write beat the right second copy, and the status said "nothing lost"](lost-write.md)
- [One flipped bit in a row's number stopped the agent](misplaced-row.md)
- [N39: a phone that was cut off under a slow clock was never told](notice-stamps.md)
- [N58: a new passphrase did not shut out the old one](old-passphrase.md)
- [N107: a used-up quota was not a full disk](quota.md)
- [N8: a read that failed was taken for a damaged row](read-error.md)
- [Damage to the first copy's root gave "no directory yet", and no rebuild](root-damage-no-directory.md)
- [N13: waits that were given under a slow clock counted for nothing](slow-clock-waits.md)
- [A misplaced block emptied an agent's store, and it said "nothing lost"](tree-cut-short.md)
- [Two starts at once on a damaged store lost confirmed writes](two-starts-lose-writes.md)
- [Of two starts at once, often neither ran](two-starts-neither-runs.md)
- [N12: receipts never pulled the agent's time back](uptime-ahead.md)
- [An erasure that failed had been made](agent-failed-erasure-is-made.md)
- [The status said nothing of a full disk](agent-full-disk-status-says-well.md)
- [An alert went although its renewal was refused](agent-refused-renew-is-sent.md)
- [One failed write brought a review at the agent's next start](brief-full-disk-brings-review.md)
- [A false expiry stood if the agent's clock was mended last](agent-mended-last-stays-expired.md)

### Backups, restores and handovers

- [A member whom a handover forgot still said "enrolled"](agent-handover-forgets-unnoticed.md)
- [A reply was taken before relays had told of a rollback](agent-rollback-takes-reply-before-review.md)
- [An alert waits while a backup copies the store](backup-holds-alerts.md)
- [N70: a crash left a hidden backup that nothing erased](backup-left-behind.md)
- [A running agent makes no backup while its disk is full or read-only](backup-needs-room.md)
- [N16: an agent that started with no network made no backups](backup-offline.md)
- [A backup said "log in first" when a deputy was removed](backup-says-log-in.md)
- [A restore was confirmed before cut-offs were repeated](console-people-restore-steps-order.md)
- [K2 and K3: a folder that was put back went unnoticed, or dialled round its proxy](copied-folder.md)
- [A folder from before a change of passphrase was put back unnoticed](copy-from-before-new-key.md)
- [A successor's correction went as a plain alert after the old device had come back](correction-before-old-device-returns.md)
- [A successor's edit made her agent forget that the old device sends the alert](edit-before-takeover.md)
- [Someone whom only another copy had enrolled got no correction](enrolled-elsewhere-uncorrected.md)
- [N17: a backup that failed counted as made](failed-backup-counts.md)
- [Correcting an alert that waited after a handover went to today's group](handover-correct-uncancelled.md)
- [After a handover, a correction was refused because nobody got the alert](handover-correction.md)
- [A successor sent next week's text now, as a correction of an alert that nobody had](handover-far-alert.md)
- [After a handover, a correction missed those who had joined the audience since the review](handover-group-grew.md)
- [After a handover, the successor sent what the old device had edited, cancelled or corrected](handover-old-text.md)
- [A successor acted on a takeover that had not come, or whose time then changed](handover-plans-change.md)
- [A crash in a restore left a journal full of people, which nothing erased](journal-left-behind.md)
- [Gaps in the fixes to imports, corrections and handovers](last-import-and-handover-finds.md)
- [A late preview hid why an alert was refused](late-preview.md)
- [More faults when a handover's versions are published late](late-publishing-in-a-handover.md)
- [A store that could be mended was told to restore a backup](mendable-says-restore.md)
- [A missing backup folder gave "os error 2"](missing-backup-folder.md)
- [On a new device, a restore's alerts went on one lane](new-device-one-lane.md)
- [An old device that gets its place back sends what the successor cancelled](old-device-returns.md)
- [A replacement agent with no backup takes its own alerts for inherited ones](own-alerts-wait.md)
- [K3, again: a copy that lacked only the proxy dialled relays directly](proxy-not-witnessed.md)
- [A laptop that was replaced answered `enrolled`](replaced-laptop-enrols.md)
- [N96: a laptop that was off when it was replaced never learnt of it](replaced-while-off.md)
- [K33: a restore understated the budget that was spent](restore-forgets-spending.md)
- [After a restore, a correction missed someone who was entered before the review](restore-group-grew.md)
- [A forgotten phone that missed the mark said "enrolled"](restore-mark-pruned.md)
- [A device that has its place back sends to phones that its successor cut off](returned-device-forgets-cut-offs.md)
- [A device that had its place back told no phone](returned-device-tells-nobody.md)
- [Colleagues who waited for the review locked its owner out](review-locks-owner-out.md)
- [After a lost write, the review spoke of a backup that did not exist](review-of-no-backup.md)
- [Saving one file could delete another that was being made](swept-backup.md)
- [A backup from an unwritable disk failed if another was saved in the same folder](swept-fallback-copy.md)
- [After a backup from a full disk, a corrected text came back as the last word](unnoted-backup.md)
- [An unrelated change to the directory held a successor's scheduled alert](void-plan-holds-alerts.md)
- [After a handover was withdrawn and made again, the successor sent a cancelled alert unasked](withdrawn-handover.md)
- [A correction that a restore lost outranked the desk's](lost-correction-outranks-desk.md)
- [After a restore, a copy that went again to only some hid the others who had it](remade-copy-ends-doubt.md)
- [`PUT /settings` cleared a setting that it did not name](settings-put-clears-the-other.md)

### Phones: reading and showing alerts

- [The app cannot join an organizer whose listing has yet to take effect](app-cannot-join-new-organizer.md)
- [A backlog can undo a block that was lifted](backlog-undoes-block.md)
- [Behind a cache, a block can begin at the wrong time](block-behind-cache.md)
- [N104 in part, and two new ones: a block hid the wrong alerts](block-by-page.md)
- [A block hid an earlier alert that false clocks had dated ahead](block-hides-alert-from-the-future.md)
- [Unticking "I will carry my codes" did not post her leave](carried-leave-stays-unposted.md)
- [The app stops on a disk that is really full](clients-app-full-disk-stops.md)
- [The Python reader takes only a bare invitation](clients-reader-refuses-link.md)
- [Under a budget, CUT OFF came late](core-budget-cut-off-late.md)
- [A run that got every page late never ended](core-slow-syncs-no-verdict.md)
- [N37: a correction was silenced and its original announced](correction-silenced.md)
- [After an outage every phone asked four replicas directly](crowd-direct-after-outage.md)
- [A front that answered just in time held a backlog for 25 s](dawdling-front.md)
- [Three dead dials kept a subscriber from dialling](dead-queues-block-dials.md)
- [With every follower and two replicas dead, a phone in twenty was late](dead-replicas.md)
- [Later alerts waited behind pages that she had not agreed to](declined-backlog.md)
- [A phone guessed by name which enrolments were one person's](enrolments-joined-by-name.md)
- [Erasing everything lost a leave that was still to be posted](erase-loses-leave.md)
- [A phone that had enrolled again said NO LONGER ENROLLED once her name changed](false-no-longer-enrolled.md)
- [A returning phone said that a correction's original was missing, and then showed it](false-original-missing.md)
- [A false claim of pruning made a phone skip the oldest kept page](false-pruning-skips-a-page.md)
- [A first join agreed to light reads without always saying so](first-join-agrees-unsaid.md)
- [A returning phone called a new alert expired, after clocks had been ahead](fresh-alert-called-expired.md)
- [A join showed that it was for a new organizer](guards-join-shows-new-organizer.md)
- [Replicas that restarted in quick waves made a subscriber late](hasty-waves.md)
- [A phone that was killed forgot the spare data that it had spent](kills-refill-spare-data.md)
- [One lagging relay passed for a full network](lagging-relay.md)
- [A light backlog waited for a restored relay to copy it](light-backlog-waits-for-copy.md)
- [A light reader needed a majority that each hold the page](light-needs-four-holders.md)
- [A repair back across a change of pace cut light readers off](light-reader-misses-repair.md)
- [A first run showed a light reader's address to three replicas](light-reader-shows-address.md)
- [A long alert had too early a date](long-alert-dated-early.md)
- [A phone that lost a row forgot `--by-hand`](lost-row-forgets-by-hand.md)
- [With three lying fronts, a phone could show no alert](lying-fronts-hold-back-alert.md)
- [Many cut links between replicas made a subscriber late](many-cut-links.md)
- [A block lost earlier alerts, and an unblock brought blocked ones back](member-app-block-loses-earlier.md)
- [Deleting her alert erased her housemate's](member-app-delete-takes-housemates.md)
- [Anyone's join ended her block](member-app-join-lifts-block.md)
- ["You have left" after she had joined again](member-app-left-after-rejoining.md)
- [Once he had left, his alerts read as hers](member-app-names-vanish.md)
- [After an outage over midnight, a blocked alert is shown](midnight-outage-undoes-block.md)
- [Two people of one name on one phone counted as one reader](namesakes-share-corrections.md)
- [A newcomer who is added alone gets the next ballot's code](newcomer-alone-gets-next-value.md)
- [Touching a notification showed the app's server that she had one](notification-fetches-worker.md)
- [With two tabs, the app could lose hold of a notification](notification-forgotten.md)
- [An alert with a false date is judged by her word from when the phone went off](old-block-judges-future-alert.md)
- [A restore forgot a phone from before 0.6.0 unnoticed](old-phones-have-no-mark-key.md)
- [Her answer was taken for terms that she had not been shown](open-question-changes-unasked.md)
- [A notice kept her word while its terms got weaker](operator-fewer-colluders-unasked.md)
- [A new phone began after its first alert](operator-late-publish-new-phone-skips.md)
- [A phone would not believe that pages were pruned](operator-late-publish-strands-phone.md)
- [Pages of a pace that was withdrawn late could not be read](operator-late-withdrawal.md)
- [A withdrawn plan stopped a phone](operator-withdrawn-interval-stops-phone.md)
- [Small faults in People and imports](people-small-faults.md)
- [New: a repair left a phone past the log's end, or on a dead branch](phone-after-repair.md)
- [New: a phone that was away while its shard moved kept asking the old replica](phone-away-after-move.md)
- [Behind a cache, light pages were never read, and nothing said why](phone-cache-stops-at-light-pace.md)
- [N102: a returning phone said `REVOKED` of a listed organizer](phone-false-revoked.md)
- [After N61: one stall in a long backlog left a running phone cut off](phone-held-up.md)
- [A phone kept a version that was never published](phone-keeps-set-aside-version.md)
- [K21, K26 and K29: a phone shows an alert late](phone-late.md)
- [`--reads light` stuck after a crash](phone-light-flag-stuck-after-crash.md)
- [N10: a longer retention cut off phones that had been away](phone-longer-retention.md)
- [N39, N40: a phone that was cut off said "enrolled"](phone-misses-notice.md)
- [A light reader whose replicas had all changed waited 13.5 s](phone-moved-shard-late.md)
- [N105: the whole read after `WAITING` reported pages twice](phone-pages-twice.md)
- [A plan for later hid weaker terms](phone-plan-hides-weaker-terms.md)
- [After N102 and N1: a revocation went unsaid, or unheeded out of order](phone-revocations.md)
- [New: on a shared phone, someone who was never accepted got no warning](phone-shared-silent.md)
- [Short runs on a thin link never moved a light reader's cursor](phone-short-runs-stand-still.md)
- [After K12 and N110: a slow proxy kept a restarted phone from its alerts](phone-slow-proxy.md)
- [N100: behind a stale cache a phone said "Up to date"](phone-stale-cache.md)
- [A backlog that began at an earlier pace never came](phone-stuck-behind-light-pages.md)
- [An undecided phone shared among two relays](phone-undecided-shares-anyway.md)
- [N103: `member update` did nothing for a running phone](phone-update-while-running.md)
- [Phones did not ask dropped relays for the directory that drops them](phones-miss-directory.md)
- [Phones heard late of a repair that a shard had long waited for](phones-miss-repair.md)
- [N106: the Python reader refused every log after a change of keys](reader-rotated-key.md)
- [A phone waited for a page that its feed had dropped](record-whole-reader-stalls-on-return.md)
- [After enrolling again, a correction said `[ORIGINAL MISSING]` beside its unmarked original](reenrolled-correction.md)
- [Alerts were open to online translation](reports-alerts-offered-for-translation.md)
- [Retries go down connections that her router has forgotten](reports-dead-pooled-connections.md)
- [Notifications stop unseen when the service worker is removed](reports-notifications-die-unseen.md)
- [A malformed language tag emptied the inbox](reports-odd-language-tag.md)
- [An app opened in mid-upload keeps half of each release](reports-opened-during-upgrade.md)
- [A link with escaped colons opens, but cannot be pasted](reports-pasted-link-escaped.md)
- [A redirect kept the app from opening again](reports-redirected-front-page.md)
- [A tab that she had left kept the app's lock](reports-tab-left-keeps-lock.md)
- [The command line refuses a link with a tracking parameter](reports-tracked-link-on-command-line.md)
- [Files with fixed dates hid an upgrade](reports-upgrade-with-fixed-dates.md)
- [A running phone never said UNREADABLE](run-never-says-unreadable.md)
- [The phone dropped the second of two versions with one id](same-id-twice.md)
- [A federation of one cooperative could not grow to three](shared-pair-cannot-grow.md)
- [Short runs behind a cache never read their backlog](short-runs.md)
- [A change to slower pages made phones say CUT OFF](slower-pace-cuts-off.md)
- [Four small faults in what an organizer is told](small-faults-of-reports.md)
- [`fed status` was well while the app was cut off](status-well-while-app-cut-off.md)
- [A dozing phone stayed healthy after its run had stopped](stopped-dozer-says-healthy.md)
- [A phone hid warnings and joined threads although its tokens said otherwise](tokens-overruled.md)
- [Two faulty replicas made a subscriber late](two-faulty-partners.md)
- [A block that could not be dated held wanted alerts back](undated-block-holds-alerts.md)
- [Unticking "I will carry my codes" posted nothing](unticking-posts-nothing.md)
- [A housemate's enrolment hid one that waited](waiting-housemate-counts-as-well.md)
- [A housemate who joined as the wrong person lost his copy](wrong-person-loses-copy.md)
- [A phone that every replica turned away kept dialling](full-replicas-dialled-often.md)
- [After a slow stop, a phone reported none of the pages that it had missed](record-slow-stop-skips-page-events.md)
- [A relay that was cut off at a change of pace held phones back](lone-relay-at-a-change-of-pace.md)
- [A phone stopped uploading a question that every front had lost twice](question-never-uploaded-again.md)
- [Runs that were killed, and tabs that were closed, never reached old alerts](phone-killed-runs-never-reach-old-alerts.md)
- [No fallback began while the other replicas were dead](phone-no-fallback-beside-dead-replicas.md)
- [Audits that a short run could not finish convicted honest relays](phone-short-runs-convict-honest-relays.md)
- [Turning quiet hours off saved her other choices too](quiet-off-saves-all.md)
- [A tap dialled a wrong number, or opened another page](range-is-dialled.md)
- [A version that was signed and not published cut phones off](record-unpublished-version-cuts-off.md)
- [Five places where the app or the console said too little, or the wrong thing](screens-that-said-too-little.md)
- [Her answer could be taken for weaker terms than she read](answer-names-no-terms.md)
- [Any excuse let two liars stall an audit for 4,800 pages](any-excuse-stalled-an-audit.md)
- [Real long codes in a workbook were refused, even with an apostrophe](apostrophe-in-workbook-ignored.md)
- ["Delete all for Cara" took alerts that were for Eli too](delete-all-takes-housemates.md)
- [A choice of whole reads at the whole pace was forgotten](early-choice-of-whole-reads-forgotten.md)
- [An exported workbook escaped text that needed no escape](export-escapes-plain-underscore.md)
- [A phone said too late that it was cut off when pages had just become faster](faster-pace-delays-cut-off.md)
- [Killed runs that carried under 160 pages reached no old alert](killed-within-the-lookback.md)
- [A member of many organizers took more data than she agreed to](many-organizers-exceed-agreed-data.md)
- [A code that was mended for one vote went in the next](mended-code-goes-in-next-vote.md)
- [A number that was written in pairs took the next two digits](number-takes-next-pair.md)
- [On a thin link a light reader's new alerts waited behind her backlog](phone-backlog-delays-new-alerts.md)
- [On a slow uplink a one-off run got no alert](phone-once-starves-on-thin-uplink.md)
- [After a restore, a desk's old correction was shown again and replaced a later one](raised-copy-shows-again.md)
- [Three slips with two columns of the same groups](shared-columns-keep-old-groups.md)
- [After a pause, an agent offered what had expired or been revoked meanwhile](short-pause-offers-revoked-copy.md)
- [A used or withdrawn link said "Joining…" for ever](spent-link-says-joining.md)
- [A new tenant was left out of the block that he was given](new-tenant-loses-her-block.md)
- [An upload that had stopped held a phone for a minute](stopped-upload-holds-phone.md)

### Phones: clocks

- [A wrong clock silenced a live alert, or called it expired, just before `WRONG CLOCK`](alert-before-clock.md)
- [After a repair a dozing phone kept the time of the void pages](dozer-keeps-false-time.md)
- [Pages from the future prolonged a block, and emptied an inbox](false-time-on-a-phone.md)
- [A phone with a wrong clock flapped between `CUT OFF` and current once its uptime had gained 10 s](fast-clock-drift-flaps.md)
- [`--delete-after` waits until the phone knows the time (narrowed, and now a stated limit)](kept-until-a-page.md)
- [K12: a slow or stopped clock made a phone miss alerts](phone-clocks.md)
- [After K12 and N100: relays that lagged made a right clock wrong, and a slow one cost weeks of pages](phone-false-clock.md)
- [Behind a cache, a phone whose uptime had gained said `CUT OFF` until it rebooted](phone-uptime-ahead.md)
- [Relays' slow disks made a right clock wrong](slow-disks-wrong-clock.md)
- [After a reboot, a phone with a right clock judged alerts by a stale page](stale-page-silences.md)
- [After an unblocking, a phone whose uptime had gained skipped new alerts](unblock-uptime-ahead.md)
- [A phone that had been off erased new alerts as they came](clients-delete-after-erases-unseen.md)
- [A light reader that was paused for hours stayed cut off](core-paused-light-reader-stays-cut-off.md)
- [One relay's wrong clock cut off light readers](fast-relay-cuts-off-light.md)
- [A fast clock and an announced change stopped all reading](phone-fast-clock-never-reads.md)
- [One fast relay of two kept `run --once` from ending](phone-once-hangs-on-fast-relay.md)
- [A block across a reboot goes by a clock that was changed](block-by-a-changed-clock.md)
- [Behind a cache, a fast clock put a block off](fast-clock-puts-block-off.md)

### Phones: storage

- [A bad sector in one copy of an older phone's store read as a full disk](bad-sector-seems-full.md)
- [K12: a crash left an alert in the inbox unannounced](crash-unannounced.md)
- [On a full disk a phone could not delete an alert or leave](full-phone-cannot-erase.md)
- [N97: one unreadable block stopped the phone](phone-bad-block.md)
- [N68: deleted alerts stayed in the phone's database](phone-delete-leaves-text.md)
- [N104, the rest: deleted alerts came back after a month of `WAITING`](phone-deleted-comes-back.md)
- [N98: with `--delete-after`, a phone on a full disk did not start](phone-full-disk-start.md)
- [N109: the phone's locks could not work on Android and Apple systems](phone-locks.md)
- [N99: a run ended when the process was briefly out of files](phone-out-of-files.md)
- [N1, N2: after a crash a phone lost an alert of several columns](pieces-out-of-order.md)
- [New: after a power cut a phone announced its last alerts again](power-cut-repeats-alerts.md)
- [New: a torn write made a phone announce several alerts again](torn-note-repeats-alerts.md)
- [A phone with a slow disk said `current` while an alert was late](phone-slow-disk-says-current.md)

### Serving pages

- [A relay's `date` header stayed in the future after its clock was put right](date-stands-still.md)
- [K27: dozing phones were late, and a client that redials was never greedy](dozing-phones-late.md)
- [K24, what is left: nearly all phones behind five addresses or fewer](few-addresses.md)
- [With every follower down and two replicas frozen, a phone in ten was late](frozen-replicas.md)
- [A subscriber was late while two replicas' disks were full](full-fronts.md)
- [K28: pages were late after all relays restarted](late-after-all-restart.md)
- [A relay that refused pages kept a polling phone from the others](poll-kept-by-a-refusing-relay.md)
- [Many pollers behind few addresses fell behind when a third of the phones returned](pollers-behind-few-addresses.md)
- [K24, on real processes: light readers and polling phones that returned in a crowd were late](pulling-phones-late.md)
- [K24: phones that return in a crowd missed the 10 s](returning-phones-late.md)
- [N18: after a power cut, the newest saved page was not served](served-page-after-power-cut.md)
- [Returning streams were late beside pollers behind two addresses](streams-beside-pollers.md)
- [A wrong clock emptied a relay's drop](agent-wrong-clock-empties-drop.md)
- [A relay that is cut off calls published pages unpublished](core-stale-relay-says-unpublished.md)
- [One address's backlog went ahead of others' new pages](guards-greedy-fetches-starve-whole-readers.md)
- [One address kept new subscribers out at the partners](guards-one-address-fills-partners.md)
- [Erased shares stayed in a relay's memory](guards-shares-stay-in-memory.md)
- [One address's WebSocket pings stalled every subscriber](guards-websocket-pings-stall-front.md)
- [A new layout filled the fronts](new-layout-fills-fronts.md)
- [A planned address was dialled too soon](operator-planned-move-cuts-partners.md)
- [nginx's stock limit turns browsers away](reports-nginx-runs-out.md)
- [One address could push others out of three waiting rooms](one-address-pushes-others-out.md)
- [A full relay refused the partners that it needed](partners-wait-with-phones.md)
- [A recorded handshake held a replica's reserved places](copied-knock.md)
- [Dozing phones were late in a crowd, and after all relays restarted](dozing-in-a-crowd.md)
- [One slow relay slowed every copy in its shards](one-slow-uplink-slows-every-copy.md)
- [After a restart, phones uploaded questions that relays had on disk](crowd-restart-uploads-again.md)
- [A rolling restart drove phones to the last relay](crowd-rolling-restart-herds-phones.md)
- [A relay's link to itself was made only once](own-link-made-once.md)
- [Phones that were opened together choked a link that they shared](crowd-shared-link-chokes.md)
- [A short cut kept a shared link full for minutes](crowd-shared-link-outage-lasts.md)
- [A question that the disk had no time for was never stored](dropped-question-stays-unstored.md)
- [One address's encrypted fetches could hold up everybody's](greedy-runs-starve-wakeups.md)
- [A new layout filled the relays' memory for questions](new-layout-fills-question-memory.md)
- [Four relays of six had no room for all questions](two-dead-relays-fill-question-memory.md)
- [One address's uploads could stop every fetch](uploads-starve-fetches.md)

### Light reads, which subscriptions replaced

- [A blocked organizer delayed a light reader's other alerts](blocked-organizer-delays.md)
- [A fellow recipient can use up a light reader's fetches (closed)](forged-marks.md)
- [N62: a light reader with a closed output hung up after an alert](light-hangs-up.md)
- [N9: a light reader lost a group alert after a burst](light-loses-group-alert.md)
- [N66: slow readers shut out a light reader who was 30 pages behind](light-no-room.md)
- [A light reader stayed on an old directory while its relays were replaced](light-old-directory.md)
- [N64: a stranger took a relay's memory through slow Pass connections](light-pass-memory.md)
- [N65: one reader's fetch closed the link that all light readers share](light-shared-link.md)
- [N110: through a proxy, one dark replica made light readers 26 s late](phone-dark-replica.md)
- [K8: a light reader with a queue said `CUT OFF` on a sound connection](phone-queue-cut-off.md)
- [N101: a restarted light reader said only "Up to date."](phone-warning-not-repeated.md)
- [N61: a slow app stopped a light reader's fetches](reader-held-up.md)

### Replication: leaders, disks and liars

- [On a rota, an agent that reaches only a minority of the replicas sends nothing](agent-reaches-a-minority.md)
- [N89: a follower whose clock was behind stopped the shard once it restarted](clock-behind-after-restart.md)
- [N90: a kill during a compaction made a replica wait at the gate](crash-in-compaction.md)
- [K22: a helper that held its messages cost up to a fifth of the rounds](dawdling-helper.md)
- [K22: a liar could make its peers sync without end](empty-entries.md)
- [N79, K21: slow syncs gave elections without end](endless-elections.md)
- [A one-way cut and one expired round stopped a shard for good](expired-round-refused-for-good.md)
- [Leaders handed over again and again to a replica that could not be elected](handover-loop.md)
- [K15: a lying leader can publish a revoked laptop's earlier rounds late, while two replicas are out of reach (forced)](held-rounds.md)
- [N80, N81: a replica whose disk hung passed for current, and went on taking offers](hung-disk.md)
- [N82: on a rota, an agent that could not reach the leader saved nothing](leader-cut-from-agent.md)
- [N78, N89: a leader that did its shard no good kept the lead](leader-that-cannot-hand-over.md)
- [On a rota, a leader that had lost an agent and a replica kept the lead](leader-without-agent.md)
- [K14, K15, K17, K18, K22: what was then open in replication](open-replication.md)
- [A replica that resumed from a pause called its old head current](paused-says-current.md)
- [K15: two seats can fake a hash in a committee's receipt (gone with the committee)](short-receipt-hashes.md)
- [Six replicas bore a slow disk less well than five](six-with-a-slow-disk.md)
- [With very slow disks, replicas that have every page are not current](slow-disks-not-current.md)
- [A replica that had just caught up called its old head current](stale-head.md)
- [A bare majority publishes nothing while two of its followers cannot reach each other](star-majority.md)
- [K22: one lying leader stops its shards until a repair](stopped-by-a-liar.md)
- [N89: with committees and five relays, two wrong clocks stopped every shard](two-wrong-clocks.md)
- [K15: a log from before committees took pages that none signed](unattested-until-the-first.md)
- [A restarted replica said `current` while it lacked old pages](core-current-with-holes.md)
- [Two clocks that had once been fast stopped a shard before a planned revocation](core-past-fast-clocks-stop-shard.md)
- [A needed replica that rebooted with a slow clock stopped its shard](core-reboot-with-slow-clock-stops-shard.md)
- [A leader that was slow on purpose kept its shard](idling-leader.md)
- [Slower pages that were published late shortened the retention](late-pace-prunes-early.md)
- [Two torn logs of three stopped a shard](torn-logs-stop-shard.md)
- [A shard that had once been repaired used page numbers again](repaired-shard-forgets.md)
- [Relays that are short of processor time stop, and do not only slow down](starved-relays-stop.md)
- [Under deep starvation some alerts waited for its end](starved-shard-stalls.md)
- [Closing a version cut phones off from pages of the future](closed-future-pages-strand-phones.md)
- [A replica that had missed false clocks could not catch up](returning-replica-refuses-future-entries.md)
- [A test's lying leader withheld nothing from its followers](hoarding-leader-hoarded-nothing.md)
- [A shard skipped rounds on links that were nearly full](nearly-full-links-lose-rounds.md)
- [Junk kept a replica from asking for the page that proves a fork](junk-hides-a-fork.md)
- [One slow clock stopped a shard after a power cut](slow-clock-after-power-cut.md)
- [A slightly slow shard stopped for good when a directory came](slow-shard-wedged-by-change.md)

### Replication: replacing and adding relays

- [A follower that was cut from its leader linked a dropped relay again](cut-follower-relinks.md)
- [Among six with two down, replacing a successor that was still copying stopped the shard](dropped-learner.md)
- [Old disks and a replaced relay forked a shard of three](forgotten-swap.md)
- [K17 in growth: one replica becomes three, a newcomer is down, and the first reboots (forced)](grow-restart.md)
- [A relay deleted a copy that was still needed](last-copy-deleted.md)
- [T4: a leader that heard late of a directory lost rounds, with two replicas down](late-directory.md)
- [Among six with two down, replacing a live relay could stop the shard](late-newcomer.md)
- [Late successors never link if no replica that stays is up](late-successors.md)
- [A follower that was becoming a replica called a stale head current](learner-stale-current.md)
- [A stuck leader did not hand over to one that it had passed over](passed-over-successor.md)
- [One pause in a swap of voters stopped a shard for good](pause-in-a-swap.md)
- [One follower's pause linked a replaced relay again](pause-relinks-replaced.md)
- [N87: one reboot during a replacement stopped the shard](reboot-during-replacement.md)
- [N88: replacing a relay stopped pages for up to 36 s](replacement-stalls-pages.md)
- [No alert was saved while a lone replica's successor copied the archive](unlisted-leader-publishes-filler.md)
- [Agents refused every invite once all replicas had been replaced](all-replaced-silences-agents.md)
- [A copy took a third of a slow relay's uplink](core-catch-up-fills-slow-uplink.md)
- [A death just before a plan stopped the shard](death-just-before-a-plan.md)
- [Light readers wait for a new replica that has not started](light-readers-await-newcomer.md)
- [A replacement stopped a shard that had a majority of its old replicas](plan-stops-shard.md)
- [Relays that were replaced while down went on with the old log](replaced-relays-return.md)
- [A restored relay never rejoined if the others had moved or been replaced](restored-relay-knows-nobody.md)
- [Two new relays published their folder](two-newcomers-publish.md)
- [One death stopped a shard whose newcomer was late](death-while-newcomer-is-late.md)
- [Relays that were moved waited for a newcomer that had been withdrawn](withdrawn-newcomer-stops-move.md)
- [`fed status` called a working shard stopped](status-stopped-with-late-newcomer.md)

### Repairs and forks

- [Alerts that were sent around a repair of clocks waited for the false time](alerts-wait-for-void-time.md)
- [Clocks that were ahead together erase keys that a repair needs again (fixed)](clocks-ahead-erase-keys.md)
- [K18: clocks that were ahead together stopped a shard until that time came](clocks-ahead-together.md)
- [Untraced until now: a committed round that was missing after a repair](deceived-follower.md)
- [`fed repair` missed a fork that only a follower had seen](follower-drops-fork.md)
- [Three faults in the hold for keys that were erased too soon](hold-for-erased-keys.md)
- [Someone who was removed before a repair counted as saved (closed)](removed-before-repair.md)
- [A repair did not resend a phone's notice (fixed for a week)](repair-drops-notices.md)
- [A repair shows an alert twice to someone who enrolled again](repair-repeats-for-reenrolled.md)
- [A repair never resent an alert that had any correction](repair-skips-corrected.md)
- [N91: after a longer retention and a repair, an empty disk never recovered](repair-strands-replica.md)
- [N3, N4: `fed repair` voided a whole log, and said that it voided nothing](repair-takes-silence-for-nothing.md)
- [N5: `fed repair` voided what was saved while its question waited](stale-question.md)
- [A wait that was given while all clocks were ahead ends late (fixed)](wait-from-void-time.md)

### Administration and running a relay

- [N6, N60: the administrator's clock closed true pages, or put a revocation off for hours](administrators-clock.md)
- [N93: a change before the launch left a federation that never started](change-before-launch.md)
- [K19: a plan takes effect whoever has died since (fixed)](plan-after-deaths.md)
- [N94: a relay that restarted while a move was planned listened on the future ports](planned-move.md)
- [N92: `fed rebalance` waited for a far plan, an undone step or a passed-over replica](rebalance-waits.md)
- [A relay blamed the wrong disk, or a sound one](relay-folder.md)
- [N109, a small one: a relay with a full disk ignored new directories](relay-full-disk-directory.md)
- [Four small faults of a relay and its status](relay-small-faults.md)
- [Retiring relays could change to a rota without the reminder about lanes](retire-omits-lanes.md)
- [N95: an organizer who held a version that was set aside could never send](set-aside-version.md)
- [N69: the service undid a later proxy](unit-forgets-proxy.md)
- [N20: `fed withdraw` said that a change of keys would not happen, and it had](withdraw-key-change.md)
- [Statuses counted a detour as a link](detour-counts-as-link.md)
- [An organizer who was added again lost her members](operator-added-again-strands-members.md)
- [A relay says that its disk has room, and it will fill](operator-disk-says-room.md)
- [Two small steps stopped every phone](operator-interval-in-two-steps.md)
- [Retiring a relay stopped all light readers, unsaid](operator-retiring-stops-all-phones.md)
- [A recovery let a revoked laptop back in](recover-forgets-revocation.md)
- [An expired certificate shuts browsers out, and no status says so](reports-renewal-unread.md)
- [`fed set` signed web addresses that no browser can use](unusable-web-addresses.md)
- ["3 of 2 other relays answer"](user-three-of-two-relays.md)
- [The guide let a replaced relay be switched off too soon](guide-frees-replaced-relay-early.md)
- [`fed publish` gave up on relays whose disks were only slow](publish-gives-up-on-slow-disks.md)
- [Withdrawing a change also dropped a later plan for the same thing](withdrawal-drops-other-plan.md)
- [A repair after false clocks shuts out a device that nobody revoked](repair-shuts-out-new-device.md)
- [Shards shrank a week after a new relay had made that needless](needless-shrink-stays-planned.md)
- [With the key offline, former relays' keys stayed good](offline-key-closes-nothing.md)
- [A rebalance ended too soon, or never](rebalance-done-before-closing.md)
- [A stopped shard's replicas said that they were healthy](stopped-shard-is-healthy.md)
- [A relay that had no connections left said that it was healthy](tops-full-relay-is-healthy.md)
- [A newcomer's disk of any size passed its preflight](tops-newcomer-disk-says-room.md)
- [A self-signed certificate passed the relay's status](untrusted-certificate-is-healthy.md)
- [`fed status` listed live relays as missing](live-relays-called-missing.md)
- [Three small faults in operators' files](operators-files.md)
- [Three ordinary set-ups stopped or slowed wake-ups](host-meets-real-networks.md)
- [A health check blamed the relays, and lost scrapes kept every rule from firing](monitors-mislead.md)
- [A repair without a dead relay left one of its shards stopped](repair-passes-over-a-shard.md)

### Upgrades

- [A copy of the folder from before the upgrade escaped the witness](copy-from-before-the-witness.md)
- [A flipped bit in an older store's format number converted it wrongly, in place](flipped-format.md)
- [A successor who reviewed under 0.4.0 sent what the old device had cancelled](handover-across-upgrade.md)
- [On a rota that 0.4.0 founded, a new organizer took most of the turns](newcomer-takes-old-lanes.md)
- [K5: an older store's opt-out was tried in four spellings](old-opt-out-spellings.md)
- [A phone left on 0.5.0 said that every relay served an altered page](old-phone-accuses-relays.md)
- [A look with the new program damaged a phone that 0.4.0 was running](phone-migrated-under-a-run.md)
- [One flipped bit in an old store lost a person at the upgrade](row-marked-as-text.md)
- [An upgraded phone with short runs never ended its search](search-never-ends.md)
- [`fed rebalance --yes` signed a version that no relay could read](sixth-replica-before-the-upgrade.md)
- [`fed status` said that agents of 0.4.0 could send nothing, while their alerts arrived](status-old-agent.md)
- [After a handover on one computer, the upgrade stopped the agent that started second](successor-shares-witness.md)
- [The upgrade erased a `Group` value, and showed a member the organizer's own groups](upgrade-changes-group.md)
- [The upgrade erased a real column, and scheduled alerts went to the wrong people](upgrade-erases-column.md)
- [`fed upgrade` misjudged lanes](upgrade-misjudges-lanes.md)
- [The upgrade refused a damaged store that 0.4.0 rebuilds](upgrade-of-a-damaged-store.md)
- [The upgrade could leave an automatic backup that was never renewed](upgrade-orphans-backup.md)
- [After the upgrade, only a phone that held half an alert read the day again](upgrade-reads-again.md)
- [The upgrade gave flat 1A the text for 01A](upgrade-swaps-texts.md)
- [An upgrade brought back a deleted alert](upgrade-brings-back-deleted.md)
- [An upgraded phone said that it had missed pages which it had read](upgrade-says-missed.md)

### Tests and checks

- [On six cores, `lantern check` starved its own clusters and called promises broken](check-starves-itself.md)
- [`lantern check` fails promise 5 when a backlog meets a budget's floor](check-stops-waiting.md)
- [`collusion` told an alert from silence by the relays' counters](counters-read-late.md)
- [`lantern check --minutes 60 collusion` watched for 30 minutes](half-an-hour-of-twins.md)
- [`control-leaky` could never be caught under promise 6](leaky-control-always-missed.md)
- [T2 and T3: the city's tests had an easy crowd, and limits were raised after they failed](lenient-city.md)
- [T1 and T5: the judge excused more than the requirements do](lenient-judge.md)
- [T6: tests that had lost some of their strength](lenient-tests.md)
- [T4: the replica's simulation had been loosened](loosened-replica-tests.md)
- [Two of the phone's tests were weakened when shards got six replicas](phone-tests-of-six.md)
- [A record that was published twice in simulation (the test was wrong)](published-twice.md)
- [A test of replays by hand saved 0 of 300 (the test was wrong)](replay-test-starts-early.md)
- [Replays had offers of 10 bytes, and passed](offers-of-ten-bytes.md)
- [A replay called a desk's own alert missing](replay-misses-silent-original.md)
