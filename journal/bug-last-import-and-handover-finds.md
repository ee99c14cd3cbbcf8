# Gaps in the fixes to imports, corrections and handovers (open)

**Found by** a model testing those fixes. No fix has been tried. All but the last are worse than in 0.4.0.

| Bug | Cause | What might mend it | Test |
| --- | --- | --- | --- |
| A change for one person becomes a correction of a colleague's replacement for everyone, and only the form's count says so | The draft is moved on before its audience is compared | Make it a new alert if the replacement is for more | None |
| `put-off-then-cancelled` | Doubts that a stale plan cleared come back only when the alert falls due on a listed device | Doubt all inherited alerts again when a version voids the takeover | Expected to fail |
| A correction that is retried at the instant of the takeover goes before the doubts are settled | The refusal goes by the clock | Refuse while the alert is still noted as inherited | None |
