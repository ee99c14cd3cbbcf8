// The browser's part of benches/night.sh: `join PROFILE LINK...`, or `open PROFILE ALERTS`.

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { Transform } from "node:stream";
import { pipeline } from "node:stream/promises";
import { chromium } from "playwright-core";
import { chooseToCarry, status } from "./member.js";

const [PORT, RELAYS] = [Number(process.env.PORT), 6];
const [BYTES_A_MS, ROUND_TRIP_MS] = [1250, 50];
const [task, profile, ...rest] = process.argv.slice(2);
let [freeMs, bytes] = [0, 0];

/** All relays share one downlink, which also carries the whole round trip's delay. */
function downlink() {
  let delivered = Promise.resolve(true);
  return new Transform({
    transform(chunk, _, next) {
      bytes += chunk.length;
      freeMs = Math.max(freeMs, performance.now()) + chunk.length / BYTES_A_MS;
      const due = new Promise((resolve) => setTimeout(resolve, freeMs + ROUND_TRIP_MS - performance.now()));
      delivered = Promise.all([delivered, due]).then(() => this.push(chunk));
      next();
    },
    flush: (done) => delivered.then(() => done()),
  });
}

for (let relay = 0; relay < RELAYS; relay++) {
  const server = createServer({ noDelay: true }, (browser) => {
    const upstream = connect({ host: "127.0.0.1", port: PORT + 10 + relay, noDelay: true });
    pipeline(browser, upstream, downlink(), browser).catch(() => browser.destroy());
  });
  await once(server.listen(PORT + 20 + relay, "127.0.0.1"), "listening");
}
const phone = await chromium.launchPersistentContext(profile, {
  executablePath: process.env.CHROMIUM,
  args: ["--disable-gpu", `--ignore-certificate-errors-spki-list=${process.env.TRUSTED_KEY}`],
  locale: "en-GB",
});
const page = await phone.newPage();
if (task === "join") {
  for (const link of rest) {
    await page.goto(link);
    await chooseToCarry(page);
    await page.getByRole("button", { name: /^Join/ }).first().click();
    await page.locator("#offer").waitFor({ state: "hidden" });
  }
  const codes = page.locator("#reply-list code");
  await codes.nth(rest.length - 1).waitFor({ state: "attached" });
  console.log((await codes.allTextContents()).join("\n"));
  await status(page, "Up to date");
} else {
  const startMs = performance.now();
  const seconds = () => ((performance.now() - startMs) / 1000).toFixed(1);
  await page.goto(`http://127.0.0.1:${PORT + 30}/`);
  const alerts = page.locator("#alerts .message");
  const waits = [
    alerts.first().waitFor(),
    alerts.nth(Number(rest[0]) - 1).waitFor(),
    status(page, "Up to date"),
  ];
  const [first, all, current] = await Promise.all(waits.map((it) => it.then(seconds)));
  console.log(`first alert ${first} s, all alerts ${all} s, up to date ${current} s, ${bytes} bytes`);
}
await phone.close();
process.exit();
