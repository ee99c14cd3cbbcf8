# Open: push services that the host cannot serve well

**Found by** a model that read other projects' bug reports, and for `stranger-holds-pushes` by [the review of wake-ups](../wake-ups.md). No browser maker's service has been tried.

| Bug | How it shows | Cause | The cure, which is untried |
| --- | --- | --- | --- |
| `edge-cannot-be-listed` | A member with Edge cannot turn wake-ups on, and the host does not log the refusal | Edge's endpoints are on many regional hosts under `notify.windows.com`, and the host takes only exact origins | Let a listed domain cover its subdomains, or name refused origins in the minute's report |
| `stranger-holds-pushes` | Someone who can make a service answer 503 with `Retry-After` for his own subscriptions holds everybody's pushes there, five minutes at a time | One such answer pauses the whole service | Pause a service only when subscriptions that have lately worked get that answer |
| Chrome's limit | Google says that it may hold a site that pushes much and is visited little to 1,000 pushes a minute. That serves about 3,600 members at the usual period | Wake-ups have that very pattern | None is known, but for longer periods |
| ntfy's text | ntfy passes an empty push on as the word "triggered", which a browser may throw away | The host sends no body | Send an encrypted body of a fixed size |

**Tests.** The first two are expected failures in `crates/cli/src/host/tests.rs`. The others depend on real services, and have none.
