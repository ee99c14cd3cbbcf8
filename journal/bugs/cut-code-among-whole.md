# Open: a long code that Excel has cut is imported if others in its column are whole

Excel keeps 15 digits of a number, so `1234567890123456789` becomes `1234567890123450000`. That is stored and sent if another code in its column has kept its last digits, as when only some cells are text. So is a code of 16 digits that is the only long one in its column. If the roster has her whole code, she keeps it.

**What is fixed.** A column in which every long code was cut [counts as rounded](../import-rules.md#rounded-numbers).

**Why not the rest.** The same bytes are a real code that ends in zeros. Among 600,000 random codes of 19 digits, about 60 end in four.

The expected failure is `a_code_that_was_cut_among_whole_ones_is_not_stored`.
