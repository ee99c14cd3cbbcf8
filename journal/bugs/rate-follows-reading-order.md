# The rate went to the alerts that were read first

**Found** by two models, which tested the agent and checked recorded loads. After an outage or a restore, the newest alerts went and earlier ones waited. A held alert could go unapproved, and an alert could be held although no hour had passed the rate.

**Cause.** A backlog is read newest first. Each alert was counted as it came, against those within an hour on either side.

**Fix.** [Alerts are judged once the backlog is read](../judging-a-desks-alerts.md), in the order of publication.

**Cost.** A warning from just before the agent came back waits up to 5 s for the backlog. Live warnings that go ahead of a long one can double the rate for that hour.

**Test.** `the_rate_and_the_last_word_go_by_the_order_of_publication` and `live_warnings_wait_only_a_moment_for_a_backlog_and_take_nothing_from_it`.
