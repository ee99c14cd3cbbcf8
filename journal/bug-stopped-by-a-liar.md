# K22: one lying leader stops its shards until a repair (mended in part)

**Found by** a model that reviewed the lying leader.

**Cause.** Followers take their leader's word that a round is committed, and a commit was for ever. Told different pages, none could gather a majority.

**Fix, among six.** A replica that has not signed drops its page once three others have another, and recovers as from an old disk (`node/retreat.rs`). A certified page has three honest signers, who never drop it, and
the other three cannot confirm a rival. The page of a majority of the honest five is dropped by none of them unless the liar adds its word, and then any page will do.

**Cost.** A replica that has dropped its page logs the leader that sent it, and no longer lists dissenters in its status.

**Still open.** A replica that restarted cannot tell whether it signed, and one whose page names other replicas may not drop it. The liar can also split the logs in entries that are no page, or keep peers recovering with false
reports. With five replicas or fewer, each of two rival pages may have been certified, so neither pair can give way without the administrator.

**Tests.** `followers_that_were_told_different_pages_go_on_by_themselves`, and the search for forks among six. The open part is `followers_that_were_each_told_another_page_go_on_by_themselves`, with five.
