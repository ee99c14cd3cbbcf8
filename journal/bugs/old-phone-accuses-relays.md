# A phone left on 0.5.0 said that every relay served an altered page

**Cause.** A page with places adds 64 to its count of signers. Release 0.5.0 tells a certificate's two forms apart by length, and 67 aggregated signatures are as long as 35 whole ones. So with three signers, which is four or five replicas, it found the page malformed before it asked for the directory and got 426.

**Fix.** A phone names its format when it asks for a feed, and one of 0.5.0 gets 426 there. Another flag would have changed the page's format, and done nothing for polls.
With the real 0.5.0 and five replicas (`RELAYS=5 crates/cli/tests/stores/upgrade`), a new run now says only `CUT OFF` and 426.

**Limit.** A feed that is open at the change still gives one warning. A phone that polls says it at every try, because a page is one cacheable answer for all readers. Neither says that it is up to date.

**Since 0.8.0** only a phone that names its format gets 426. Phones of earlier releases are upgraded with the relays.
