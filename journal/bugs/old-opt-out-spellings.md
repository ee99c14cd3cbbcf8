# K5: an older store's opt-out was tried in four spellings

**A stated limit since 0.6.0:** see [the check of its argument](../store-limits.md). What follows is as of 0.5.0.

**Found by** a model, in earlier work: see [identity.md](../identity.md).

**How it showed.** `Noor.Khan@` came back as willing when added as `noor.khan@`.

**Cause.** Releases to 0.3.0 kept only a keyed hash of the id as it was spelled, which cannot be undone.

**Fix.** Each of the first four words is tried in three cases, with one more capital anywhere, and numbers with leading zeros. An id of up to eight letters is tried in every mix of cases. That is at most about 300 hashes for each newcomer, on such a roster only.

**Still open** for a longer id in any other mix of cases, such as `003xAbCdEfGhIj`. The same spelling is always found.

No bounded fix exists. The store holds only the keyed hash of one spelling, so all that can be learnt is whether a given spelling is that one. An id of n letters has 2^n,
and if any is left untried, the store where it opted out looks the same as one where a stranger did. For an address of 25 letters that is 33 million hashes, for each newcomer.
The only other way is to ask about every newcomer on such a roster, which would teach her to say yes unread.

**Test.** `the_spellings_that_people_type_are_tried`; `any_mix_of_cases_is_tried` is expected to fail.
