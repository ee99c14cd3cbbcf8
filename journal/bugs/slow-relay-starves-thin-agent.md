# Beside a slow leader, or behind one slow path, an agent saved nothing

**Found by** models that tested the core, in two forms.

**How it showed.** With one shard, 380 kbit/s and a leader that stalled for 0.3 s every 4 s, none of seven urgent alerts was saved in 140 s. With a sound uplink but 80 kbit/s to one leader of several, nothing was saved in that leader's shards. In neither case did she send less, or report `thin_link`.

**Cause.** She learnt of a thin link from relays that called her offers late. A leader with hiccups called them overloaded instead, and she took its link's queue for empty. And one relay's complaints never counted, so that a liar could not thin all her shards.

**Fix.** She [times her own offers](../thin-links-and-channels.md#the-rule-since-080-only-her-own-queue-counts), for her whole link and for the path to each leader. In the first case all seven are now saved, each within 12 s.

**Cost.** A leader that holds back its acknowledgements can thin the shards that it leads, which it could drop anyway. Her status then says `thin_link`.

**Tests.** `with_one_shard_a_thin_link_is_found_though_the_leader_says_that_it_is_slow`, `a_slow_path_to_one_leader_thins_its_shard_and_does_not_starve_it` and `a_few_that_acknowledge_nothing_thin_only_the_shards_that_they_lead`.
