# Phones do not ask dropped relays for the directory that drops them (open)

**Found by** a model testing replacements. All three relays were replaced at once, and four of four phones with whole reads stayed `CUT OFF`. It showed in seven runs of seven, two of them on 0.4.0. A light reader went on. `member update` mends it.

**Cause, by reading.** The dropped relays are up and have the version, but none of their pages names it. Such a phone asks for a directory only when a relay is behind it, contradicts it, or answers 400 or 404.

**Fix.** None has been tried, and there is no test yet. It could also ask, at its usual slow rate, while pages are overdue.
