# Refusing text messages opted a member out of alerts

**Found** by a model using 0.6.0 as an organizer would.

**How it showed.** In an Action Network export, `unsubscribed` under `can2_sms_status` cut off a subscribed member's phone.

**Cause.** That of [the rent strike's status](user-field-column-opts-out.md).

**Fix.** The same. The column is a question, as `Do Not Sms` already was, and her answer is remembered.

**Cost.** One question for an export in which anyone has refused text messages.

**Tests.** `the_status_of_something_else_opts_out_only_if_she_says_so`.
