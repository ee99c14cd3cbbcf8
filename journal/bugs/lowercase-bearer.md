# A token after "bearer" in lower case got 401

**Found by** a model that tested the agent against public standards.

**Cause.** The scheme was compared byte for byte, although HTTP gives it no case.

**Fix.** Any case is taken, and several spaces. It costs nothing.

**Test.** `the_scheme_has_no_case`.
