# Many pollers behind few addresses fall behind when a third of the phones return (open)

**Found by** a model testing the 10 s on real processes: 8 relays at three quarters of their uplinks, and 2,400 phones of which half poll. Release 0.4.0 had none late in one run of each load.

| Behind two addresses | New alerts that were late | Before [lead-ins for pollers](bug-pulling-phones-late.md) |
| --- | --- | --- |
| All phones | 57, 40 and 122 of about 1,300 pollers' | None, on the same seeds |
| Half of the phones | 281 and 370 of about 2,630, streams too | 500 |

Some phones had not caught up two minutes later. With a tenth polling, or eight addresses, none was late.

**Cause, not traced.** By reading, a poller that is one page behind asks for a lead-in. For a network that pulls much the link then idles for half of those bytes, so more pollers fall behind. That does not explain the second row.

**Fix.** None has been tried.

**Test.** `many_pollers_behind_four_addresses_*` in the city is expected to fail: 170 pages are late, and none when the same phones stream. It has all phones behind shared addresses, and so does not show the second row.
