# N106: the Python reader refused every log after a change of keys

**Found by** a model testing the phone.

**How it showed.** "a signature for 'lantern directory' is wrong", for each honest replica.

**Cause.** It verified every version under the founding key.

**Fix.** It follows the chain of keys, and checks that the version which it was given is in it. It also refuses pages that a later version has closed or made void.

**Cost.** A given version after the first is trusted for addresses until the chain has come.

**Test.** reader/tests/test_directory.py.
