# The Python reader takes only a bare invitation

**Found by** a model testing the clients.

**How it showed.** `--join` refused a link, a code in capitals and a wrapped code.

**Cause.** `accept` strips one exact prefix, and decodes all the rest.

**Fix.** It finds the code anywhere in the text, and ends it by its checksum.

**Tests.** `reader/tests/test_invitations.py`.
