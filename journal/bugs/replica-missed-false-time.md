# Open in part: a replica that missed clocks that were ahead cannot help its shard go back

**Found by** the work on [going back](../going-back.md), and a model reviewing the replicas.

**How it showed.** One replica was down while the others' clocks were ahead. They were mended, and the shard needed that replica before it had made another page. It waited until another returned, or the false time came.
So it did with all of them up, if a power cut had left a round of the false time on half of the disks. Nothing was lost.

**Cause.** A follower took an entry from the future only once a later certified page showed that the shard had come back. That page needed this follower.

**Fix.** It fetches the leader's newest page. If that is certified and of a false time, it takes entries or a snapshot up to that page, and the four that may have been under way, within about 4 s after it.
That proof is not renewed while the process runs, or each page of a liar's would bear out the next.

**Cost.** After clocks are mended, a lying leader can add four pages of the false time, and four more whenever its followers have restarted.

**Still open:** a false round with no certified page of the false time just before it, as when the power fails in the first round after the clocks jump. The follower then hears the same as from a liar, so the round's holder would have to drop it. That is untried.
By reading, a second such error before the first one's time has come also waits, until the follower restarts.

**Tests.** `it_does_although_the_shard_has_yet_to_go_back` and `a_shard_goes_back_although_a_power_cut_left_a_false_round_on_few_disks` failed first. `a_liar_adds_only_four_pages_to_those_of_clocks_that_were_ahead` holds the limit.
`a_shard_goes_on_although_that_round_was_the_first_of_the_false_time` is expected to fail.
