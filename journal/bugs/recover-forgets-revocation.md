# A recovery let a revoked laptop back in

**Found by** a model testing the administrator's commands.

**How it showed.** A thief with the signing key withdrew a revocation. `recover --back-to` then left the laptop listed, unsaid, and a phone showed its alert.

**Cause.** The recovery looked for revocations in the versions that were in force. A withdrawn one is void.

**Fix.** Any version after the trusted one that took a device off the list counts, void or not. So a revocation that she withdrew herself stands too. The command names it, and `--list-again` undoes it.

**Test.** `a_recovery_keeps_a_revocation_that_a_doubtful_version_withdrew`.
