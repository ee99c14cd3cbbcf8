# A relay with no file descriptors refuses pages that are not in its memory (open)

**Found by** a model testing the relay, with [other small faults](relay-small-faults.md). Such a page gets 503.

**Cause.** A page on disk is read from its segment, which is opened for that.

**Why it stays.** The relay would have to keep every segment open. A year of one shard is 15,000 segments, so no usual limit on descriptors would hold them.
Phones cannot bring it about, since they are turned away while 2,500 are left. A relay that has none takes no new connection either, and the 503 sends a reader to another replica.

**It is a limit, and breaks no promise.** A real relay with 3,000 descriptors got 4,000 connections at its public port and 2,000 at its mesh port. It held at most 2,237 of them, and served a page from its disk. The test gets there only by lowering a running relay's limit to 3, where a spare descriptor would not help either.

**Test.** `old_pages_are_served_while_no_file_can_be_opened` is expected to fail.
