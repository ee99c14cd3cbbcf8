# An edit let in the people of a left-out group that was partly renamed

**Found by** a model testing the console.

**How it showed.** An alert was scheduled for north, except landlords, and an import renamed landlords for two of three. They stayed out until she added one person to the audience, or answered "Yes, use mine" after a colleague had changed it.

**Cause.** What an alert [knows of the groups and fields as they were](bug-renamed-exclusion.md) passed to its next version only if the whole audience was equal.

**Fix.** It passes on whenever it still keeps someone out, in an edit or a correction, and through versions that leave out no group or have no filter (`outbox/check.rs`).
An alert knows the roster of only one moment. A change that would need two, such as leaving out a further group, is refused until she names the new group as well.

**Not cured: `renaming-forgotten`.** A new alert knows only today's roster. That is what her draft becomes if a colleague cancels the old one, and the knowledge is also lost if his version left out only other groups.
The console then asks before it sends a mix that it has put back to more people than the old alert was for. The command line and the API do not.
No fix was tried: an alert would have to store the roster of several moments. `it_stays_out_after_a_version_that_left_out_only_another_group` is expected to fail.

**Cost.** Those refusals. A change of audience no longer clears [a false heir](bug-false-heir.md): only a new alert does.

**Tests.** The last five of `worker/tests/dwindled.rs`, and "a mix that is put back" in `holders.test.js`.
