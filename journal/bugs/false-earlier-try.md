# N57: a false "Your earlier try did go out"

**Found** by a model using the console. She duplicated a tab with an empty form, and sent a different alert from each. The second was refused with those words.

**Cause.** A draft got its idempotency key when it was made, and the copy of the tab had a copy of the key.

**Fix.** The key is made at the first try.

**Test.** "two tabs stay logged in, and a copy of a tab sends its own alert" in `crates/console/browser/colleagues.test.js`.
