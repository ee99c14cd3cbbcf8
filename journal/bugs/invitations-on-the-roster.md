# An import stored live invitations, which a roster token could read

**Found by** two models that tested the agent.

**How it showed.** The organizer mended an address in her mail merge's sheet and imported it. `Lantern invitation` became a field. A roster token read a link, joined with it, and got that member's private alert.

**Cause.** Only the export knew that heading, and the roster took any text.

**Fix.** The roster refuses details that hold an invitation, through any interface. An import leaves out a column with that heading, or with mostly invitations.
The upgrade erases them from people, from an unfinished import and from alerts' snapshots. A note keeps its other words.

**Cost.** A scheduled alert that merged one is held. The upgrade reads every person once: with 200,000 people the first start took 2.3 s and the next 1.6 s, in one run of a development build. It withdraws no invitation, since the links may be in the post, and older backups still have them.

**Tests.** `no_interface_puts_an_invitation_on_the_roster`, and `a_store_of_0_8_0_loses_its_invitations_and_its_token_gains_the_new_names`.
