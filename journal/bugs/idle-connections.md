# N67: idle connections stopped the agent

**Found by** a model testing the guards.

**How it showed.** A local program with no token held 4,000 unfinished requests. The agent grew by 1.5 GiB, ran out of files and made no offers.

**Cause.** `axum::serve` limits neither connections nor the time for a request's head. The locked agent and a relay's admin port used it too.

**Fix.** All three use `lantern_process::door`. Connections take at most half of the process's files. Those that have shown no secret are 128
at most and last 30 s, and the oldest gives way to a newcomer. A plain limit was set aside, since a stranger could fill it and keep the
organizer out; so was a short idle time for all, which would break programs that keep a connection.

**Cost.** During a flood a new connection waits its turn: strangers are cleared at 500 a second.

**Test.** `strangers_hold_few_connections_and_not_for_long`.
