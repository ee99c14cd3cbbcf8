# Links survive a repeated nonce

## The problem

A machine that is resumed from a snapshot of its memory seals new packets under numbers that it has used (`resumed-link-reuses-nonces`). With AES-GCM or ChaCha20-Poly1305, whoever recorded both runs learns how the packets differ,
and can forge others. This was listed as having no fix, since a machine that is rewound whole cannot tell. That is true, but it need not tell.

| Option, weighed on paper | Verdict |
| --- | --- |
| Notice the jump of the clock, and drop links | The first packet may go before the clock is set |
| A random nonce in each packet | The generator is rewound too, unless the hypervisor tells the kernel. Neither QUIC nor TLS has room for one |
| A second seal inside QUIC | More bytes and two ciphers for each message, and QUIC's own frames could still be forged |
| **AES-GCM-SIV as the suite's cipher** | A repeated nonce shows only whether two packets are the same. Packets keep their sizes |

The earlier note said that neither QUIC nor TLS has such a suite. But both ends of a link are Lantern's, and rustls takes a private suite through its public traits (`link/src/suite.rs`). Notes use the same cipher.

**What failed.** Offering that suite alone. rustls wants AES-128-GCM on the list for QUIC's first packets, whose key is public. So it comes second, and the handshake authenticates the choice.

**Cost.** The cipher passes over a packet twice, and derives a key for each. That was not measured, and a processor with no AES instructions now pays for notes too.

**Left.** Phones' connections keep standard TLS, for browsers and caches. The threat model says so. No hypervisor was tried.

**Tests.** Those in `suite.rs` show the leak with the standard suite and none with this one, for packets and for records. `notes.rs` has the same for notes.
