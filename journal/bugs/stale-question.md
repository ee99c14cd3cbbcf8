# N5: `fed repair` voided what was saved while its question waited

**Found by** a model testing the operator's tools.

**How it showed.** The shard came back while she thought. Her yes signed the old finding, and an alert that had been saved meanwhile was on no relay.

**Cause.** Every command judged once, asked, and signed. `--in` counted from before the question too.

**Fix.** `Session::agree` and `sync::agree` look at the relays again after any answer that took a second, make the change again, and ask about doubts that are new. A repair is
examined again, and published with no survey in between. If no relay takes it, it is set aside. `publish` examines a repair that it finds in the folder, and refuses one that no longer fits.

**Cost.** Up to 4 s more after a question, if a relay is silent.

**Test.** The seeded life lingers over questions while the relays find each other, and publishes repairs late. Without the second look 30 of 60 lives break, and without `publish`'s check 7.
