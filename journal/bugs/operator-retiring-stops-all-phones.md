# Retiring a relay stopped all light readers, unsaid

**Found by** a model testing the administrator's commands.

**How it showed.** One relay of six was retired, as the guide says. Ten seconds after the rebalance every light reader was `UNDECIDED`. The administrator had been told only that fewer relays could collude.

**Cause.** `fed` did not count fewer colluders among the changes that members must answer. Nor did a step with a long `--in` reach phones ahead of time.

**Fix.** The question says that phones will get no alerts, and how to give notice. Every change that asks members says so after signing, even with `--yes`. A planned step that asks them is announced like a change of pace. Each shard is judged, and not only the weakest.

**Tests.** `a_smaller_shard_is_said_to_stop_phones_and_can_be_given_notice`.

**Not done.** A week's notice is not the default. The relays may be dead, and a shard would then be one failure nearer to stopping for that week.
