# N52: tags in brackets became wrong groups

**Found by** a model testing imports.

**How it showed.** `["North","Stewards"]` gave `["North"`.

**Cause.** Brackets were taken for letters.

**Fix.** Lists of JSON, Python and PostgreSQL are read as lists. A lone group called `[x]` is now `x`.

**Test.** `tags_in_brackets_are_groups`.
