# "Keep" froze a field that had not changed

**Found by** a model testing [editions](../kept-values.md#editions).

**How it showed.** A list with new ballot codes and a newcomer was imported with `--keep-values`. Her text of another alert, which merged only her flat, was held. A correction of that alert repeated a flat that had been mended since.

**Cause.** A newcomer gave every merged field of hers an edition.

**Fix.** She does so only for a field that the answer names. Any other gets one if it changes for someone who is already on the roster.

**Cost.** A list of nothing but newcomers makes no edition unless the answer names the field.

**Test.** `keeping_all_fields_leaves_alone_one_that_changes_for_nobody`.
