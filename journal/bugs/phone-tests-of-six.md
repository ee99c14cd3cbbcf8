# Two of the phone's tests were weakened when shards got six replicas

**Found by** a model reviewing the changes to tests.

**A link that clears.** `a_phone_that_is_far_behind_reads_the_newest_pages_as_soon_as_its_link_clears` allowed 5 s with five replicas and 10 s with six, and blamed a dial. That guess was wrong.
The simulated link carried about 500 bytes a second, and a segment that was on its way when it "cleared" kept its old time of arrival. So the phone got nothing for 2.1 s more with five, and 2.6 s with six.
With five, other seeds took 4.7 to 5.4 s, so that case had passed by luck. With six, what was left of the 5 s was less than 1,170 pages take at one request a round trip.

The link now clears for what is on its way too. The test allows 4 s with five and with six, and tries ten phases of the phone's dials in place of one. They take 2.6 to 3.5 s. The phone is unchanged.

**A shard that shrinks.** That test was pinned to five, since six cannot become three in one version. It now also goes from six by way of five, and passes.
