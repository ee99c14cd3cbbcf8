# A last member with no phone stopped a clean import

**Found by** a model testing the fix of [console-people-note-without-gap](console-people-note-without-gap.md). No release had it.

**How it showed.** A list of four-digit numbers, names and phones ended with `987,Zoe Young,` and was a question.

**Cause.** With one column of details, one blank made a row sparse. A sparse last row with an id out of series was doubted.

**Fix.** With no gap above it, one blank counts only if the name is blank too (as in `Gesamt,,,4900`, which a first try let through), another cell is of an odd sort, or the row above was doubted.

**Cost.** `999,Fire Brigade,` right under such a list is a person again. Nothing tells it from Zoe's row.

**Tests.** `a_last_member_who_lacks_one_detail_is_a_person_whatever_her_number`.
