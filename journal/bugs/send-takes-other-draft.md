# The console sent one draft's text to another's audience

**Found by** a model testing the console.

**How it showed.** She pressed Send on a correction for a group while the agent was slow, and opened her private draft for Ana. The group got Ana's text as the correction.

**Cause.** The audience came from the draft, and the text from the form, which was read after a request.

**Fix.** The form is read once, at the press. A draft that she discards meanwhile is not sent.

**Tried first.** Sending nothing if the form had changed. That was safe, but left an urgent correction unsent after she had pressed Send.

**Its tester** found that what she changed after the press was then discarded unseen. That draft is now kept, and the console says what went. The form for logins had the first mistake too, and gave one person's passphrase to the next name.

**Test.** The scene "what comes into the form after the press is not sent".
