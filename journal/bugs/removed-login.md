# N59: a removed login's open requests went on

**Found by** a model testing the guards.

**How it showed.** A colleague began an alert and an import, trickled their bodies, and finished them 40 and 100 s after her removal. Both took effect.

**Cause.** Her right was checked when a request's head arrived. The importer also acted as the owner, and an upload had no deadline.

**Fix.** A login carries its session, and the worker checks both as each piece of her work begins. So removal, a new passphrase, logging out
and the twelve hours all stop what is under way. The importer acts as its caller, and an upload has five minutes.

**Cost.** None to speak of. An import that was already committed still finishes.

**Test.** `a_request_that_is_open_when_its_login_ends_does_nothing`.
