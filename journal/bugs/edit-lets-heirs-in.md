# An edit let in the people of a left-out group that was partly renamed

**Closed in 0.6.0**, where [the organizer is asked](../renamings.md) and the guessing described here is gone.

**Found by** a model testing the console.

**How it showed.** An alert was scheduled for north, except landlords, and an import renamed landlords for two of three. They stayed out until she added one person to the audience, or answered "Yes, use mine" after a colleague had changed it.

**Cause.** What an alert [knows of the groups and fields as they were](renamed-exclusion.md) passed to its next version only if the whole audience was equal.

**Fix.** It passes on whenever it still keeps someone out, in an edit or a correction, and through versions that leave out no group or have no filter (`outbox/check.rs`).
An alert knows the roster of only one moment. A change that would need two, such as leaving out a further group, is refused until she names the new group as well.

**Not cured: `renaming-forgotten`.** A new alert knows only today's roster. That is what her draft becomes if a colleague cancels the old one, and the knowledge is also lost if his version left out only other groups.
A correction of an alert that has started also knows only today's roster if it restates the mix in place of `recipients_of` (`it_stays_out_of_a_correction_*`, expected to fail).
After a cancellation or such a version, the console asks before it sends a mix that it has put back to more people than the old alert was for. The command line and the API do not.
No fix was tried: an alert would have to store the roster of several moments. `it_stays_out_after_a_version_that_left_out_only_another_group` is expected to fail.

**Cost.** Those refusals. A change of audience no longer clears [a false heir](false-heir.md): only a new alert does, or adding each person by name.

**Three more faults** were found in that fix by a model testing the agent's API.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A correction with the same `to`, or an edit with its `to_uids`, reached the renamed people if it went at once. So did 0.4.0's | The audience was looked up as a new one, but counted as kept | The same mix is looked up as it would be when the alert starts (`audience_after`) |
| A change of audience forgot the renaming if another group left out all who were renamed so far | It was remembered only while it alone kept someone out | It is remembered until the alert leaves out the new name itself |
| An edit that added a person by name did not reach her, since her new group was taken for an heir. The first fix caused this | The inference outranked her name | Whoever is added by name while a renaming keeps her out is exempt from it, for as long as she is named |

Exempting every named person was set aside on paper: one who was named and also left out by her group would get the alert once that is renamed.
The exempt are stored under a key that no group can have, so the store's format is the same.

**Tests.** From `a_partly_renamed_group_stays_out_*` on in `worker/tests/dwindled.rs`, and "a mix that is put back" in `holders.test.js`.
