# N102: a returning phone said `REVOKED` of a listed organizer

**Found by** a model testing the phone.

**How it showed.** Her laptop had been revoked and replaced while the phone was off.

**Cause.** The phone judged after each version of the directory as it came, and nothing took the warning back.

**Fix.** It judges only after reading pages, and only while those are recent. An organizer who is listed again brings an `Enrolment` event for each enrolment.

**Cost.** `Revoked` comes with the next page, and not with the version.

**Test.** `revoked_is_said_only_while_it_holds_and_is_taken_back`.
