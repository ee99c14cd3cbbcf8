# N28: Cut off, Withdraw and Remove acted on a phone or a person that she had not seen

**Found** by a model using the console with two logins. With one form left open, Cut off hit a colleague's newly enrolled phone, Withdraw said that a slip no
longer worked after its finder had enrolled, and Remove took someone who had been renamed and enrolled.

**Cause.** Those requests named no version, and a version covered only her details.

**Fix.** A version also covers her phone, who shares it, her invitation and her opt-out. `UID@VERSION` is taken wherever a change takes an id, and the one function
that resolves ids for a change refuses a stale one with 409. That was chosen over a new field in each of five requests, two of which are bare lists.
The console names people so in every button, in printing and in "Withdraw and replace", and then brings its form up to date. `org withdraw` says who is enrolled already.

**Cost.** A posted person's `version` now goes stale when she is invited or enrols.

**Tests.** The first three in `crates/console/browser/phones.test.js`.
