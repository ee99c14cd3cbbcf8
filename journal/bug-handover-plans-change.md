# A successor acted on a takeover that had not come, or whose time then changed (two parts open)

**Found by** a model testing the handover's fixes.

| How it showed | Cause | State | Test |
| --- | --- | --- | --- |
| A correction that she wrote before the takeover missed someone who had joined the group, or sent next week's text now | It starts at once, and who may have the original is settled only at the takeover | It is refused until then, as in 0.4.0 | `an_inherited_alert_is_corrected_only_once_*` |
| The plan was withdrawn while she was off, and a waiting alert then had nobody in `may_have` | Her first start believed the stale plan, and cleared the doubts | An alert that comes to wait for her gets them again | `an_alert_that_waits_for_her_has_its_doubts_*` |
| A renewed alert waits for the time of a plan that was brought forward | Renewing stores that plan's time as the alert's | Open, `renewed-keeps-old-plan` | Expected to fail |
| A correction in a kept alert's place goes unasked after the takeover is put off past it | It has a new number, and so passes for this device's own | Open, `put-off-after-correction` | Expected to fail |

Both fixes' tests failed before them. The second does not help an alert that she had cancelled before the stale start. No fix has been tried for the open two.
All four have one root: the successor works out from times what the old device did. What is left to try is to mark each inherited series, and keep the mark until she decides or a receipt shows the takeover.
