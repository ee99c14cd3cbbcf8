# Open: a new device key does not stop a thief from reading a desk's alerts

**Found by** a model that read the journal and the code of release 0.8.0.

**How it shows.** The store of an agent that follows a desk is stolen, and its organizer restores a backup with a new device key. The thief can no longer send, but goes on reading what the desk sends to that agent.

**Cause.** The agent follows with a member's key and an enrolment of its own. A restore keeps both, and the desk is not told of the new device key.

**Untried cure.** When a new device key takes over, leave each desk and ask the organizer for new invitations. A planned handover would then interrupt passing on, unless the agent could renew its enrolment by itself.

**Test.** `a_new_device_key_ends_the_enrolment_that_a_stolen_store_reads_the_desk_with`, which is expected to fail.
