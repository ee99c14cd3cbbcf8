# An exported workbook escaped text that needed no escape

**Found** by a model that opened an export with openpyxl, which read `li_xiang_88` as `li_x005F_xiang_88`.

**Cause.** The writer escaped `_x` before any four characters and an underscore. Only four hexadecimal digits make an escape, and openpyxl undoes none in such cells.

**Fix.** It asks for those digits.

**Test.** `only_a_real_escape_is_spelled_out_since_some_readers_undo_none`.
