# A new column took every member's language away

**Found by** two models that tested the agent.

**How it showed.** An import added `Interpreter language` for one person. Spanish readers then got the desk's warnings in English.

**Cause.** The field for languages was the first in the alphabet with "lang" in its name.

**Fix.** [The roster remembers the field](../names-in-rules-and-tokens.md#the-field-for-languages), and prefers a plain name. It knows `Idioma` too, and follows a renaming.

**Cost.** A store from 0.8.0 with several such fields may choose another at its first start, and then renews its audience keys.

**Tests.** `a_new_column_does_not_become_the_language`, and the two after it.
