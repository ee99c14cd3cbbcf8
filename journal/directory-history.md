# The directory's history in a large federation

## The problem

We expected disk to break first in [a country](country-scale.md). It was the directory. A file has 160 bytes for each organizer, each organizer causes versions, and everyone kept every version whole.
Only a running phone fetched changes. No replay showed it, since a replay has one version.

| Organizers; relays | 300; 48 | 600; 48 | 2,000; 120 | 3,000; 120 |
| --- | --- | --- | --- | --- |
| One file, kB | 57 | 102 | 334 | 488 |
| What all relays sent one agent for one version, MB (computed) | 2.7 | 4.9 | 40 | 59 |
| What one relay sent all agents, MB (computed) | 17 | 61 | 667 | 1,463 |
| Versions after 20 `add-organizer` a few seconds apart | 231 | 231 | 231 | 231 |
| The twentieth command, s; MB of memory | 5.5; 84 | 8.9; 136 | 18; 386 | 28; 543 |
| **The same now, with 78 versions** | 0.14; 14 | 0.22; 15 | 0.65; 22 | 0.91; 24 |

Times are of single runs on a crowded machine, which was about four times as crowded for the old ones: `fed found` went from 2.3 to 0.5 s with no change.

## What each change gained

| Change | With 2,000 organizers, by itself |
| --- | --- |
| Relays pass on changes, from which the receiver rebuilds the file and checks its signature | 334 kB becomes under 1 kB, on each of 254,000 links |
| A new phone fetches the first file and then runs of up to 64 changes | For 1,000 versions, 303 MB in 1,000 requests becomes 1.07 MB in 21 |
| Phones and agents store changes | The same bytes. Opening takes 0.16 s, where checking the files takes 5.9 |
| Versions share their entries, and old ones drop their files | 29 MB of memory, where `fed show` took 0.9 MB for each version |
| Organizers who are added close together share a layout | 20 layouts and 230 versions become 2 and 77 |
| `add-organizer` takes many requests | One layout and 2 versions, for any number |

`cargo run --release -p lantern-protocol --example history -- N` gives the figures for 1,000 versions:

| Organizers | 300 | 600 | 2,000 | 3,000 |
| --- | --- | --- | --- | --- |
| The files, MB | 65 | 107 | 303 | 444 |
| What a new phone fetches, MB | 0.83 | 0.87 | 1.07 | 1.21 |
| Its checking, s on a server's core | 0.6 | 1.5 | 3.1 | 4.3 |
| Its memory, MB | 12 | 15 | 29 | 38 |

Each addition used to plan a layout of its own, and signed all earlier plans again. Each layout costs every phone a sharing of 21 kB.
Layouts are now 4 s apart for each channel, so their sharings add under 2% to a phone's day at any size. A country's new organizer may wait four hours for that.

## Not chosen

| Idea | Why not |
| --- | --- |
| A new phone starts from a recent version | It would make joining constant. But consent, repairs, retention and old pages' keys all read the history, so each would need a rule for gaps |
| A phone fetches only her own organizers' entries | That tells the relay whom she follows |
| A sharing that outlives layouts which only add channels | A newcomer's members would have to share afresh when others do not, which shows them |
| Point functions in place of the long share | For four parties we worked out 13 kB against 21, and every partner would have to hold 6 kB |

## What is left

Relays and `fed` still keep whole files, and check them all at each start: 6 s for 1,000 versions of a country. A new phone's download grows by 0.8 kB a version, and its checking and memory with versions times organizers.
After some years of a country that needs the first idea above. The files are kept because programs and people pass that folder around.
