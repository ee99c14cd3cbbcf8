# A dismissed answer was enrolled by its next copy

**Found by** a model testing the repeated posts. No release had it.

**How it showed.** A member leaves with a slip still out, a stranger answers it, and the organizer dismisses that and opts her back in. The stranger's phone posted its code again, was enrolled unasked, and showed her alert.

**Cause.** Two fixes met: a leave now keeps her slip, and phones repeat their posts. Whether an answer was the first asked only about other phones, and not about what the organizer had said of this one.

**Fix.** A dismissed answer that is posted again does nothing. The organizer can still enter it by hand.

**Cost.** None.

The fix was too narrow, and left [repeat-enrols-waiting](repeat-enrols-waiting.md).
