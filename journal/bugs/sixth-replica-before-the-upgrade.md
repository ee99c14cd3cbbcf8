# `fed rebalance --yes` signed a version that no relay could read

**Found** by a model testing six replicas.

**How it showed.** With every relay on 0.4.0, each refused the version with six replicas. It stayed in the folder, and a later `fed revoke` was signed on top of it and could not be published.

**Cause.** `releases.rs` judged by the command, not by what was to be signed: any change but `fed upgrade` was taken to be readable by 0.3.0.

**Fix.** The oldest release that can read a version follows from the version's own settings. If no relay that answers is that new, the change is refused, whatever `--yes` says. If some are not, it is a question.
`fed upgrade` had asked for the program's own release, and now asks for 0.4.0, which brought its record format.

**Test.** `a_sixth_replica_is_refused_while_no_relay_could_read_it`, which failed before the fix.
