# A text for the desk's staff went to followers as a language

**Found** by a model that tested the console. A marked alert had a text for a blank `Cooperative`. A follower's member with no language got that text in place of the warning. Any following organizer could read a text for `Role = Staff`.

**Cause.** A marked alert carried all its texts, whatever their field.

**Fix.** It carries them only if their field holds languages, and never one for a blank. That is settled when the alert is accepted, so a later renaming cannot change it. Previews and answers list the languages that leave. The upgrade applies the same test to stored alerts.

**Cost.** A marked alert with texts by a field that nobody has, and whose name does not say that it holds languages, is refused.

**Test.** `only_languages_leave_the_desk_and_the_preview_and_the_answer_say_which` and `a_marked_alert_goes_on_carrying_only_languages`.

**A renaming still could,** as a model that tested this fix found. A roster token renamed `Role` to `Role lang` and `Staff` to `English`, and the owner's next edit or send let the staff's text out. Renaming `Language` to `Speaks` dropped every language in the same way. The field was judged by today's name, and afresh at each edit.
It is now judged by the name in her draft, and a later version with the same field keeps what was settled. The test is `no_renaming_changes_which_texts_leave_the_desk`.
