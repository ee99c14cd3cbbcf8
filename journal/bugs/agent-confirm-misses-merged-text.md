# `confirm` let a changed merged text through

**Found by** a model testing the agent.

**How it showed.** She confirmed "you owe 100", and the phone showed "you owe 900".

**Cause.** The plan was a hash of who gets which template.

**Fix.** It also covers each person's filled text. Texts are tried ahead in slices, so that work is thrown away if anyone's details have changed since, or someone who was tried is no longer a recipient.

**Cost.** One SHA-256 for each recipient. After such a race all texts are tried again in one step, which holds up other work.

**Tests.** `a_confirmed_draft_is_refused_if_a_value_has_changed_even_since_it_was_tried_ahead`; `merged.test.js`.
