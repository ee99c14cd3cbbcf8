# Proving that a release's files still open

## The problem

Once 0.1.0 was released, its logs, pages, agent stores and phone databases had to open in every later release. Nearly
all of them are postcard, which has no field names, so adding one field to a stored struct compiles, passes every
test that writes before it reads, and makes users' files unreadable. A relay is the worst case: it takes a log that
it cannot decode for a lost disk and rejoins, so an upgrade in waves would look healthy.

## Options

| Option | Verdict |
| --- | --- |
| Byte vectors for each stored struct | Not built. It covers only the structs that someone remembers, and not the schema, the key derivation or the ratchet. |
| Build the old release in the test | Not built. That is 8 minutes on 2 cores (measured), and needs the git history. |
| Commit the files of a small federation, and carry on from them | Chosen: 263 KB and 13 s. |

The federation is killed, not stopped, so the agent's write-ahead log is part of it. The test compares what today's
commands print with what the release printed, and then needs old secrets to work: a phone that never ran verifies
every old page, a reply code from before is accepted, and an alert scheduled before goes out once.

## What stood in the way

- **No copy of a log counts.** A replica compares its anchor's change time, which no archive restores, so all three
  came up as lost. A switch in the product to trust a copy would be a way to lose saved alerts. The test rewrites that
  one stamp in the first frame. The same rule makes a recursive `chown` costly, which the manual had recommended.
- **The addresses are signed.** Fixed ports would collide between test runs, so the test signs one more version with
  free ones. That also shows the federation's key still works.
- **The clock.** Pages from the future would stall a shard on a machine whose date is earlier than the archive's. It
  is made under `faketime` in January 2025, so every run also crosses a long gap.
- We expected an alert's `express` flag to be kept. It is decided when the alert falls due, so it is not compared.

The test does not see whether `sums` was read, since a relay that cannot read it learns the sums again. No alert in
the archive is large enough to charge the budget's ledger, and no phone holds a fork.

## What the archive of 0.3.0 adds

It also holds cohorts and alerts sent through them, an urgent alert, an opted-out person, a console login, an agent's and
a phone's settings, a recovery key, and a planned version that a later change made void and signed again. The login must
still admit its owner, and the recovery key must still sign. The first attempt had keys but no cohort's record:
alerts to three people go express, and those use no cohort. So three votes first use up the express run.

That federation needs no `fed upgrade`, so nothing holds its scheduled alert back. The test waits for the alert before it
accepts the old reply code, or the late phone's inbox would depend on a race. Four cooperatives choose pages by rota, so no
archive has a committee's pages. None has a repaired shard or a retired relay either.

## Old and new processes together

This needs the old binary, so it was tried outside the suite, and `lantern check --upgrade-from` repeats the relays' part. Eight
relays were upgraded one at a time and one was rolled back, with an old and a new agent, and old and new phones reading
whole, dozing and light. Both releases signed changes of pace, and the new one of budget, on the way. Every phone ended
with every alert once. Two things wait, and lose nothing: a new light reader until two of its replicas are upgraded,
and an old agent's alerts under ticket format 2.
