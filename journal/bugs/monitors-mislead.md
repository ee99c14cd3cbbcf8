# A health check blamed the relays, and lost scrapes kept every rule from firing

**Found** by models that tested the administrator's tools, and that read other programs' bug reports.

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| While a new organizer waited for her channel, her `/healthz` said that the relays had stopped | Her status left out the links' complaints while no relay could invite her, and the health check did not | Both use one test of which complaints still mean anything | `an_agent_that_awaits_its_channel_does_not_blame_the_relays` |
| An agent was locked for an hour, one scrape in eight was lost, and nobody was paged | A lost scrape ends a series, which starts a rule's wait again | Every rule takes the last value of a minute | "a locked agent pages although one scrape in four is lost" |

**Cost.** An alert can last a minute longer than a target that has gone.
