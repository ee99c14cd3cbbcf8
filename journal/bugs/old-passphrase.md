# N58: a new passphrase did not shut out the old one

**Found by** two models, testing the guards and the operator's tools.

**How it showed.** After `restore --new-device` and `org passphrase`, one cell copied from an old backup made the old passphrase open the new
store, with the new device's key.

**Cause.** Both kept the store's key, and only wrapped it anew.

**Fix.** Both make a new key and seal every row again, in one transaction (`store/rekey.rs`). The keys of stamps, of the console's drafts and of backups' trailers
change with it. One hashing key has to stay, because opt-outs and used idempotency keys are kept only as hashes. It opens nothing, and the one
table where its hashes lie unsealed is hashed again under a new key.

**Cost.** A change of passphrase rewrites the store, and needs room for a copy of it. Unsent drafts in a browser are lost. A copy of the folder from
before the change cannot read later stamps, so only its [witness](copied-folder.md) shows that it is old.

**Test.** `a_new_passphrase_or_device_shuts_out_the_old_key_and_loses_nothing`.
