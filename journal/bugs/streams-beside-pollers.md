# Returning streams are late beside pollers behind two addresses (open)

**Found by** the city, while [pollers' lead-ins](pollers-behind-few-addresses.md) were being mended. Half of the phones poll, half share two addresses, and a third return. On three seeds 28, 0 and 82 pages of streams are late, and no poller's.

**Cause, not traced.** By reading, pollers' and feeds' lead-ins draw on the same 1.5 s that the link lends. Streams are late in just those variants that serve the pollers in time.

**Tried.** Pollers' lead-ins level with feeds' made 49 and 19 late even behind four addresses. Passing no new pages left 14 to 33 pollers' pages late, and passing 1 s of them made 199 streams' late on one seed. The other file has the rest.

**Test.** `nobody_is_late_when_half_the_phones_share_two_addresses_*` in the city is expected to fail.
