# A notice kept her word while its terms got weaker

**Found by** a model testing the administrator's commands.

**How it showed.** She agreed to an announced light pace with three colluders. A relay retired during the notice, and she then read with two, unasked.

**Cause.** The plan was signed again with the same round, and her word was kept as that round.

**Fix.** [Consent is kept as terms](../consent-as-terms.md).

**Tests.** `an_announced_pace_that_is_signed_again_with_fewer_colluders_is_a_new_question`.
