# K23: a local guesser kept the organizer out of the console

**Found by** the model that wrote the console, which recorded it as a cost.

**How it showed.** After five wrong passphrases from anyone on the machine, her right one got 429.

**Cause.** There was one count of tries, since every caller is 127.0.0.1.

**Fix.** The kernel says which account holds a connection's other end (`/proc/net/tcp`). The agent's own account has one count, and all others
share a second. A count for each account would multiply the guesses of whoever has many.

A program of her own account can still use up her tries, but it can also read the token or end the agent. Colleagues who come through another
account's tunnel share the guesser's count, and so does everyone on a system with no such table.

**Cost.** A guesser in each class gets twice the tries in all.

**Test.** `guesses_lock_out_only_the_account_that_made_them`, which needs root for the second account.
