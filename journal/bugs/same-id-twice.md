# The phone dropped the second of two versions with one id

**Found by** a model, while it designed [revisions](../revisions.md).

**How it showed.** By reasoning: two stores that both change an alert pick the same tag once in 65,536 times.

**Cause.** The phone took any alert whose id it had for a repeat.

**Fix.** One whose revision and words both differ is a version of its own. It gets an id that follows from its words, so that it is shown once and apps do not drop it.

**Rejected.** The revision alone: one version is signed again with another after a clock is mended, or a keyed draft is handed in again. The words alone: a restored agent may merge older fields into the same version. [A deleted first version](same-id-as-deleted.md) is still open.

**Cost.** Such an entry's id is not the organizer's.

**Tests.** `two_versions_with_one_id_are_each_shown_once_and_the_later_stands`.
