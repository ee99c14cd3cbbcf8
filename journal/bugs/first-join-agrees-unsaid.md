# A first join agreed to light reads without always saying so

**Found by** a model comparing the documents' promises.

**How it showed.** With `--json`, `join` said nothing of how to refuse. Otherwise it gave the terms only after posting the reply, so a join that was interrupted had agreed unsaid. After a return to the whole pace, both `join` and the app agreed to light reads of the earlier pages and never mentioned them.

**Cause.** Setting up a phone agreed to the last light version in the directory, whatever the status showed.

**Fix.** Setting up agrees only to what the status shows, which now includes an `earlier` light pace. `join` prints the terms and how to refuse before it takes the invitation, and no share is made until `run`. The app shows them on its joining screen.

**Tests.** `a_join_tells_her_the_terms_and_how_to_refuse` and `a_new_phone_tells_her_of_light_reads_for_pages_from_before_the_whole_pace`.

**Not done.** The library cannot see whether an app has shown her the status. Requiring `agree` after `create` would stop every program that follows the guide, so showing it stays the app's duty.
