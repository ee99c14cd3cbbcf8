# Values that an import leaves behind

**The problem.** An import keeps the values of people whom it lacks, and of cells that hold an error. That is right for a flat's number. For a ballot's code it means that [the next ballot goes with the last vote's code](bugs/ballot-with-last-votes-code.md).
Nothing in a file says which kind of column it has. The options were judged by reading, and only the last was built.

| Option | Why not |
| --- | --- |
| Erase those values | It loses data after any partial list, and breaks a documented rule |
| Ask at the import | Scripts that import would stop, for columns that no alert ever merges |
| Warn at Send | A script does not read warnings, and the wrong code still goes |
| At Send, compare with the last alert that merged the field | That alert may be erased. It also cannot tell someone whom the list lacked from someone whose balance is the same as last month's |
| The import marks the values, and an alert treats a marked one as missing | Chosen. It loses nothing, and stops only an alert that would use one |

**Which lists mark.** Our first rule was that most people's values change. It misses a roster of four with one person absent and one `#N/A`, and a list for one building.
So a list counts if it has half of those who have a value, on the roster or in one group, and changes more values than it repeats. A group also needs three changes, or mending one steward's flat would mark the other steward's.

**No switch at Send.** `new_values` was the obvious way to overrule a mark. But it is just what she gives when she edits a scheduled ballot after importing its codes, so the old code would go after all. She changes the value, or imports it again.

**Limits.** `POST /people` marks nothing, since a script that sends only what has changed cannot be told from one that forgot someone. A spreadsheet of only the changes marks the rest if it has half of the people, and she must then import their values once.

**Cost.** The marks are a bitmap for each field, in one row. An import adds one look-up in a hash table for each value that a known person has.
