# Fuzzing the decoders

[The runs for 0.5.0](#the-runs-for-050) are at the end. Before them, most decoders were new or changed since 0.2.0, and sixteen targets ran for ten minutes each against the crates of commit d7f91b9.
None crashed, hung or broke a memory limit. No input took a second, and no process grew past 130 MB.

## Method and results

Each target had one process at the lowest priority, on 32 cores that were busy with other work. They were built by plain `cargo build` on
a stable compiler, with libFuzzer's coverage flags, debug assertions, overflow checks and no sanitizer. `fuzz/run 600` is the nearest
command, but was not used. The options were `-max_total_time=600 -max_len=4096 -timeout=60 -malloc_limit_mb=512`.

Coverage is libFuzzer's count of edges, libraries included. It compares runs of one target, and is no share of the product.

| Target | Inputs | Coverage | Findings | Its valid inputs come from |
| --- | ---: | ---: | --- | --- |
| `budget` | 1,397,216 | 2,363 | None | Masks over an honest sum |
| `codes` | 2,102,824 | 1,342 | None | A right checksum on the input |
| `columns` | 158,010 | 2,771 | None | Masks over genuine columns, and 300 seeds that flip one bit |
| `committee` | 26,216 | 4,952 | None | An honest round with one message edited, and 99 seeds |
| `directory` | 2,963,792 | 3,461 | None | Edits to valid JSON, signed again |
| `frames` | 62,953,062 | 1,487 | None | The fuzzer alone |
| `http` | 148,031 | 5,627 | None | Valid openings |
| `import` | 705,219 | 7,404 | None | Pieces of XML, and eight CSV, ods and xlsx files as seeds |
| `light` | 79,362,379 | 1,528 | None | The fuzzer alone |
| `link_session` | 3,862,245 | 1,455 | None | The fuzzer alone, sealed with the right key |
| `page` | 9,222,520 | 1,577 | None | Edits to a certified page |
| `relay_links` | 6,017,778 | 16,785 | None | The fuzzer alone. Only inputs that decode are sent |
| `replica_files` | 59,339 | 4,455 | None | Right checksums, and three seeds from 0.2.0's stored logs and pages |
| `replica_messages` | 2,206,016 | 3,133 | None | The fuzzer alone |
| `replica_shard` | 2,432 | 5,942 | None | Edits to one replica's real messages, and 200 random seeds |
| `text` | 741,770 | 377 | None | The fuzzer alone |

Seeds were added by scripts, most of them a minute or two into the run, and are not kept. In the second half `budget`, `columns`, `frames`, `page` and
`text` gained one edge at most. The others were still gaining, so ten minutes did not exhaust them.

## What stopped the old targets

We found these by reading the targets, and did not measure each change by itself.

| Target | What stopped it | Change |
| --- | --- | --- |
| `replica_files` | Checksums, before any decoder | It supplies them, for today's format and 0.2.0's |
| `codes` | The checksum | It supplies one, in base64. Base32 still stops there |
| `page` | No input had a certificate that verified | It edits a certified page |
| `committee` | A replaced step seldom had the right length | It can also mask a step |
| `replica_messages` | A lone replica's gate is shut, so Raft hears nothing. No witness was asked | It asks a witness, and `replica_shard` runs five replicas in memory |
| `columns` | The proof, before a text is expanded | `text` calls the codings directly |

The first `replica_shard` certified nothing, because its pages had fewer columns than a committee may attest. Only its assertion that an
unedited run succeeds showed that. `committee` now has the same assertion.

## What these runs did not reach

- **Anything behind a signature or proof that the target does not make.** An alert's header, merged fields and cohort keys from a dishonest
  organizer, false pages that a majority signed, and a light reader's verified runs.
- **Size.** Inputs ended at 4 KiB, so large workbooks, full pages and exhaustion by many messages belong to the tests of limits.
- **Long histories and races.** `replica_shard` runs four inputs a second, each of four simulated seconds, with no restart, snapshot or change of
  members. It and `committee` ran too few inputs to say much. The seeded simulations cover more of this.
- **A replica that starts on forged files.** Files with right checksums and false contents are only opened.
- **Decoders with no target.** The agent's store, backups, leases and API, the phone's store, the foreign interface, requests to the console and
  to a relay's HTTP server, the relay's saved sums, and the Python reader.
- **Wrong answers and leaks.** Beyond a few assertions, a target notices only a panic, a hang or an allocation.

## The runs for 0.5.0

Three new targets damage the files that releases left, and those files once today's code has written them. They flip bits, overwrite or misplace sectors and
blocks, and cut files short. The program must refuse the result, or list all that it held, or list a part and say that something is lost. `Lock::key` takes
the key that the archive's passphrase stretches to, so no input waits for Argon2. The agents dial only a silent proxy.

All targets were built as above, from commit ee97855 or a little later, and shared three cores, at times four at once. The new ones had `-max_len=64 -len_control=0`, without which they
spent their first 20 s on inputs of a few bytes. The table counts only runs that ended without a finding, after the fixes. Four of `agent_store`'s minutes, and none of `agent_backup`'s,
had every fix to the agent's store. No input took a second, and no process grew past 130 MB.

| Target | Minutes | Inputs | Findings before that |
| --- | ---: | ---: | --- |
| `agent_backup` | 10 | 46,369 | [A row marked as text](bugs/row-marked-as-text.md) |
| `agent_store` | 13 | 17,045 | [A tree cut short](bugs/tree-cut-short.md) |
| `budget` | 0.5 | 73,742 | None |
| `codes` | 0.5 | 158,222 | None |
| `columns` | 3 | 13,360 | None |
| `committee` | 2 | 2,395 | None |
| `directory` | 2.5 | 738,257 | None |
| `feed` | 2.5 | 880,549 | None |
| `frames` | 2 | 10,835,754 | The target was out of date |
| `http` | 2 | 35,957 | None |
| `import` | 6 | 644,848 | None |
| `light` | 2 | 8,649,793 | None |
| `link_pair` | 2.5 | 41,740 | None |
| `link_session` | 1.5 | 603,295 | None |
| `lists` | 3 | 37,740 | None |
| `page` | 1.5 | 954,767 | None |
| `phone_store` | 10 | 53,682 | [A file cut short](bugs/file-cut-short.md) |
| `relay_links` | 3.5 | 1,457,851 | None |
| `replica_files` | 3 | 16,469 | None |
| `replica_messages` | 3 | 441,895 | None |
| `replica_shard` | 5.5 | 1,016 | The target was out of date |
| `text` | 0.5 | 65,813 | None |

`frames` and `replica_shard` assumed a committee, and had failed since the rota became the default. CI does not run the targets, so nobody saw it. Each now tries both.
Two more stops came from new assertions that were too strict: after a reported loss, an alert's audience can lack a name, and so can a phone's organizer.

Only the new targets had ten minutes. The older ones started with no seeds, so `replica_shard`, `committee` and `replica_files` ran too few inputs to say much.
The store targets judge what is listed, and not what is then sent or read. They do not forge seals or a phone's checksums, undo a write, or touch a lease, a witness or a phone's small files.
The agent's API and the other decoders in the list above still have no target.

Later the two targets for the agent were made stricter. An alert is compared by its other texts, expiry, original and audience too. Entries must come once each and in order, and a second start must
list what the first did, or refuse as it did. `agent_store` then passed 4,000 random inputs of one to four edits, in a build with no coverage to guide it. A first try failed on its own account:
an alert's audience rightly changes when someone in it is lost, so audiences are compared only when nothing is.

## The runs for encrypted reads

The new target `encrypted` edits a question, an answer's frame and a phone's secrets. A front alone must get no other answer accepted, and an audit must tell every altered answer from the true one.
The other two play real fronts, partners and a phone, with both kinds of subscription.

They were built as above from about aaf32012, before the round's changes to queues and backlogs. Each had one process, no seeds and `-len_control=0`, at a load average near 200 on 32 cores.

| Target | Minutes | Longest input | Inputs | Coverage | Findings |
| --- | ---: | ---: | ---: | ---: | --- |
| `encrypted` | 7 | 96 | 46,157 | 4,809 | None |
| `fronts` | 7 | 256 | 9,476 | 10,410 | None |
| `subscriber` | 14 | 256 | 1,591 | 15,737 | None |

`subscriber` plays 90 simulated seconds for each input, so it ran too few to say much. A relay's stored questions and a phone's stored audits have no target that edits them.
