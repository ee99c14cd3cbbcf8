# N49: an opt-out went to the wrong id, or was lost with a change of id

**Found by** a model testing imports, and one testing the console.

**How it showed.** It spilled onto `003xAB1`, missed `Ana@` and `07700900123`, and was gone when a file had her earlier id.

**Cause.** The preview did not know the file's own opt-outs, ids kept their spaces, and earlier ids were forgotten.

**Fix.** A row's opt-out covers like ids unless the names differ, and the preview decides that. Ids are compared without spaces. Keyed hashes of her last 16 ids are kept, and erased with her unless she opted out. Ids that were changed before this release are not known.

**Test.** `an_opt_out_follows_her_and_nobody_else`, and `importing.test.js`, which reads the phones.
