# K7: a failed allocation in an import ended the agent

**Found by** a model, in earlier work: see [import-workbooks.md](../import-workbooks.md).

**How it showed.** Under a limit on its memory, the agent aborted.

**Cause.** The buffers for the file and its texts grew without a check.

**Fix.** They grow by `try_reserve`, and the file is refused. A small allocation can still fail, and a cgroup's limit kills without asking.

**Test.** `a_workbook_that_outgrows_the_memory_costs_the_file_and_not_the_agent`.
