# After a handover, a correction missed those who had joined the audience since the review

**Found by** a model testing the clients.

**How it showed.** Bo joined a group after the successor's review, and both organizers entered that. The old device sent him a scheduled alert. The successor's correction left him out.

**Cause.** Who may have an inherited alert was fixed at the review, and the old device looks its audience up when it falls due.

**Fix.** The review notes which alerts were open. At the takeover, each of those that was due by then gets today's audience as well, whether she kept, cancelled or corrected it.
Looking the audience up at the correction was set aside: someone who joined weeks later would get a correction of an alert that was never for her.

**Cost and limit.** Someone who joined between its time and the takeover gets a correction without the original. Nothing passes between the devices, so the successor cannot know of someone who was in the audience only on the old one, or who joined and left again before the takeover.

**Test.** `a_successor_corrects_those_who_joined_the_audience_under_the_old_device`, which failed before the fix.
