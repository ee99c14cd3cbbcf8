# Keeping questions on disk

## The problem

A city's relay has 83,000 questions of 38 kB. If a restart lost them, phones would upload 1.6 GB to it and it would pass as much on, which is 13 s of its link each way. The promise allows 10 s in all.

## The options

None was timed against another. The choice follows from what a restart must do.

| Design | Outcome |
| --- | --- |
| Segments that are appended to, with an index in memory | No question can be found until the index has been read again |
| A table in SQLite | Its journal and syncs compete with the log's, for data that may be lost |
| **One file for each, named by its hash** | It needs no index to read, and a torn file fails its hash. But a file's time shows when its question came |

Nothing is synced. Each write is started at once, so that a crowd's gigabytes never go out together ahead of a log's sync. That effect has not been measured.

## Passing a question on

A front gets a question's bytes back from its own relay when a partner lacks them. That must work on a full disk too. Keeping the newest bytes in memory was the first plan.
But decoding can be undone exactly for any question that a phone makes, so the relay encodes it again from the form that it multiplies.

## Limits

Each subscription counts in full against the memory, even if it shares its decoded question, since it is answered in full. So the same limit bounds the arithmetic.
At most 128 MiB wait to be written, and the writer has a low priority. So a relay that is short of time in a crowd kept only some questions, [until that was mended](bugs/dropped-question-stays-unstored.md).
