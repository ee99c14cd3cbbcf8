# A desk's languages were matched only by name

**Found** while passing on was built. A member whose language was `Spanish` did not get the desk's text for `es`.

**Cause.** Values were compared as words. A table of names had been dismissed as a guess.

**Fix.** A value that no text names exactly is looked up in ISO 639, by code, English name and own name, with any region left off. It then gets the first text for the same language. The other choice was the main text, so a wrong match costs little.

**Cost.** The crate `isolang`. Languages with no two-letter code, such as Cantonese, still match only by name.

**Test.** `a_desks_text_reaches_a_member_whatever_either_calls_her_language`.
