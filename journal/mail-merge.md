# Invitations for a mail merge

Two million people needed 333,000 sheets of slips, printed 120 at a time. Cooperatives already have their members' addresses and numbers, but `org invite` left those out.
Now one export gives each person's link beside the columns that the organizer picks.

## The choices

Only the chosen options were built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| The format | xlsx, with every cell typed as text | CSV | A CSV file cannot stop `=1+1` from running, or `+44 7700` and `007` from becoming numbers, without changing the text. The changed text would then be mailed. The price is that a service which takes only CSV needs the file saved again |
| Who joins links to details | The agent | The console and the command, from pages of people and of invitations | It is written once, and no browser holds 600,000 rows |
| A second export | The same links, unless she asks to renew | New links | A lost download or a reminder breaks no link that was sent |
| Which columns | Only those that she picks | All | The file goes to a mail service, and a roster may hold arrears or hearing dates |

The agent invites 200 people in a step, so alerts pass between steps. It looks again in each step at who has joined or opted out. Imports wait, since a half-applied list may have opt-outs to come.
The command checks that it can create the file before it asks, because asking marks people as invited.

## Figures

`python3 benches/mail_merge.py LANTERN 200 20000 600000` exports three columns and the link. It checks every row's details, that no two links are alike, and that a second export gives the same ones.
These are single runs of a development build, on two cores of a busy machine, with files in memory. Each agent had just started.

| People | First export | Again | The agent's peak memory, before and after the first | The file |
| --- | --- | --- | --- | --- |
| 200 | 0.03 s | 0.03 s | 87 and 87 MiB | 0.02 MB |
| 20,000 | 2.0 s | 1.6 s | 86 and 86 MiB | 1.6 MB |
| 600,000 | 50 s | 50 s | 96 and 132 MiB | 49 MB |

The sheet is spooled to a temporary file that has no name, as for the other exports. That file is not counted above, and [was not encrypted](bugs/export-spooled-in-the-clear.md) at first. The console shows no count while it waits, and the largest roster was tried only through the command.
