# Open: in a small federation, most replicas see a new phone's address

**Found by** the model that [ran earlier bugs' scripts on release 0.8.0](../checking-0.8.0-scripts.md).

**How it shows.** Where a whole page is smaller than an encrypted answer, the default phone reads whole pages. In its first run it then dials four replicas of six, where a subscriber shows her address to one.

**Cause.** A new phone needs a majority's word for the time. A subscriber gets their signed times through her front, and a whole reader asks each of them.

**Untried cure.** At the light pace, let a whole reader get the signed times through one relay too.

**Test.** `only_one_relay_sees_her_address_where_pages_are_so_small_that_she_reads_them_whole`, which is expected to fail.
