# An undecided phone shared among two relays

**Found by** a model testing the phone.

**How it showed.** Her shard shrank from six replicas to two while her phone was off. It said `UNDECIDED`, and gave those two her whole question to read the backlog.

**Cause.** The phone judged the replicas of the version that a page names. Shares go to the replicas in force.

**Fix.** The replicas that get the shares are judged, where a sharing is planned and again where each share is sealed. The question names them too.

**Tests.** `no_backlog_is_read_among_fewer_replicas_than_she_agreed_to` and `she_is_not_asked_about_a_small_shard_that_has_grown_again`.

**Cost.** Alerts from before the shard shrank now wait for her answer too.
