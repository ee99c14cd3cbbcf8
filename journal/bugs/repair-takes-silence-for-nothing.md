# N3, N4: `fed repair` voided a whole log, and said that it voided nothing

**Found by** two models, testing the core and the operator's tools.

**How it showed.** Her network dropped for seconds, or a lone replica's successor had not yet copied the log. The repair went on from page 0, and every replica erased its pages.

**Cause.** A failed `/head` counted as "holds nothing", and a failed page as "the same". Only the listed replicas were asked. Replicas obeyed without a look, and erased.

**Fix.**

- Everyone with a log is asked, and so are replicas that have left. One that answers the survey and then fails a question ends the command.
- With no fork, the answers must show where the log ends: everyone who may hold a page has answered, or a sound majority of each set of signers has committed nothing later.
  A listed replica must hold the last page. `--yes` does not get past that. `--without` does, by name, since a relay that is gone for good must not hold a shard for ever.
- A repair that voids pages says so in the directory (`voids_pages`), and asks. A relay refuses any other from the administrator if it holds a page that would be void.
- Void pages move to `data/shard-N.void`.
- Looking for relatives showed that two replicas' disputes voided all later pages, though one liar can make honest replicas dispute a page that they hold certified. Only replicas that are stuck at the page count now.

**What we did not do.** A relay takes from a peer a repair that it would refuse from her. Phones and agents go by the directory, so refusing then would only cut that relay off. We also
considered a repair that names no page, with each replica going on from its own end. A page that only a silent replica holds would then lose its number with nothing to tell agents to send it again.
So a page that is certified in the milliseconds between the last look and the publishing can still become void, if some relay lacks it. Its agent was online, and sends it again.

**Cost.** More refusals. One optional field in the directory, for which a 0.4.0 phone fetches that version whole.

**Tests.** `a_repair_is_refused_while_a_lone_replicas_successor_has_not_copied_the_log`, `neither_publish_nor_a_relay_lets_a_repair_void_pages_without_a_fork`,
`replicas_that_were_only_contradicted_void_nothing`, `void_pages_are_set_aside_and_not_erased`. The administrator's seeded life now has signed pages and failing fetches: with the old guess put back, 2 of its 60 lives break.
