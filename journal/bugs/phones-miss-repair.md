# Phones heard late of a repair that a shard had long waited for

**Found by** a model testing the core. After most disks were lost and the shard waited 150 s, six of twelve running phones showed a new alert over 10 s late, and one 51 s.

**Cause.** Relays lacked the phones' next page, so phones looked for a new directory, and ever less often. Only a new page ended that wait, and none could come.

**Fix.** While relays say that they lack her page, she looks every 4 to 8 s, as after a fork. That costs one small request each time.

**Test.** `a_phone_hears_soon_of_a_repair_for_which_a_shortened_log_has_waited_long`.
