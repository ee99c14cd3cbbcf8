# A renamed column left a scheduled alert with the old values

**Found by** a model testing the console's Send page.

**How it showed.** The spreadsheet's `Room` became `Room number`, with a new room in it. The alert went with the old room.

**Cause.** An import keeps fields that the file has no column for, so nothing was taken away and nothing was asked.

**Fix.** If a file lacks a field that a scheduled alert merges or chooses by, and gives its holders a field that nobody has, she is asked whether that is a renaming.

**Cost.** One needless question when a short file adds a column while such an alert is scheduled.

**Tests.** `a_list_with_a_new_column_and_none_for_a_scheduled_alerts_field_is_a_question`; `merged.test.js`.
