# The phone in a browser

## The problem

A member needed a Linux program and a folder from somewhere. The reader and keeper were already free of I/O in design, but their crate linked
SQLite, rustls and the system's clocks, and the two halves shared memory. A browser's workers share none.

## Splitting the core from its shell

| Option | Verdict |
| --- | --- |
| A second crate for the core | Nearly every type of the keeper would have become public |
| A `native` feature | Cargo unifies features across a workspace, so each choice of packages would compile the phone again |
| `cfg(unix)` on the shell's modules and dependencies | Chosen. The build for WebAssembly is the check. It cannot catch `std::fs`, which compiles there and fails when it runs |

## Reading

| Option | Verdict |
| --- | --- |
| WebSocket for whole pages | It has no back-pressure, so a relay could fill the memory. It hides a refusal's status and the date, and it carries cookies |
| `fetch` with a streamed body | Chosen: the routes that phones use, and three headers. It hides the look-up and the handshake, so all until the first answer counts as a proxy's wait |

WebSocket remains for light frames, which go both ways. No client of ours uses it yet.

A relay needs no second port. Browsers always use ALPN and phones never do, so that picks the certificate. The server's name was the first guess, but the Python
reader sends one and pins the key, and a browser sends none to an IP address.

Behind nginx every browser would be one network to the relay. Trusting a header needs an option, and comes after the handshake has been queued.
`proxy_bind` to a loopback address made from the visitor's needs no code, but works only for IPv4.

## Between the workers

Pages cross as bytes and the keeper verifies them again. Passing the reader's verdict would save that, but would give `VerifiedPage` a constructor that checks nothing.
In Chromium on a busy server, one run opened on 1,200 missed pages. The reader kept to its pace of 560 a second, and the keeper finished 0.8 s after its last request.
On a slower processor the keeper may fall 12,000 pages behind in a long backlog, and pages are then downloaded twice. That was not measured.

A tab is closed without warning, so every run ends like a crash. With the native checkpoint of 512 pages, an opening would read up to 640 pages again, or 2.9 MB.
A checkpoint when the tab is hidden would show a relay when she last looked. Every 32 pages costs a small write a minute, and at most 160 pages.

`performance.now()` stands still in sleep on some systems. Adding the wall clock's jump to it would turn a clock that was set a day ahead into a day of the federation's time.
A jump counts as a restart instead, which the keeper already had rules for.

A Web Lock alone does not do for two tabs: a frozen tab keeps it. Stealing the lock alone does not either, since the thawed keeper may write before it hears.
So the store names its owner, and each transaction checks.

## The link

| Option | Verdict |
| --- | --- |
| Relays' addresses in the link | A denser QR code, and paper outlives relays |
| The code alone, with the directories at the app's address | Chosen. The code already has the federation's key, and every program that took a code finds it in the link |

## Wrong guesses

The tests were to hand nginx its listening sockets, so that no port could be taken meanwhile. It announced that it had inherited them and refused every connection. The cause was not found. They now start it again on other ports.

Two browsers draw their own relays and meet their own delays, so a comparison of all their requests would fail now and then. Browser twins compare only where they begin again
after being closed on an alert. Another browser test shows that an alert sends the reader nothing, and a seeded test compares twins of the two halves request by request.

Five things looked right and were not:

| What was built | What happened | Now |
| --- | --- | --- |
| Opening the store wrote its owner | Under a real quota the app did not start. The first test had broken `put` only in a running keeper | Each write needs the stamp of the last, so opening may fail to write |
| The keeper's views were its sign of life | A slow write of an alert silenced them, and 8 s later relays saw a new reader | A beat that waits for nothing |
| An alert was announced once the tab had been sent it | A tab that died then never notified | The tab answers once the browser has the notification |
| Every tab took back notifications that its inbox lacked | A late inbox took back a new one | Only the tab that raises them does |
| A phone tried a relay's former address when the present one was silent | It did so for ever, and a browser pins no key, so the name's next owner would learn buckets | For a week, by the pages' time. Never trying it would strand every browser after one mistyped directory |
