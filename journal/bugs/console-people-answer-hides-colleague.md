# Answering a preview's question hid a colleague's changes

**Found** by a model testing the console of 0.6.0.

**How it showed.** While a preview was open, a colleague removed one person and regrouped another. The organizer answered a question about a name and pressed Import, which undid both.

**Cause.** Each answer or option fetches a new preview, whose plan then replaced the one that she had read.

**Fix.** After fetching it, the page fetches the preview that she had read again, with its old options. If that plan has changed, she is told, shown what is new, and asked afresh (`nextPreview` in `import.js`).

**Rejected.** Passing `since` with her answer: the answer changes the plan too, so every answer would look like a colleague's change.

**Cost.** Each change of mind reads the file twice.

**Tests.** "her answer to a question does not hide what a colleague changed meanwhile" in `importing.test.js`.
