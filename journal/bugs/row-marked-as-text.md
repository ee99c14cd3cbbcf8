# One flipped bit in an old store lost a person at the upgrade

**Found by** the fuzz target `agent_backup`, after 3,057 inputs.

**How it showed.** A backup by 0.2.0 with one bit flipped restored without complaint. The agent then listed four of its five people, and reported the fifth as lost.

**Cause.** The bit turned the row's SQLite type from blob to text, and left its bytes whole. Migrations took only blobs, and passed it over as damaged. Every other reader takes either, so the row opened, in its old format.

**Fix.** Migrations take either too. It costs nothing.

**Test.** `a_row_that_a_flipped_bit_has_marked_as_text_is_rewritten_too`.
