# A recorded handshake held a replica's reserved places

**Found by** a model testing the fixes at the light pace.

**How it showed.** Idle connections repeated the first TLS message that one replica had sent to a full relay. That replica could then not link again after a restart.

**Cause.** Its knock was the same in every dial, and the first four callers to show it kept its four places.

**Fix.** A knock carries a signed date. Each partner has one place, and a later knock takes it from an earlier one. A free place goes to any date, so a clock that is set back shuts nobody out.

A knock from a clock that was ahead needed [a second fix](future-knock-holds-place.md).

**Test.** `a_recorded_knock_neither_keeps_a_partners_place_nor_takes_it`.
