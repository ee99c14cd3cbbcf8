// A federation as it is really served: the app and every relay behind nginx, with the configuration
// that ships, and then relays that show a certificate themselves.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after } from "node:test";
import { connect } from "node:tls";
import { PACE, until } from "./federation.js";
import { card, enrol, newPhone, status, step } from "./member.js";
import { certificate, edit, listEdit, startNginx, startWithCertificate, stopNginx } from "./nginx.js";

const { browser, federation, stop } = await startWithCertificate();
after(stop);
const { org, lantern, relays } = federation;
const phone = await newPhone(browser);
let page = await phone.newPage();
let [app, front] = ["", ""];

/** @param {string} id @param {string} app */
const linkTo = (id, app) =>
  until("the agent to hear of the app", async () => {
    const link = await org("invite", id);
    return link.startsWith(`${app}/#`) && link;
  }).then(String);

step("she joins and reads through nginx, although its copy of the directory is old", async () => {
  [app, front] = await startNginx(relays);
  await federation.setWebAddresses(
    relays.map((it) => `${front}/${it.id}`),
    "--app-address",
    app,
  );
  const source =
    PACE === "light"
      ? page
          .waitForEvent("websocket", (it) => it.url().startsWith(front.replace("https", "wss")))
          .then((it) => it.waitForEvent("framereceived"))
      : phone
          .waitForEvent("response", (it) => it.url().includes("/feed"))
          .then((it) => assert.match(it.headers().server, /nginx/));
  await enrol(page, await linkTo("you", app), org);
  await source;
  await federation.send("you", "Through nginx.");
  await card(page, "Through nginx").waitFor();
});

step("nginx gives her nothing to show at her next visit", async () => {
  for (const address of [app, front])
    for (const maxVersion of /** @type {const} */ (["TLSv1.2", "TLSv1.3"])) {
      const socket = connect({
        host: "127.0.0.1",
        port: Number(new URL(address).port),
        ca: certificate,
        maxVersion,
      });
      let sessions = 0;
      socket.on("session", () => sessions++);
      socket.resume().write("GET / HTTP/1.0\r\n\r\n");
      await once(socket, "close");
      assert.equal(sessions, 0, `${address} with ${maxVersion}`);
    }
});

step("`lantern member join` takes the same kind of link, with nothing else", async () => {
  const reply = await lantern("member", "join", "--dir", "typed", `<${await linkTo("typed", app)}>`);
  await org("accept", reply);
  await federation.send("typed", "To the command line.");
  await until("the alert", async () =>
    (await lantern("member", "run", "--once", "--dir", "typed")).includes("To the command line."),
  );
});

step("new files are used once every tab has been closed, and her alerts stay", async () => {
  await page.evaluate(() => navigator.serviceWorker.ready);
  listEdit("words-en.js", 'alerts: "Alerts"', 'alerts: "Newer alerts"');
  edit("words-en.js", 'alerts: "Alerts"', 'alerts: "Newer alerts"');
  edit("service-worker.js", '"version":"', '"version":"newer');
  await until("the newer app", async () => {
    await page.evaluate(async () => (await navigator.serviceWorker.ready).update());
    await page.close();
    page = await phone.newPage();
    await page.goto(app);
    await card(page, "Through nginx").waitFor();
    return page.getByRole("heading", { name: "Newer alerts" }).isVisible();
  });
});

step("a running app follows the directory to relays that show their own certificates", async () => {
  await federation.setWebAddresses(relays.map((it) => `https://${it.public_address}`));
  await federation.send("you", "Under the new directory.");
  await card(page, "Under the new directory").waitFor();
  await stopNginx();
  await federation.send("you", "Without nginx.");
  await card(page, "Without nginx").waitFor();
  await page.reload();
  await status(page, "Up to date");
});
