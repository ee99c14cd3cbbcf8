# Two renamings could send a text for staff to followers

**Found** by a model that tested passing on. A roster's token renamed `Role` to `Job`, and `Language` to `Role`. The owner then edited a marked alert with a text for `Role=Staff`, and followers got it.

**Cause.** An edit kept the earlier version's verdict that its field held languages, whatever texts it added.

**Fix.** Under a name that does not speak of languages, the verdict holds only for values that the earlier version had.

**Cost.** If she adds a language after renaming the field to something like `Speaks`, followers get only the main text, as for a new alert. The preview says so.

**Test.** `a_field_of_languages_that_takes_anothers_name_carries_no_new_text_to_followers`.
