# Returning streams were late beside pollers behind two addresses

**Found by** the city, while [pollers' lead-ins](pollers-behind-few-addresses.md) were being mended. Half of the phones poll, half share two addresses, and a third return. On three seeds 28, 0 and 82 pages of streams were late.

**Cause.** The first of [few-addresses](few-addresses.md): some whole backlogs of each shared address were hurried during a crowd's return.

**Fix.** The first two rules there. On seed 1, with moves alone 138 were late, and with those none.

**Wrong guesses.** We had blamed the time that pollers' and feeds' lead-ins share, and planned one queue of deadlines for both. Queueing a network as all its streams moved the lateness to 21 pollers' pages. Counting its pollers too was not needed.

**Test.** `nobody_is_late_when_half_the_phones_share_two_addresses_and_a_third_return`.
