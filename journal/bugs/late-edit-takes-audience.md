# A late edit became a correction for a colleague's wider audience

**Found** by a model testing the console's fixes for N27 and N34, before they were released.

**How it showed.** She was editing a scheduled alert for North. A colleague sent it to everyone. Her draft became a correction with no word of that, under a button that said "Schedule" and sent at once.

**Cause.** Turning the draft into a correction forgot which version she had seen, and a correction takes the audience of what it corrects.

**Fix.** The draft becomes a correction only if the alert went to the audience that she wrote for, and it keeps what she saw, so she is asked about any other change. Otherwise it becomes a new alert for her own audience, with a notice of what changed. That also covers an audience that she had narrowed herself. A correction's button says "Send".

**Test.** Two steps in `colleagues.test.js`, which read the phones.
