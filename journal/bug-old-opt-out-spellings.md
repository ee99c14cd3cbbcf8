# K5: an older store's opt-out was tried in four spellings

**Found by** a model, in earlier work: see [identity.md](identity.md).

**How it showed.** `Noor.Khan@` came back as willing when added as `noor.khan@`.

**Cause.** Releases to 0.3.0 kept only a keyed hash of the id as it was spelled, which cannot be undone.

**Fix.** Each of the first four words is tried in three cases, with one more capital anywhere, and numbers with leading zeros. That is a hundred or so hashes for each newcomer, on such a roster only.

**Still open** for any other mix of cases, such as `003xAbCdEf`: trying all doubles the work with each letter, and asking about every newcomer would teach her to say yes unread. The same spelling is always found.

**Test.** `the_spellings_that_people_type_are_tried`; `any_mix_of_cases_is_tried` is expected to fail.
