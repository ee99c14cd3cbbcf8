# A phone guessed by name which enrolments were one person's

**Closed in release 0.6.0,** with all that this file calls open, by [ids and serials](../person-ids.md).

**Found by** models testing the phone, in three forms: [namesakes shared corrections](namesakes-share-corrections.md), [a change of name left a false warning](false-no-longer-enrolled.md),
and `status` gave no warning for someone without a name who had moved off a shared phone.

**Cause.** The phone was told nothing of a person but her name.

**Fix.** The notice of an enrolment has a token: eight bytes of the store's keyed hash of her uid and the phone's key. It is in the field for the corrected alert, which earlier phones ignore in a notice.
The agent stores nothing new. The phone has one more row, and reads a store without it as having no tokens. Whether an ended enrolment needs a warning is now decided once, in the library (`superseded`).

Different tokens do not prove two people, since someone who is removed and added again has a new uid. [A later fix](tokens-overruled.md) has the rule for those.

**What it shows.** A phone learns which of its own enrolments are one entry of the roster. Tokens on two phones cannot be matched. The uid itself would have shown her place in the roster.

**On real processes.** Two namesakes enrolled again, the first of two others moved, and a fifth person was renamed between enrolments. Before, both copies were marked on both phones and there was one false warning. Now only the right copies are, with no warning.
An earlier phone with this agent, and this phone with an earlier agent, do as before.

**Cost.** Eight bytes in that notice. Someone who moves to another phone, is removed, is added again and comes back now has a warning for her first enrolment, until `leave --enrolment`.
The phone hears just what it would of a namesake, who needs that warning. The expected failure is `moved-and-added-again`.

**Tests.** `tokens_keep_two_people_of_one_name_apart_whatever_has_ended`, `a_new_name_goes_to_the_enrolments_with_her_token_and_to_no_namesake`,
`an_ended_enrolment_needs_no_warning_only_if_the_same_person_has_enrolled_again` and `a_persons_token_is_her_own_and_stays_for_as_long_as_she_keeps_the_phone`.

**Still open.** An enrolment has no token if it was made before release 0.5.0, was ended before its first notice, or has been left. For those the guess remains, and so do the expected failures
`namesakes-both-enrol-again` and `renamed-between-enrolments`. The notice that ends an enrolment could have the token too, but the agent keeps a former phone without its person, so that needs a new format for its store. It was not tried.
