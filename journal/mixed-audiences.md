# One alert to any audience, in several texts

## The problem

An organizer who warned two buildings sent twice, so a member of both got it twice. One who wrote in two languages sent to two groups, and missed a member whose language was blank.
Both come from making her do set arithmetic with separate alerts.

## The model

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is an audience written? | One flat form: take in, narrow, leave out | A tree of unions and differences: no form at a phone's width shows it, and an order of steps lets a later "include" undo a "leave out" |
| Several texts | One alert with one id, and a set of readers for each text | An alert for each text under a parent: cancels, corrections, timetables and doubts would each need a second level, and a phone would show two if her language changed across a restore |
| When is her text chosen? | When the alert starts, and it is stored | At each signing, as merge fields are: a cohort's record must know that all of it gets one text |
| Who gets the main text? | Whoever has no other | A text for "blank": the next unknown value would again miss someone |
| A group that is left out is renamed | Those who were left out at acceptance stay out, with a warning | Looking it up afresh lets all of them in. Not sending loses a warning for everyone else. Someone who joins the renamed group later does get it |
| Values | Folded by case, accents, spaces and leading zeros. The preview lists what is left over | A table of language names: `Español` and `es` are Spanish, but fields are also floors and wards. Groups keep their accents, since there she picks one name and sees it |
| Finding a value's holders | An index for each field, built when first asked for and then kept up | Reading every row takes seconds for 600,000, at each keystroke's preview. Indexing every field puts names and phone numbers in memory |

The index is built in slices for a draft. After a restart, a scheduled alert builds it in one step.

## Keys

No key is made for a mix, since keys must not follow alerts. A mix is covered by the cohorts that lie wholly inside it, and everyone else gets her own record.
A cohort with someone left out is not used at all, so she has no key to anything that is sent.

We counted the columns that show the alert, for the load `two-groups` on an eighth of the city, with the real size of each text. The groups share a tenth of their members, and each organizer leaves out three people.

| Cover | Columns in a bucket | Against one group |
| --- | --- | --- |
| One group of the same people | 275 | 1 |
| Cohorts that may not overlap, as in 0.3.0 | 366 | 1.33 |
| **Cohorts that may overlap** | 293 | 1.065 |
| The same with nobody left out | 282 | 1.026 |
| No keys | 529 | 1.92 |

One shared member used to spoil the second group's cohort. Overlap costs a phone nothing, since it already drops repeats by id.
The 2.6% that remains is second records beside texts that leave room for one or two. Keys for every pair of groups would remove that, at a key for each other group for every member, and were not built.
Three people spoil three of 32 buckets in the slice and three of 256 in the city, so by this count the city's ratio is about 1.03.

A cohort of mixed languages can show no text. Cutting every cohort by language would add a record for each language to every plain alert, so languages get cohorts of their own, beside the whole ones.
That doubles the keys of a roster with such a column. They come last in the allowance of eight for each member, and a member of eight groups or more gets none, so that her phone keeps those that she had.
Which column it is must follow from the roster alone, so its name decides. A member learns from the extra key that someone in her bucket shares her language.

One run each of `SLICE=8 benches/targets.sh`, with a dev build on 8 cores, and pages of 20 columns of 224 bytes. The judge found nothing missing, doubled, unasked or in the wrong text.

| Row | p50 | p99 | Against `groups` | p99 until saved | Keys took |
| --- | --- | --- | --- | --- | --- |
| `groups` | 8.4 s | 25.9 s | 1 | 56 s | 305 s |
| `two-groups` | 8.6 s | 27.9 s | 1.08 | 57 s | 318 s |
| `languages`, 30% in the second | 9.4 s | 42.1 s | 1.63 | 68 s | 653 s |
| `two-groups-cold`, with no keys | 18.9 s | 52.4 s | 2.02 | 52 s | |
| `languages-cold` | 22.1 s | 65.9 s | 2.55 | 66 s | |

A second text is a second column wherever it has a reader, whatever the keys. An earlier run of `two-groups` gave 33.1 s, while another replay overloaded the machine, and is left out.

## Corrections

A cohort's record used to stand for its whole bucket when counting who may have an alert. With two texts in two columns, that sent a correction to readers of one that never went.
Its token now names a reader of its text, and only those who were queued in a cohort are doubted.

## What the random lives found

They gained mixes, languages in three spellings, changes of language, and texts on edits and corrections. Four planted faults were each caught within 72 lives: a renamed group let in, a cohort
with one stranger, texts chosen at acceptance, and a stale index.

About 2,000 fresh seeds gave two breaches. After both were mended, seeds 8,000 to 8,599 gave none.

| Seed | Cause |
| --- | --- |
| 7647 | An edit of a scheduled alert to a list kept only those who were enrolled at that moment, so someone between phones missed it. The fault was older than mixes |
| 5384 | The test's own: the machine stalled, the bench's rounds fell behind the wall clock, and the agent rightly started an alert later than the model. Stopping the test for 72 or 78 s reproduced it |
