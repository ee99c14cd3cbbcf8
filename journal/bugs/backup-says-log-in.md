# A backup said "log in first" when a deputy was removed

**Cause.** Removing a deputy changes the agent's token, since she may have kept it, and ends the requests that carry the old one. A command read the token only once, so any that was under way failed.

**Fix.** The client reads the token for each request. After a 401 it repeats one that changed nothing, if the token is new. A change that was cut short is not repeated, and says that it was cut short.
Letting requests outlive their token was no option: the removed deputy's would too.
