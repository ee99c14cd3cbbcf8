# `fed status` was well while the app was cut off

**Found by** a model testing the operator's tools.

**How it showed.** Two relays of three were replaced by ones with no web address, or all web certificates had expired. Nothing asked first, and the status exited with 0.

**Cause.** Only `fed show` made the check, and a relay's own warnings do not count towards the exit code.

**Fix.** A change that cuts the app off asks first. The status exits with 1 if a shard has no majority with an address and a certificate, once any relay has had a web address. It does not see a certificate that nginx holds.

**Test.** `a_change_that_cuts_off_the_app_asks_first_and_fails_the_status`.

## It came back in 0.7.0

**How it showed.** Relays were restarted without `--web-certificate`, or the app's site was stopped. `fed status` exited with 0, `/healthz` gave 200 and `lantern_problems` was 0.

**Cause.** The status took each relay's word for its certificate, and a relay that is given none has no complaint. Only `relay status` visited a web address.

**Fix.** Nothing is inferred now. `fed status` visits the app's site and every running relay's web address, and each relay visits its own every 10 s. The relay's `has_bad_certificate` is gone.
A relay that is added or replaced with no web address is named, and `replace-relay` takes `--web-address`.

**Cost.** A relay behind a router that does not loop back needs `--web-via`, and one with a private authority needs that in its own environment. A visit does not try a WebSocket, or check the app's other files.

**Tests.** `every_status_fails_while_a_relay_lacks_its_certificate_or_the_apps_site_is_down` and `a_replacement_can_be_given_its_web_address_at_once`.

**A fault in that fix.** `relay status` visited the address itself, without the relay's `--web-via`, and so failed for good on a healthy relay. The relay's status now has `has_web_via`, and the command then relies on the relay's own visits.
Its test is `a_relay_that_visits_by_another_way_is_well_although_its_address_leads_elsewhere`.
