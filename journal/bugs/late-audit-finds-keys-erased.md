# Open: a late audit finds the keys of withheld alerts erased

**Found by** the model that designed [the audits](../auditing-encrypted-reads.md).

**How it shows.** Her two relays spoil every page, from before a midnight on. An audit catches them six hours later, and she reads their pages again. She gets the alerts from after midnight, but never those from before it.

**Cause.** A day's keys are erased 5,000 pages after its end, so that a stolen phone opens few old alerts. A pair that always lies escapes the audits for that long once in 150 times.

**Untried cure.** Either cure of [`two-liars-withhold-an-alert`](two-liars-withhold-an-alert.md) would narrow this, and a third voucher would end it for two liars. Keeping the keys longer makes it rarer, and gives a thief more.

**Test.** `an_alert_from_before_midnight_comes_though_her_pair_is_caught_only_six_hours_later`, which is expected to fail.
