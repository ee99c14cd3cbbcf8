# An import shows all that it does, and doubts what is below a gap

## The preview

**The problem.** A colleague removed someone who was in the file. The import rightly refused the old plan, but its new preview said only "1 new", and he was back. Lists also ended at 200.

| Option | Result |
| --- | --- |
| Send every list whole | A million rows of 30 changed columns would not fit the agent's memory. Not built |
| Let the browser compare two previews | It sees only their first pages, and the one new person may be the 5,000th. Not built |
| Keep the report in the agent, and page through it | It holds a copy of people's details after the request. Not built |
| Read the file again for each page, and keep a hash of each change | A page costs a whole preview. Eight bytes a change let the next preview name exactly what is new in it. Chosen |

Every change goes through one function that adds it to the plan. That showed a second gap: changes to people outside the file were in the plan and in no list.

## Rows below a gap

**The problem.** Doubts were raised one row at a time, mostly for rows of two cells. A dated log or a list of emergency numbers below the members became people.

Asking about every row below a gap would refuse lists with sections, which are common. So each such row is held against the people above it: the form of its id, the sort of each cell, the columns that they all fill, and
for a row that says little, whether its number continues their series.

Two first tries asked too much. With one or two people above, any blank cell looked unusual, so that rule needs three. And a second section numbered on from 131 to 224 looked far above a first that ended at 100, so the
series now advances row by row. A full row whose id alone is of a new form was asked about too, which stopped a list that mixes `0044` and `ada`. It now passes if its block begins with a member.

`tests/import/gaps.rs` crosses five layouts, five kinds of id and four kinds of gap with six kinds of note. All 600 files stop, and skipping gives just the members. None of 300 lists of members with a gap in them asks.

**What is left.** A row that is like the people above in every cell is read as one, and the preview names it as new.

## Variants

Six small lists were each saved in 47 to 72 other ways: separators, encodings, titles, dates and numbers. None was misread. Values stay as the sheet shows them, and each refusal names its row or the file's fault. A stray zero byte was blamed on the encoding, and is now named unless it lies where UTF-16 would have its first.

A second try crossed 6 other lists with 14 other notes. Below a gap, 83 of the 84 asked, and the last was like a member in every cell. With no gap, 31 of the 84 were read as people.

## Cost of the checks since 0.6.0

A preview of 200,000 new people with seven columns took the agent 7.1 and 7.9 s of CPU, against 4.4 and 4.5 s on 0.6.0. With all of them on the roster it took 10.0 and 17.0 s, against 9.7 and 9.6.
Those are two runs of each release build on a crowded machine. Which check costs most has not been measured.
