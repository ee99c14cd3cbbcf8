# Open: the app's default reads depend on WebSockets

**Found by** a model that tested the clients, in Chromium and Firefox behind a proxy of its own.

Both break the promise of an alert within 10 s of reaching a majority. Neither affects "Download everything", which uses ordinary requests.

| Bug | How it shows | Cause | The cure, which is untried |
| --- | --- | --- | --- |
| `no-websocket-no-alerts` | On a network that refuses WebSockets, no alert came in 90 s. The app blamed her connection or the servers, although every relay answered its requests | By reading, the fallback to whole pages counts only replicas that have answered on a WebSocket | Count a replica as unable if it reports a newer page while its WebSockets fail, and then read whole pages within the spare data |
| `firefox-late-after-outage` | After two or three minutes in which every relay answered 502, Firefox showed a saved alert up to 40 s after they were back. Chromium took 2 s at most | Firefox delays a WebSocket by more after each failure, up to 60 s, and the reader redials every second or two | Redial a WebSocket that has failed only once an ordinary request to that relay has worked |

**Tests.** `crates/app/browser/proxies.test.js` expects both. CI has no Firefox, so the second counts the WebSockets that the app dials while no request works.
