# A version with the id of one that she had deleted was dropped

**Found by** the model that fixed [same-id-twice](same-id-twice.md), as what that left.

**How it showed.** By reasoning. It took two stores that change one alert, the same tag by a chance of 1 in 65,536, and a member who deletes the first version before the second comes.

**Cause.** The phone told two versions from one repeated by their words, and keeps nothing of a deleted alert's. It keeps the revision, but one version can be dated again.

**Fix.** A revision's last byte is now a second tag, which comes from the same draw as the first and survives any dating. A higher revision with another last byte is a new version.
That also parts two versions of one store which a restart gives the same time, so the later now has a higher base.

| Option, on paper | Why not |
| --- | --- |
| Keep a hash of the words | Whoever takes the phone could confirm a guess at a deleted text |
| Go by the whole revision | A keyed correction that is handed in again after a restore would bring a deleted alert back |
| Take two bytes | Versions that two stores write within 65 s could change places |

**Cost.** That can now happen within a quarter of a second. A deleted correction that 0.6.0 sent [can come back once](deleted-correction-returns.md), if it is dated again.

**Open.** Both tags agree once in 16.8 million, and the later version is then dropped. No id of fixed length makes that zero, but a longer tag in a field of its own would make it negligible. That was not tried, as it changes the alert's format.
`a_later_version_with_both_tags_of_a_deleted_one_is_shown` is expected to fail.

**Tests.** `a_later_version_with_the_id_of_a_deleted_one_is_shown` and `two_versions_keep_their_order_and_last_bytes_however_they_are_dated`.
