# After a handover was withdrawn and made again, the successor sent a cancelled alert unasked

**Found by** a model testing the operator's tools. Release 0.4.0 sent it too.

**Cause.** The successor took an alert for the old device's only while some directory listed her own. With the plan withdrawn none did, so she started the alert, and sent it at the later takeover.
She also counted the withdrawn version's time as that of her takeover.

**Fix.** Her organizer's id comes from her store when no version lists her, and versions that are void count for nothing.

**Test.** `a_handover_that_was_withdrawn_counts_for_nothing`, which failed before the fix.
