# Settings said "locked" after an unlock

**Found by** a model testing the console.

**How it showed.** Lantern restarted while Settings was open. After the unlock, the screen still said that the agent was waiting for its passphrase.

**Cause.** Polling showed a failure, and nothing took it back.

**Fix.** On every screen, work that is repeated takes back its own failure when it next succeeds.

**Test.** "Settings forgets that Lantern was locked", in `console/browser/deputies.test.js`.

**Cost.** None.
