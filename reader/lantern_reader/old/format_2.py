"""How a column of an older page differs (docs/older-formats.md, "Format 2")."""

from . import columns


class Column(columns.Column):
    has_leaders = False
    has_bundles = False

    def slot_count(self) -> int:
        return min(31, (len(self.data) - 59) // 18)

    def record_offset(self, j: int) -> int:
        return len(self.data) - 16 * (j + 1)
