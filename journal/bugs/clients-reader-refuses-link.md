# The Python reader takes only a bare invitation

**Found by** a model testing the clients.

**How it showed.** `--join` refused a link, a code in capitals and a wrapped code.

**Cause.** `accept` strips one exact prefix, and decodes all the rest.

**Open.** No fix was tried, for lack of time. It should find the code as `find_codes` does, ending it by its checksum.

**Tests.** Three expected failures in `reader/tests/test_invitations.py`.
