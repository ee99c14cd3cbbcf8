# An import's preview did not say that an alert keeps its values

**Found by** a model that tested release 0.8.0.

**How it showed.** The import said that a scheduled alert would keep its earlier values, and `import --preview` did not.

**Cause.** Only staged changes were held against alerts' snapshots, and a preview stages none.

**Fix.** A preview takes its changes through the same code, a slice at a time.

**Cost.** While a merged alert is unsent, a preview reads the changed people once more. It does not count newcomers who would be held.

**Test.** `an_import_says_what_differs_and_a_newcomer_is_released`.
