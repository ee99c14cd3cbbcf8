# "Cut it off", asked of an old shared phone, cut off a member's new one

**Found by** a model testing the console. Release 0.4.0 has it too.

**How it showed.** Two replaced phones gave two questions. While the first was open, a colleague enrolled the new phone of the person whom the second named.

**Cause.** The console read her version just before each question, and so took the change as seen.

**Fix.** The answer that reports the old phone gives each person's `phone_version`, which covers only her enrolment and her invitation. The console cuts her off by that.
If it has changed, the console says that she was not cut off and goes on to the next question, which an error used to skip.

**Tried first.** The console read all versions as soon as the codes were accepted. That missed a change just before the read. And a whole version does not say what changed, so after a change of her id it could only warn.

**Tests.** "nor does it cut off a phone" and "nor one that she got" in `holders.test.js`.
