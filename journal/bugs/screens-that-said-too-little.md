# Five places where the app or the console said too little, or the wrong thing

**Found by** models that tested the app and the console.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Cut off by her only organizer, she saw a yellow "Alerts may not reach you" | The status did not ask whether any organizer was left | It is red, and says "No alert can reach you" | The app's `slips.test.js` |
| An urgent alert expired unread, and its notification stayed as it was | Only deleting, correcting and reading took one back | One that does not say "Expired" goes when its alert expires. An alert that comes expired keeps its own, or it would ring and leave nothing | The app's `inbox.test.js` |
| After "Erase everything", the app said that the browser had erased her keys | Nothing is left to tell the two apart, and the sentence named one | It says that they have been erased | The app's `faults.test.js` |
| A roster token was said only to keep the list | The description was too short | It adds that the token can opt people out and back in | The console's `tokens.test.js` |
| Sent could list an old alert first | By reading, one that had lately ended went above a whole page if any alert there was older | It goes in by its time of sending | The console's `marking.test.js` |
