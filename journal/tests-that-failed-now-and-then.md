# Tests that failed now and then

CI refused release 0.8.0 three times, each time for one or two tests that nearly always passed on the developers' machine.
There the tests' folders were in memory. A library that delays each `fsync`, by 10 to 50 ms on average, showed what had been hidden.

## The repair of a fork: a fault of the product

`after_a_fork_the_liar_is_named_…` found the liar still in its place. With slow syncs it failed 11 times in 38, in two ways.

The first guess was a relay that had not answered in time. The logs showed otherwise. Within about 2 s of meeting the longer branch, the two replicas
of the shorter one dropped their logs' ends and **went on from the leader's**. The page that bears out a leader's log was checked for its certificate, but not for following the replica's own last page.

| When `fed repair` came | Outcome |
| --- | --- |
| Before that, as on a fast disk | The test passed |
| While the two were recovering | The liar was named. Its place waited for a rebalance, by design |
| After that | Their archives held one branch and then the other. The search compares the newest pages, so it found no fork and named nobody. Only an agent's receipt told of lost pages |

| Option | Outcome |
| --- | --- |
| Keep the branches apart in the test | It hides the fault |
| Let the repair compare the page that an agent's receipt names | It needs an agent that is running, and between the splice and the receipt nothing shows |
| Take no tail or snapshot until the page after our last has been seen to follow it | Every catch-up would wait for one more page, which may be missing |
| **Ask for that page along with the proof, and refuse once two certified pages do not chain** | Chosen. No run without a certified fork waits for anything. It costs one more page for each catch-up by a snapshot |

In a simulation of the same fork, the pair keeps its branch in all 16 runs, and in 2 without the check. The fork tests on real processes then passed all 90 runs, most of them with slow syncs. With two runs on each core, the old program had missed the fork in 40 of 48.
The check is not complete: a leader that [withholds the page](bugs/withheld-page-hides-a-fork.md), or has pruned it, can still get its log taken. [Junk under its number](bugs/junk-hides-a-fork.md) had the same effect in 0.8.0. A restart forgets the proof until it is shown again.

A replica may still drop an entry that was never locked before it has seen the proof. So the test requires that the outsider gets the place, unless the logs show that two honest replicas were recovering from such a step during the repair.
A rebalance must then give it the place. The test now also requires that the liar retires. Its first version excused any such step, however long before, which a model that checked it found too loose.
That branch of the test was tried on the old program, where the rebalance gave the outsider a place, as the last replica, in all 8 runs that took it.

In one of about 180 runs on the old program, a replica of the shorter branch stopped answering just after the repair. Its log was not kept, so the cause is unknown. A federation test that fails now prints the end of each log.

## The rolled-back store: a fault of the test

`a_token_outlasts_restarts_…` waited in vain for a review. Its snapshot put back `agent.db` and left SQLite's journal alone. If the kill had come in the middle of a commit, the next start
played that journal, and so wrote pages of the *later* state into the old file. No disk's snapshot does that.

With the kill timed to fall in a commit, the test failed 21 times in 28. In those runs the agent noticed the mixture as a lost write, and refused the revoked token.
CI's very symptom, no review at all, was not reproduced. It follows if the journal has every page that differs, since the store is then simply the later one.
The snapshot now includes the journal, for this test and the three others that use it.

## A backup that did not count: a fault of the product

With two tests on each core, `the_owners_backups_go_on_while_deputies_are_removed` failed once. A deputy's removal changed the token while the note that a backup was saved waited for the worker.
The client repeats no change that was cut short, so the backup was whole but was not counted. That note can be given twice, and the client now repeats it. The test is unchanged.

## A repair of two shards: a fault of the product

`one_of_two_is_replaced_alive_and_the_other_dead` failed once in a whole run of CI, with one shard repaired of two. It ran the repair as soon as the status advised it for either shard, 3 s after a relay's death.
A shard counts as stranded only once its last replica no longer keeps up, which each finds in its own time. The test was made to wait for that advice on both.
That was a wrong verdict, since an administrator has no such wait. [The repair has been fixed](bugs/repair-passes-over-a-shard.md), and the wait is gone.

## Races that were found by reading

None of these was seen to fail. No limit was changed.

| Test | What it assumed | Now |
| --- | --- | --- |
| All of `org::drop` | Relays that have just been started take a phone's only post | It waits until every drop answers |
| `a_sender_cancels_its_own_alert_…` | A healthy agent has heard the relays' stamps, before they are all killed | It waits until the token is taken |
| `every_status_fails_while_a_relay_lacks_its_certificate_…` | A freed port stays free, a relay's admin port opens with its status socket, and the first failing status is the one about browsers | The port is reserved, and it waits for one status that has the code and all the words |
| `a_volunteer_checks_watches_…` | A freed port stays free | It is reserved |
| `an_encrypted_reader_joins_others_…` | Questions are on disk at once, though a thread of low priority writes them | It waits for them |
| `two_people_share_a_phone_…` | The phone is current at the moment when its blocks are listed | It waits for a status that succeeds |
| `a_scripts_alert_goes_through_a_desk_…` | Bad requests leave even a desk's passing trouble unchanged | It compares all but the trouble |
