# Answering a question about one column of groups or names changed another

**Found** by a model testing the import's fixes, before they were released.

**How it showed.** The import asked about `Tags` alone. `--groups Tags` made `Group` a field, and a member missed her group's alert. `--name "Last name"` left out first names. In the console, naming both parts in turn joined them backwards.

**Cause.** Those options name the whole set of columns, and the question had not said so. The console took the order of the parts from its last preview, which by then had one part.

**Fix.** If she names a contested column, each other column that was guessed to have that role is a question too. Our first fix looked at the role that was guessed for the contested column, and missed one that was guessed to be a field. The console keeps the order from before her first choice.

**Tests.** `an_answer_about_one_column_of_groups_or_names_does_not_decide_its_fellow`, the one after it, and "so are parts that she names one by one" in `importing.test.js`. All failed before the fix.
