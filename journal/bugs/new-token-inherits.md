# A new token inherited a revoked one's keys and alerts

**Found by** a model that tested the agent.

**How it showed.** A token was made with a revoked one's name, and got 409 for an idempotency key that it had never used. It could also read and cancel the other's alerts.

**Cause.** Keys and alerts belonged to the name.

**Fix.** A token notes the number of the next alert when it is made. It owns no earlier alert, and that number is part of its keys.

**Cost.** A script that moves to a new token and repeats a request sends it again. Renewing a token keeps its keys. Tokens from 0.8.0 keep all that they had.

**Test.** `a_new_token_has_neither_the_keys_nor_the_alerts_of_a_revoked_one_of_its_name`.
