# Open: a long code that Excel has cut is imported if chance could have given its zeros

Excel keeps 15 digits of a number, so `1234567890123456789` becomes `1234567890123450000`. If the roster has her whole code, she keeps it. Otherwise only the column can tell.

**What is fixed.** A column in which every long code was cut [counts as rounded](../import-rules.md#rounded-numbers). So do cut codes among whole ones, as when only some cells are text, if random codes would have so many zeros less than once in a hundred lists. By arithmetic, that finds one cut code of 19 digits among 36, and two among 700. The first code of a series, such as `…0000` before `…0001`, does not count.

**Cost.** Up to one clean list of long random codes in a hundred is stopped, and she must put `'` before those that end in zeros.

**Why not the rest.** The same bytes are a real code that ends in zeros. One in ten codes of 16 digits ends in a zero, and about 60 of 600,000 codes of 19 digits end in four. No rule can stop a few more of those and let clean lists pass.

**Tests.** `a_code_that_was_cut_among_whole_ones_is_not_stored` shows the fix. The expected failure is `a_code_that_lost_one_digit_among_whole_ones_is_not_stored`.
