# T6: tests that had lost some of their strength

**Found** by a model reading the history of the tests.

| Test | What it had lost | Now |
| --- | --- | --- |
| The check of a leader that gives no receipts | It passed with no try at all | Restored: it needs two tries in the ten rounds |
| The light reader's false vouchers | Its faults | Restored beside its replacement, and passes |
| Records that were published before their head was salted afresh | Its exact count | Restored for each member. Both copies of the head are published now, so those in it find two |
| The twins' huge alert | It was never compared with audience keys | `privacy-keys` waits until all 50,000 have theirs, and fails if no alert used one |
| The control in `strain.rs` | It switched three things off at once | A second control switches off only the votes to skip, and must miss the test's limit |

A second model compared the first three with the commits that had weakened them, and found each as strict as before.

Each of the three defences under strain, switched off alone at 40 frames a second. The test asks for 22% and at most 16 new leaders.

| Off | Rounds with a page | New leaders |
| --- | --- | --- |
| Nothing | 28% | 10 |
| The votes to skip | 11% | 22 |
| A crawling round's extra time | 21% | 8 |
| The leader's wait for it | 24% | 11 |
| All three | 0% | 30 |

## Tests that the new defaults had left behind

The tests of `fed status`, short uplinks, idle strangers and a spreading directory had been pinned to a committee when the rota became the default. Each now runs on both. The keyed twins count a receipt for a cohort's record, where they counted a doubt.
With six replicas one rewound disk cannot lose a page, so `old-image` also runs with five.

The rota's twin for short uplinks was first given 3.2 Mbit/s by a guess, and once skipped 66 rounds of 131 against a limit of half. The mesh takes 1.7 Mbit/s there with a committee and 0.6 on a rota, so the shortage that matches
the committee's 4.8 is 3.7. With that, eight runs skipped 29 to 44 rounds, and the committee 39 and 40. At 3.4 three runs skipped 41, 47 and 62. The committee's case and both limits are as they were.
