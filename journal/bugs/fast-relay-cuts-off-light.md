# One relay's wrong clock cut off light readers

**Found by** two models, one testing the phone and one checking a record of requests under faults.

**How it showed.** With one relay's clock an hour fast and no replica to spare, alerts were saved and no light reader got them. A clock over three and a half hours slow has the same cause.

**Cause.** A relay dates its sealing key by its own clock, and the phone refused a key whose date did not fit the federation's time.

**Fix.** The phone ignores the date. A key is offered for half an hour and kept for four, so the phone counts three and a half hours from sharing.

A jump of four hours still makes a relay erase its keys, since it cannot tell that from a suspend. Recovering took up to 10.5 s and ended in asking directly, because fronts and the phone both kept the erased key. A partner now announces its new key at once, and the phone asks for keys again when one proves to be gone.

**Tests.** `one_relays_wrong_clock_cuts_off_no_light_reader_though_none_is_spare`, `a_relay_whose_clock_jumps_has_its_new_key_offered_at_once` and `keys_are_asked_for_again_once_one_has_proved_to_be_gone`.

**What the date guarded.** Past shares are protected by the relay's erasure, which is unchanged. A front that replays an old key gets a seed that nobody can open, and it could always call a partner silent. That leaves a thief of an old key's secret, who can now have a front replay it until that replica is replaced.
But the secret lives only in the process that holds the relay's signing key, and with that key she could always sign fresh ones. Only a leak of the one without the other is worse than before.

**Considered.** Dating keys by the newest page keeps the check. But a stalled shard has no recent page, and a phone with two replicas takes the time from either.

**Cost.** A sharing is renewed after 3.5 hours and not 3.75 on average, which is half a sharing more a day.
