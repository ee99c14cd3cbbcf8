# Getting a new directory to two million phones

## The problem

A page names its directory's version, and a phone shows nothing from it without that version. So at each change, such as a revocation,
all phones stop and fetch the file together. With 300 organizers and 8 relays it is 119 KB, which for 41,667 phones is 42 s of a gigabit that is
already 96% full. We knew this only by arithmetic, since loopback hid it.

## Options

| Option | Bytes for a phone | Verdict |
| --- | --- | --- |
| Fetch ahead, at a random time before it takes effect | The same | A stream has no way to announce it, and 4% of spare uplink needs 17 minutes. A revocation should not wait |
| Go on under the old version meanwhile | The same | Shows a stolen laptop's alerts |
| Compress against the version before | 28 KB, calculated | Every version seals a fresh key to everyone, and those do not compress. Still 10 s |
| A signed list of changes | Under 1 KB | Phones would store versions that cannot be checked one by one, and signing would need the version before |
| **Sign an edition without the sealed keys, and send its differences unsigned** | Under one packet | Chosen. The phone rebuilds an ordinary signed file, so its storage and checks are as before |

The edition has its own first line and signing purpose. With the same ones, a relay could have handed it to an agent, which would then have held
that version without its key. The rebuilt JSON must match byte for byte, so a phone that does not know a later setting fails the signature and fetches the file.

## Results

Measured with `CHANGE="set --retention-days 30" benches/uplink.sh`: 8 paced relays at 24 kbit/s a phone, 3,200 phones, lone alerts throughout, and the change 20 s in. One run each.

| Phones fetch | Longest from saved to shown |
| --- | --- |
| The whole file | 99 of 175 were still unshown when the replay gave up, about a minute after the change |
| The changes | 12.4 s |
| The changes, and relays look for closed streams before they write | 4.7 s, and 1.9 s in a later run |

We expected the second row to be the end of it. But a phone drops its stream to fetch, and a relay learnt of that only when a write failed. It spent
up to two pages on each dead socket, which is 4 s of its link, and the lag made phones switch and waste two more. One `poll` for each bucket's
turn now finds them first. The phone also keeps the page that announced the version, rather than reading it again.

The first run of this experiment was void. The change was signed in the folder that the phones started from, so they may have had it already.

Phones on 0.1.0, and directories signed by it, still take the first row.
