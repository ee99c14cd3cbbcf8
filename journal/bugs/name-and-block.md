# The next tenant got the last one's phone under "Name (Block 2)"

**Found** by a model testing the fix for [street-in-heading](street-in-heading.md). 0.4.0 has it too.

**How it showed.** In `Flat,Name (Block 2),Owed`, flat 1A went from Ana to Zed. The import asked nothing, and Ana's phone showed Zed's alert. So too under `Name and street`, `Tenant / phone` and `Tenant (agency list)`.

**Cause.** Words within a heading were taken to show that its column does not say who someone is. That fix narrowed the guess for places, and left it for the rest.

**Fix.** The guess is gone. Only a whole heading from a short list is exempt. Case, spaces and underscores aside, every character counts, so `Street / name` and `Block 2` ask.
Minding the order of words was set aside, as one more refinement of the guess.

**Cost.** A list without names asks when words change under `Work email` or `Payment status`. One with names asks under an unlisted heading that speaks of a name, such as `Landlord's name`.

**Tests.** `a_phone_is_never_inherited_unasked_whatever_the_headings`, and `details_that_are_not_her_name_change_unasked` for the other side.
