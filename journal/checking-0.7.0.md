# Checking 0.7.0

**The last check did not pass.** [Known issues](../docs/known-issues.md) lists the open bugs, and [their files](bugs/README.md) say what was tried.

`lantern check` ran before the last fixes, on nine cores of a busy machine.

| Promise | With a budget | At the light pace |
| --- | --- | --- |
| 1 to 4 | Held | Held |
| 5 | Broken: 465 pending in one cluster, perhaps [at the floor](bugs/stall-at-the-floor.md) | [Broken](bugs/shown-lists-saved-late.md) |
| 6 | No leak seen, but [a control was broken](bugs/leaky-control-always-missed.md) | The same, and [another did not finish](bugs/lying-fronts-hold-back-alert.md) |

| Check | Result |
| --- | --- |
| A model's record under faults, before the last fixes | Seven mixed runs broke no rule, with 14,516 notifications and 216 faults. A move of all relays stopped the shard |
| The same after them, at a load average of up to 630 | Both paces failed, for lateness, gaps in cursors and phones that were not current. Not traced |
| The scripts of earlier bugs, under that load | 85 of 108 passed, 5 showed a bug, and 18 gave no verdict. Not traced |
| Upgrades of a running 0.6.0 | Six runs showed all 798 notifications once each |
| Ten minutes on each of 27 fuzz targets, before the last fixes | No crash, in 1,720 to 147 million inputs each |
| Installing from a git URL, and the demo at both paces | Worked |

## What the fixes cost

These are p99 waits in seconds, in three alternating runs by [the earlier method](cost-of-the-first-fixes.md).

| Row | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| Lists, whole pace | 76.8, 76.5, 76.3 | 77.0, 76.5, 76.5 |
| A lone alert among them | 49.8, 40.0, 49.8 | 49.8, 49.8, 49.8 |
| One sender, whole pace | 106.3, 106.3, 106.3 | 109.8, 109.3, 110.8 |
| Lists, light pace | 8.6, 8.6, 8.6 | 8.6, 8.6, 8.6 |

So we were wrong to blame the lone alert's 50 s on the fixes.
