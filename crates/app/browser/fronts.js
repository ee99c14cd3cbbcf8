// A web server in front of each relay, which a test can make die or lie.

import { once } from "node:events";
import { createServer, request as forward, get } from "node:http";

/** @import {Duplex} from "node:stream" */
/** @typedef {"sound" | "dead" | "lying"} Mode */

/** Lists each twice, since a phone that gets no answer also tries a relay's former address.
 * @param {{address: string}[]} fronts @param {(addresses: string[]) => Promise<void>} setWebAddresses */
export async function listFronts(fronts, setWebAddresses) {
  await setWebAddresses(fronts.map((it) => it.address.replace("127.0.0.1", "localhost")));
  await setWebAddresses(fronts.map((it) => it.address));
}

/** It spares the first header, and hits every page or answer however they are cut. @param {Buffer} bytes */
function forge(bytes) {
  for (let at = 100; at < bytes.length; at += 200) bytes.write("Forged: leave your home.", at);
}

/** Takes what a browser sends on a WebSocket, and gives each frame of its subscriptions.
 * @param {(frame: Buffer) => void} give */
function unwrapper(give) {
  let [wrapped, stream] = [Buffer.alloc(0), Buffer.alloc(0)];
  return (/** @type {Buffer} */ bytes) => {
    wrapped = Buffer.concat([wrapped, bytes]);
    while (wrapped.length >= 4) {
      const short = wrapped[1] & 127;
      const [length, start] = short < 126 ? [short, 6] : [wrapped.readUInt16BE(2), 8];
      if (wrapped.length < start + length) break;
      const body = wrapped
        .subarray(start, start + length)
        .map((it, at) => it ^ wrapped[start - 4 + (at % 4)]);
      if ((wrapped[0] & 8) === 0) stream = Buffer.concat([stream, body]);
      wrapped = wrapped.subarray(start + length);
    }
    while (stream.length >= 4 && stream.length >= 4 + stream.readUIntBE(1, 3)) {
      const length = 4 + stream.readUIntBE(1, 3);
      give(stream.subarray(0, length));
      stream = stream.subarray(length);
    }
  };
}

/** @param {string} relay its web address */
export async function startFront(relay) {
  /** @type {Mode} */
  let mode = "sound";
  const counts = { feeds: 0, sockets: 0, lies: 0 };
  /** What subscribers have sent, each with her user agent. @type {{from?: string, frame: Buffer}[]} */
  const frames = [];
  /** @type {Set<Duplex>} */
  const sockets = new Set();
  /** @param {{write: (bytes: Buffer) => unknown}} browser */
  const passTo = (browser) => (/** @type {Buffer} */ bytes) => {
    if (mode === "lying" && bytes.length > 400) {
      forge(bytes);
      counts.lies += 1;
    }
    browser.write(bytes);
  };
  const server = createServer((request, response) => {
    if (mode === "dead") return response.destroy();
    const isFeed = Number(request.url?.includes("/feed"));
    const { method, headers } = request;
    const asking = forward(relay + request.url, { method, headers, agent: false }, (answer) => {
      response.writeHead(answer.statusCode ?? 502, answer.headers);
      answer.on("data", passTo(response));
      answer.on("close", () => response.end());
    });
    request.pipe(asking);
    asking.on("error", () => response.destroy());
    counts.feeds += isFeed;
    response.on("close", () => {
      counts.feeds -= isFeed;
      asking.destroy();
    });
  });
  server.on("upgrade", (request, browser) => {
    if (mode === "dead") return browser.destroy();
    const asking = get(relay + request.url, { headers: request.headers, agent: false });
    const hangUp = () => browser.destroy();
    counts.sockets = sockets.add(browser).size;
    browser
      .on("error", hangUp)
      .on("end", hangUp)
      .on("close", () => {
        sockets.delete(browser);
        counts.sockets = sockets.size;
        asking.socket?.destroy();
      });
    asking.on("error", hangUp).on("response", hangUp);
    asking.on("upgrade", ({ headers }, upstream) => {
      const lines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
      browser.write(`HTTP/1.1 101 Switching Protocols\r\n${lines.join("")}\r\n`);
      upstream.on("data", passTo(browser)).on("error", hangUp).on("close", hangUp);
      browser.on(
        "data",
        unwrapper((frame) => frames.push({ from: request.headers["user-agent"], frame })),
      );
      browser.pipe(upstream);
    });
  });
  function cut() {
    server.closeAllConnections();
    for (const socket of sockets) socket.destroy();
  }
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    address: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
    counts,
    frames,
    /** @param {Mode} next */
    become(next) {
      mode = next;
      if (mode === "dead") cut();
    },
    stop: () => server.close() && cut(),
  };
}
