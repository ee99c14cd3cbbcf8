# Phones that were opened together choked a link that they shared

**Found by** a model that tested crowds, after [the whole city's first run](../the-whole-city.md) had shown it at full size.

**How it showed.** 600 phones shared an uplink that could carry all their questions in 84 s. After 205 s it was still full, and 340 were served. Opened in turn, all were in time.

**Cause.** A phone gave an upload 2 to 4 s, and then began another at a second front while the first still moved. She also kept dialling, and the kernel went on sending for sockets that she had closed.

**Fix.** She has [one upload, and leaves it only for a line that shows room](../one-upload.md). Once her link has crawled she dials seldom.

**Cost.** On a link that loses handshakes, or after two bad fronts, an upload that has stopped can hold her for a minute.

**Test.** `so_do_phones_that_are_opened_together`. `a_front_that_swallows_her_upload_cannot_hold_her_even_beside_two_silent_replicas` shows that one liar gains nothing.
