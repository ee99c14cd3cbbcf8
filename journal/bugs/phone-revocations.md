# After N102 and N1: a revocation went unsaid, or unheeded out of order

**Found by** a model reading the phone's fixes.

**How it showed.** A run that was stopped between a revoking directory and the next page never gave `Revoked`, nor did any later one. And a voucher that a revoked laptop had signed counted if its page, from after the revocation, was read before the bundle's.

**Cause.** Each run took what the stored directory implied as told. A page was searched together with later ones under its own directory's key.

**Fix.** Each run gives `Revoked` for all who are, with its first recent page. A page is searched only with those from before its key's revocation.

**Cost.** Apps hear `Revoked` once in each run.

**Test.** `a_run_that_is_stopped_just_after_a_revoking_directory_…` and `a_voucher_from_after_its_devices_revocation_counts_in_no_order_of_reading`.
