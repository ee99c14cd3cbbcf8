# The next tenant got the last one's phone under a heading with "Street"

**Found** by a model testing the clients. 0.4.0 has it too.

**How it showed.** In `Flat,Alder Street tenant,Owed`, flat 1A went from Ana to Zed. The import asked nothing, and Ana's phone showed Zed's alert. Under `Tenant` it asked. A change from `王` to `张` was not asked about either.

**Cause.** A column was taken to say nothing of who someone is if its heading had `street`, `block`, `town` or the like anywhere in it. And a name needed two letters.

**Fix.** Such a heading is exempt only if it has nothing else but words such as `name` and `address`. One letter of a script without capitals may be a name.
Listing the words for people, such as `tenant`, was set aside: one that is missing from that list gives a phone away, while one that is missing from this list costs a question.

**Cost.** A list without names asks when words change under a heading such as `Nearest town`.

**Tests.** `a_phone_is_never_inherited_unasked_whatever_the_headings`, and `details_that_are_not_her_name_change_unasked` for the other side.
