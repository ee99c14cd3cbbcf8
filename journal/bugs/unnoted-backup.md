# After a backup from a full disk, a corrected text came back as the last word

**Closed** after 0.5.0: [an alert keeps one id, and a replaced device never returns](../revisions.md). What follows is from before that.

**Found by** a model testing backups.

**How it showed.** A stopped agent was backed up from a full disk, and ran again. A scheduled alert started and was corrected before it reached one phone. The restored backup then sent the wrong text, unmarked, above the right one.

**Cause.** A correction [names an original that a backup has](handover-old-text.md). But [this backup](backup-needs-room.md) was noted only in the copy that it was made from.

**Fix.** Such a backup says that its store does not know of it. Its restore assumes the worst: each open alert that is due by then expires, and `lantern org restore` lists them. Later ones go as usual.
If the disk had room for the note and not for the copy, nothing changes.

**Set aside on paper.** A marker file in the agent's folder cannot be written to a read-only disk. Assuming a backup at every start would show `[ORIGINAL MISSING]` to people for whom there is none.

**Cost.** She must write those alerts again, even if the old store never ran again. Only the restore says why: the review still lists them as open.

**Still open: `unnoted-backup`.** If the old store runs on after the restore, as in a handover, an alert that falls due later waits for the successor's word, and is unmarked if she renews it after such a correction.
So is one that falls due between the restore and the review, if she keeps it there. No fix was tried.
`a_correction_marks_what_falls_due_after_an_unnoted_backup_is_restored` shows that second case and is expected to fail. With a noted backup its steps pass.

**Test.** `a_backup_that_its_store_could_not_note_*` in `worker/tests/faults.rs`.
