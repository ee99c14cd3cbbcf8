# Open: in a small federation, most replicas see a new phone's address

**Found by** the model that [ran earlier bugs' scripts on release 0.8.0](../checking-0.8.0-scripts.md).

**How it shows.** Where a whole page is smaller than an encrypted answer, the default phone reads whole pages. In its first run it then dials four replicas of six, where a subscriber shows her address to one.

**Cause.** A new phone needs a majority's word for the time. A subscriber gets their signed times through her front, and a whole reader asks each of them.

**A cure that is built, and not in the product.** With `experiments/time-through-a-front/phone.patch`, a phone that does not trust its clock begins as a subscriber, gets the signed times through her front, hangs up and reads whole pages. In simulation one relay then sees her address. The first version also uploaded a needless question, since sharing waits only a second for the time.

It changes how every phone of a small federation starts, and the app at every opening, and it has not been run on real processes or in a browser. On a network that refuses WebSockets each opening would first wait for that to fail.

**Test.** `only_one_relay_sees_her_address_where_pages_are_so_small_that_she_reads_them_whole`, which is expected to fail.
