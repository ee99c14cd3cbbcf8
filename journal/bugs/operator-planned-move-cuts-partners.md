# A planned address was dialled too soon

**Found by** a model testing the administrator's commands.

**How it showed.** Relays whose new addresses were planned for the next day lost their partners at once, so phones asked each directly.

**Cause.** A partner took each front's entry from the last planned version.

**Fix.** It takes the first version, from the one in force on, that lists the relay.

**Test.** `a_fronts_planned_address_is_dialled_only_once_it_is_in_force`.
