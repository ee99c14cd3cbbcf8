# `PUT /settings` cleared a setting that it did not name

**Found by** a model that tested the command-line clients, by reading.

**How it showed.** A program sent only `erase_after_days`. The backup folder was cleared, so automatic backups ended.

**Cause.** `Preferences` took a missing field for null, and the call replaced both.

**Fix.** A setting that the request leaves out stays, and only null clears one. The worker puts the two together, so two requests at once cannot undo each other.

**Test.** `a_setting_that_a_request_leaves_out_stays`.
