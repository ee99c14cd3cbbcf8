# Tokens for scripts

A weather script had to use the agent's own token. That could download the roster and a backup, and changed at every start, so the script also had to read the agent's folder.
There are now lasting tokens of two kinds, one that sends and one that keeps the roster. [The interface](../docs/agent-api.md#tokens-for-scripts) has the rules. This says why they are so.

## Where a token is checked

| Option | For | Against |
| --- | --- | --- |
| Each method checks, as `check_owner` does for logins | It is there already | A new method is open until someone remembers it |
| A second router with its own handlers | Nothing is shared | Two copies of each handler, and scripts need other paths |
| **A list of open routes in front of the one router** | A new route is closed | A draft's fields need a second check |

The second check names every field of a draft with no `..`, so a new field does not compile until it has been judged.
The test reads the paths from the running routers, and tries six methods on each with both kinds, so it has no list to forget either.

## What a sender could have learnt

Closing `/people` was the small part. A draft is a query on the roster in all of these ways, and each is refused before anything is looked up, in words that do not depend on the roster.

| Way | What it showed |
| --- | --- |
| A preview | Names |
| A merged text | Names in the refusal, and any field on a phone of the thief's |
| Naming people, a filter or an exception | Whether an id or value exists, from the count or the error |
| `confirm` | Whether a guess at the recipients is right |
| Texts by any field | Which fields exist, and from `readers` and `missing` who has which value |
| Another writer's idempotency key or alert id | That alert |

Texts could not simply be refused, since a warning needs its languages. So the owner names the one field. A token for everyone allows no group, since trying names would list them.

The first plan took the roster's token to be harmless to alerts. It was not: a question about a renaming quoted a scheduled alert, and the answer `take_new` let it write its own words into a merged one. Invitations would have let it enrol a phone in anyone's place.

## The rate

It is a sliding hour, stored in the alert's own transaction, so a restart gives no more room. A bucket of tokens would be a smaller row, but allows twice its rate in some hour.
Corrections ring phones, so they cannot be free. But a wrong text must be correctable when the rate is used up. They therefore have a second allowance of the same size.
A script cannot schedule, or it could save a week's rate for one minute.

## A restore

| Option | Against |
| --- | --- |
| A line in the review, as for logins | It rests on her memory |
| Suspend each until she confirms it, as for deputies | Confirming the wrong one brings the stolen secret back |
| **Erase every hash, and keep the names and grants** | She must give each script a new secret |

It is done wherever deputies are suspended, so it covers a restore, a copied folder, a lost write and a handover.
A whole disk that is rolled back is found out only when the relays hand back their stamps. Until then a script waits up to 5 s, and then gets 503. The cost is that an agent which starts with no relay in reach queues nothing for scripts. It could not have sent it yet anyway.

## A locked agent

The hashes are sealed, so a locked agent cannot tell a good token from a bad one. Hashes in the clear would allow that, but the agent could still store no alert. So anything with a token's prefix gets 423, which means to try again, and never the 401 that means to give up.
