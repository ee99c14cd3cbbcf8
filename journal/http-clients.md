# HTTP clients

The workspace had four. `lantern` linked both ureq and reqwest for the same job, blocking requests with small answers.

| Client | Used by | Why it is there |
| --- | --- | --- |
| The phone's own, on `httparse` | The phone library, and `lantern fed` | It counts bytes below TLS, has no async runtime, and sends no header that it does not need |
| hyper's, for one connection | A relay's commands, to ask a relay for its status | The relay serves with hyper already, and may not link the phone |
| ureq | The agent's local client, and now the testbed | Blocking, with any method, headers and streamed answers |
| reqwest | The testbed, until it was dropped | It took a ready rustls configuration, and so the pinned key |

| Option | Outcome |
| --- | --- |
| The testbed uses the phone's client | Not built. The observer reads relays as a stranger would, and a fault that the phone's client and the relay share would pass |
| The agent's client uses reqwest | Not built. It changes the product, and each command would start a runtime's thread |
| The testbed uses ureq, with a connector for the pinned key | Chosen. It takes about 60 lines, and 16 packages leave `Cargo.lock` |

ureq's connectors are outside its promise of stability, so the workspace holds it to one minor release. A limit on a whole request makes
ureq start a thread for each look-up, and the observer asks every relay several times a second. So each step has its own 5 s.

The judge uses no client. It reads records, and a test checks that it links nothing of the product's.
