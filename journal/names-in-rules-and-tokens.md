# How rules and tokens hold groups and fields

**The problem.** In release 0.8.0, three things chose people by name, and each held its names in its own way. A scheduled alert was rewritten by a renaming, and raised a question when people lost a name.
A rule was rewritten, and raised no question. A token was neither, and looked its old names up at each use, in a list that forgets a name once someone has it again.
Models that tested the agent showed [a warning that reached only someone who had left, and a token that moved to other people](bugs/rules-and-tokens-lose-their-groups.md).

**The design.** Each of the three says what it names, through the trait `Names` in `roster/naming.rs`. One function gives those names to the code that asks, and one rewrites them, in the write that commits the renaming.

## When to ask

| Option | What came of it |
| --- | --- |
| Ask whenever anyone loses the name, as for a scheduled alert | Rejected, by reading. An alert is scheduled for days, and a token lasts for years. A script that keeps the roster would get 409 at every move, and would learn to answer `left` to everything |
| Ask only if the group is emptied | Rejected. In the reported case one member stayed in it, since the list lacked her |
| Ask unless fewer than half lose it and none of them gains a name that is new to the roster | Chosen |

A list that moves a minority of a group into another that exists is therefore taken for a move. If it was the first part of a merger, those people get no alerts under the rule until she renames the group.

## The field for languages

It was the first field in the alphabet with "lang" in its name, found afresh for each alert.

| Option | What came of it |
| --- | --- |
| Take the one that most people have, or an exact `Language` | A new column that is filled for everyone would still beat `Preferred language` |
| Write the field into the rule when that is made | It leaves out a rule that is made before the column exists, and the audience keys, which go by the same field |
| The roster remembers it | Chosen. It costs one small row, which is written only when it changes |

A first guess can be wrong, as when the first person to be added has only an `Interpreter language`. So a doubtful name gives way to a plain one that more people have. A plain one never gives way.

## Names in merged texts

We considered never rewriting a scheduled text, since its snapshot answers to both names. An edit with today's values would then take whichever column has the old name by now, so we kept the rewriting.
It is refused if the new name does not come back from the parser as that one field, or if the alert has another column of that name.

**Cost.** With a rule or a token, every import reads its staged people once more, as it already did while an alert to a group was scheduled.
An import that changed 200,000 people took 20.8 s without a token and 25.0 s with one. That is one run of each, with a development build on two cores of a busy machine.
