# A late preview hid why an alert was refused

**Found** as a browser test that failed only sometimes. It had failed before with delayed requests, and we had taken that for a fault of the test.

**Cause.** Previews and the Send button wrote to one line of complaint. A preview that ended after the agent had refused the alert cleared that line, so the organizer saw no reason. The People screen and the import could do the same.

**Fix.** Work that she did not ask for never changes the answer to her last press, until she does something else. A test now holds a preview back until after the refusal.

`DELAY_MS=400` holds back every answer in the console's tests by a random time. One run of all of them found one more race: after "Discard" at logging out, a late answer copied the form's text back into a draft. Discarding now empties the form.
