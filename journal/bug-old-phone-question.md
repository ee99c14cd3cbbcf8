# "Cut it off", asked of an old shared phone, cut off a member's new one

**Found by** a model testing the console. Release 0.4.0 has it too.

**How it showed.** Two replaced phones gave two questions. While the first was open, a colleague enrolled the new phone of the person whom the second named.

**Cause.** The console read her version just before each question, and so took the change as seen.

**Fix.** It reads all versions as soon as the codes are accepted. If one has changed, it says that she was not cut off and goes on to the next question, which an error used to skip.

That alone also refused after a mere change of her id, which an older test forbids. A version does not say what changed, so if her details did, the question says so and warns that a new phone would be cut off.

**Limit.** The agent's answer has no versions, so a change between that answer and the read is still taken as seen. That is the time of one request, or of the remaining ones if over 2,000 codes were pasted.

**Test.** "nor does it cut off a phone" in `holders.test.js`.
