# A tenant who moved kept his old flat

**Found** by a model testing the fix for [hand-added-gets-flat](hand-added-gets-flat.md). 0.4.0 has it too.

**How it showed.** After lists by `Flat` and by `Flat no`, `org add 12 --new-id 14` left `Flat` at 12, and `--only Flat=12` reached Cy as well as the flat's next tenant.

**Cause.** The edit was refused only if just one heading was remembered to have given ids. A second list ended that, and a roster from 0.4.0 may remember none.

**Fix.** The refusal looks at the person alone: an edit may not change her id and leave the old one in any field. A change to or from an address is exempt, since an address is no flat.
Refusing until another list adds people was set aside. It still rests on what is remembered, and misses rosters from 0.4.0.

**Cost.** A field that equals the old id by chance, such as `Children` 3 for member 3, must be erased with the edit and entered again.

**Test.** `someone_who_moves_never_keeps_his_old_flat_unasked`.
