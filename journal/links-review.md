# A review of the cheaper links and rounds

A model that wrote none of the code read the changes from 626b497 to 8d9e567 in the links, the committee, the round, the packer and the agent, and then used an agent as an organizer would.
It looked for lost data, wrong answers and leaks. It found no way to lose a saved alert.

## Found

| What | How we know | Outcome |
| --- | --- | --- |
| **The pause that hides the making of an offer had gaps.** It stopped the UDP task and writes to TCP. TCP was still read, and anything pushed went out over QUIC at once. So a relay could send a frame, or close, and time what came back | Two tests on real sockets, which both failed. We did not try to tell real from cover with it: the signal is a few microseconds | Mended. Nothing is read from TCP during a pause, and a link's flush waits for its end |
| The organizer's guide gave 0.32 Mbit/s down, and `org init` 0.331 | Running it | Mended |
| **The later deadlines make a dawdling helper dearer** | Below | Left, and [recorded](relay-cpu.md) |
| Over five `--minutes`, the twins get 3.75 trials a minute for each pairing, where they got 5. The default is still 25, and `altered` went from 10 to 15 | Arithmetic | Left. A long run should state its trials |
| Page numbers and followers' announcements lost their order when they became notes, so an old one can overwrite a newer | Reading | Left. It lasts until the next one, and neither decides what is saved or shown. Keeping the highest would be wrong after a repair |

### The dawdling helper

In the simulation, one relay delays each of its committee messages by 1.4 or 2.6 s. The table has the rounds lost, of 30, by the worst shard that it did not lead at first, over three seeds.
The old deadlines are `Flaw::Unthrottled`, which also turns the throttle off.

| Relays | Old deadlines | New | An honest leader is replaced |
| --- | --- | --- | --- |
| 6 | 6 | 8 to 12, and once 17, with 11 in a row | Under both |
| 12, at 1.4 s only | 2 | 3 | Under neither |

We had expected the replaced leader to be new, since two crawling rounds now outlast the replicas' patience. With six relays a helper that merely withholds could already do it.

## Read, and found sound

| Part | Why it holds |
| --- | --- |
| Notes | Each direction has its own key, so a reflected one does not open. The counter is the nonce, and notes stop before it wraps. A new connection has new keys. Replays are dropped before they count as a sign of life. Nothing answers a note, and none goes to an IP address that the handshake did not prove. Keys last as long as the connection, so only public messages may ever be notes |
| Certificates in one equation | A lone aggregate goes through the same function, with the cofactor and the same refusal of small orders and long scalars. Each factor hashes every claim's message, signers and scalar. Plain signatures are still checked one by one. So a batch and a phone agree |
| The committee's randomness | Rejecting a whole batch keeps each number exactly uniform, the shuffle is still Fisher and Yates's, and no keystream is used twice |
| A replica that was passed over | It can unseat only a leader of 30 s, and its own canvass is still ignored |
| Copies in the packer | Only a column's first copy is linked to, and saving a later one first misses those before it. The seeded test passed on 3,600 seeds that it does not usually play |
| Timetables and the clock | They move by the clock's step against uptime, which keeps their true age. Receipts move them only while the clock is too slow for her to offer |
| The changed tests | Those that copy a column, and the seeded one, are as strict or stricter. Two now ask that each inbox is not empty, where they compared its text or counted; the seeded test still compares every text |
| The checker | Asking followers for their newest page leaves the rule and its limit alone, and the surge's lists only add load |

## As an organizer

Six relay processes, 8 buckets, one agent with 6 lanes in a network namespace of her own, and one phone. These are development builds on a crowded machine, with no delay on the path.
Each wait is the slowest of three urgent alerts, from `org send --wait`, in a run before the mend and a run after it.

| Her network | Slowest, in seconds |
| --- | --- |
| Sound | 2.1, 2.1 |
| Incoming UDP dropped; outgoing UDP refused; half of incoming UDP lost | 2.1, 2.1 in each |
| Back from an outage of 30 s | 2.1, 2.1 |
| A new address | 2.1, 2.1 |
| Woken after 20 s | 3.9, 3.9 |
| 110 kbit/s up, of which she needs 95, and 3% loss each way: 15 alerts, before the mend | 2.8 |

The phone showed every alert once, the one that was sent during the outage too. Meanwhile `org status` failed and named the cause.

Her interface carried 11.6 KB/s up and 4.1 down, against the 11.9 and 4.2 that `org status` gave. On TCP alone it carried 12.9 and 4.3. In the 20 s after incoming UDP was blocked, while QUIC was being tried again, it carried 19.6 and 9.3.

## Not covered

The light reader's arithmetic in `crates/protocol/src/light`, the files that were only moved or renamed, the replica's store, and most of the choice of classes in `crates/sending/src/class.rs`.
The console, a proxy, `org install` and a federation of the city's size were not tried.
