# After a restore, a correction missed someone who was entered before the review

**Found by** a model testing the handover's fixes. It is in 0.4.0 too.

**How it showed.** Bo joined a group after the backup, and got its scheduled alert. She restored, entered her latest list, and cancelled the overdue alert in the review. Her correction left him out.

**Cause.** Who may have an overdue alert was looked up only when the agent started.

**Fix.** The review looks it up again before it ends any alert.

**Test.** `whoever_is_entered_in_an_overdue_alerts_group_before_the_review_may_have_it`, which failed before the fix.
