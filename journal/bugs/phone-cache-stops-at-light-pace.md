# Behind a cache, light pages were never read, and nothing said why

**Found by** a model testing the phone.

**How it showed.** A phone that ran with `--cache` took the answer `light-reads`, and read nothing after the change. After a return to the whole pace it never read a light backlog (`phone-cache-skips-light-backlog`). Either way it said only `CUT OFF`.

**Cause.** The reader knew that a cache answers no subscription. The keeper did not, so it had no question.

**Fix.** The phone stores that its last run used a cache. Light pages then raise the usual question, which names the cache and both remedies. Later pages come meanwhile, as in [declined-backlog](declined-backlog.md).
Going to the relays unasked would show them the address that she may have meant to hide. Ending the run would stop the alerts that the cache can serve.

**Cost.** After such a run the status has the question until she answers it, or runs without the cache.

**Tests.** `a_phone_behind_a_cache_asks_about_light_pages_and_gets_them_by_either_remedy`.
