# A phone whose change of keys was set aside needs the true folder (open in part)

**Found by** a model, while fixing [phone-keeps-set-aside-version](phone-keeps-set-aside-version.md).

**How it showed.** A phone was handed an unpublished version that changed the federation's keys. Once that was set aside it said `CUT OFF`, refused the true folder, and had to be set up again.

**Fix.** Such a version now gives way when the relays serve a rival and she is also handed a folder that has one, as by `lantern member update`. She keeps her enrolments, and gets the alerts that she missed.

**Why it still needs her.** Keys are changed because the old one may be stolen. Its thief can sign a rival, and half of her replicas or one cache can serve that. The phone then sees just what it sees here, so following relays alone would undo the change of keys.

**Cost.** Such a thief now succeeds if he also gets her to load his folder, before any relay has confirmed the true version.

**Tests.** `a_change_of_keys_gives_way_to_the_relays_and_the_true_folder_together`, and the expected failure `a_change_of_keys_that_was_set_aside_needs_nothing_of_her`.
