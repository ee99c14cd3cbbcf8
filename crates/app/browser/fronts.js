// A web server in front of each relay, which a test can make die or lie.

import { once } from "node:events";
import { createServer, get } from "node:http";

/** @typedef {"sound" | "dead" | "lying"} Mode */

/** Lists each twice, since a phone that gets no answer also tries a relay's former address.
 * @param {{address: string}[]} fronts @param {(addresses: string[]) => Promise<void>} setWebAddresses */
export async function listFronts(fronts, setWebAddresses) {
  await setWebAddresses(fronts.map((it) => it.address.replace("127.0.0.1", "localhost")));
  await setWebAddresses(fronts.map((it) => it.address));
}

/** @param {string} relay its web address */
export async function startFront(relay) {
  /** @type {Mode} */
  let mode = "sound";
  const counts = { feeds: 0, lies: 0 };
  const server = createServer((request, response) => {
    if (mode === "dead") return response.destroy();
    const isFeed = Number(request.url?.includes("/feed"));
    const asking = get(relay + request.url, { headers: request.headers, agent: false }, (answer) => {
      response.writeHead(answer.statusCode ?? 502, answer.headers);
      answer.on("data", (/** @type {Buffer} */ bytes) => {
        // It spares the first header, and hits every page however they are cut.
        if (mode === "lying" && bytes.length > 400) {
          for (let at = 100; at < bytes.length; at += 200) bytes.write("Forged: leave your home.", at);
          counts.lies += 1;
        }
        response.write(bytes);
      });
      answer.on("close", () => response.end());
    });
    asking.on("error", () => response.destroy());
    counts.feeds += isFeed;
    response.on("close", () => {
      counts.feeds -= isFeed;
      asking.destroy();
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    address: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
    counts,
    /** @param {Mode} next */
    become(next) {
      mode = next;
      if (mode === "dead") server.closeAllConnections();
    },
    stop: () => server.close().closeAllConnections(),
  };
}
