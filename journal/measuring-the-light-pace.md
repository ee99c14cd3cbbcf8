# Measuring the light pace

A replay times the members who are not live by one more phone in each bucket, which wrote every page to disk. At the light pace a city's pages are 7 MB a second.

| Option | Verdict |
| --- | --- |
| Go on streaming whole pages | Kept only for `--reads whole`. It would time whole reads, which come last on an uplink, and write to the disk that the relays sync |
| Keep the pages in memory | Not built: the same timing, and 0.4 GB a minute |
| Subscribe, note each head and its time, and pull the pages afterwards | Chosen. Every log is pulled at the end anyway, which takes under a second for an eighth of the city |

In the table below, the p99 of all members is within 1.1 s of the live phones' own, but for `city-everyone`.

Translations say the same in every language, and are not cut to the same bytes. Cut to 280 bytes, a Bengali text says a third as much, and would flatter the text coder.

## First figures

One run each of `SLICE=8 benches/targets.sh LANTERN ROW -- --pace-for light` on 8 shared cores, with the first build that worked from end to end. Every answer was right.

| Row | p99 live; all, s | Longest from saved to shown, s | A phone of one or two organizers, MB a day |
| --- | --- | --- | --- |
| `city-groups` | 5.1; 5.1 | 0.2 | 10.2 |
| `city-lists` | 9.1; 9.1 | 0.1 | 10.2 |
| The same at the whole pace | 133.8; 126.0 | 0.1 | 194.1 |
| `city-one` | 23.9; 22.8 | 0.1 | 10.3 |
| `city-merged` | 28.6; 28.6 | 0.2 | 10.7 |
| `city-languages` | 39.8; 39.5 | 0.1 | 10.3 |
| `city-everyone` | 23.4; 21.1 | 0.3 | 10.2 |
| `city-silent` | 12.0; 11.1 | 4.1 | 14.2 |
| `city-slow-pages` | 25.6; 25.6 | 0.7 | 3.5 |

## Mistakes

- These slices kept the city's 400 lone alerts, so each channel had eight times its part. They pass the surge, and so lengthened it, most in `city-one`. A slice now has its part.
- A lone alert's columns were counted without its 7-byte revision, so some of two columns were reported as of one, at a p99 of 7.4 s.
- The uplink for 41,667 phones came out at 332 Mbit/s, because partners' answers were taken for a part of the mesh. Live phones also have more subscriptions than the average member, since recipients have more organizers. Both are now allowed for.
- Two relays drawn at random from 48 seldom share a bucket, so `city-silent` names two that do.
- A slice gives each agent a slice of her roster, so it hides the time that a large one takes to start. Quote the whole city.
