# Open: the last phones on a full link can be late

**Found** by running the simulation of 60 phones that share a link with 28 seeds for its losses. All are opened together, the link needs 84 s for their questions, and they get 160. In three runs a phone or two still lacked a page after that.
Real processes show it after a cut too. With 600 phones, one notification was still late a minute later in 1 run of 12.

**Cause.** It was not traced. They are probably phones whose TCP has backed off for most of a minute, and which [keep their one upload](../one-upload.md) as the design tells them to.

**Tried.** [Five rules for counting her dials](cut-uses-up-her-probes.md) made no difference.

**Test.** `the_last_of_them_are_in_time_whichever_packets_are_lost`, which is expected to fail.
