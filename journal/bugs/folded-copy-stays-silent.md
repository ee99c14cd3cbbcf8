# A folded copy stayed silent when the one that stood for it was corrected

**Found** by a model that reviewed passing on. A member of two organizers got a desk's warning from both. The first then corrected her copy, say to "Not our street". The second's copy still stood, and never rang. If the phone read all three in one step, only the correction rang.

**Cause.** Whether a copy rings was settled once, as it came.

| Option | Against |
| --- | --- |
| Ring for every copy that a correction lets go | A desk's own correction comes by one organizer first, so the outdated text would ring beside the right one |
| **Ring only if the correction has no credit, and so is the organizer's own** | A dishonest organizer can keep the credit. The other's copy is then listed, and does not ring |

**Fix.** The second option. The copy is announced just before the correction, so that the correction is the last word.

**Cost.** A member who has heard the warning can hear it once more.

**Tests.** `a_copy_rings_if_the_one_that_stood_for_it_is_corrected_before_she_hears_of_it`, and the one after it.

**A bug in the first fix,** which a model found by testing it. The copy rang even if the desk's all-clear had already come by a third organizer. It now stays silent then.
