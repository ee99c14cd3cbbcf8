# N22: an import forgot the roles that she chose

**Found by** a model testing the console.

**How it showed.** With Resident chosen as the name, the next import asked nothing, and the last tenant got the newcomer's alerts. Chosen groups and opt-outs were lost too.

**Cause.** Choices lived in one request.

**Fix.** The roster stores what each heading stands for, in the import's own commit. The console sends only what she chose, so that its guesses are not remembered as hers. If a row has no name to compare, changed words raise the question for anyone who has a phone. Asking at every change was rejected: a list of ids and amounts says nothing of who lives there. It costs a question when, say, a language changes in a list with no names.

**Test.** `roles_that_she_chose_are_remembered`, and `importing.test.js`, which reads the phones.
