# N69: the service undid a later proxy

**Found by** a model reading systemd's manual.

**How it showed.** After `org install --proxy none` and a later `org run --proxy ADDRESS`, the service's next start dialled every relay directly.

**Cause.** `install` put the option in the unit, where it applied at every start, with the proxy's password in plain text.

**Fix.** `install` writes the route to the store. A locked start ignores `LANTERN_PROXY=none`, which units of earlier releases still say.

**Cost.** `install --proxy` asks for the passphrase.

**Test.** `the_service_keeps_a_proxy_that_was_set_after_it_was_installed`.
