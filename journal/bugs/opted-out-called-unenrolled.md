# A preview calls people who opted out "not yet enrolled"

**Found by** a model testing the console.

**How it showed.** A preview counts people who have opted out as "not yet enrolled".

**Cause.** It has one count, `not_enrolled`, for all who have no phone.

**Fix.** A preview also has `opted_out`, and the console shows the two apart.

**Test.** A scene in `crates/console/browser/mishaps.test.js`.
