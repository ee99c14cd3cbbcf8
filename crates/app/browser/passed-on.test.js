// A desk's warning that two of her organizers pass on.

import assert from "node:assert/strict";
import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import { card, enrol, inspect, newPhone, notified, press, startBrowser, step, texts } from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
/** @type {ReturnType<typeof federation.start>[]} */
const agents = [];
after(() => Promise.all([browser.close(), ...agents.map((it) => it.kill()), federation.stop()]));
const { lantern } = federation;
const page = await (await newPhone(browser, { permissions: ["notifications"] })).newPage();

/** @param {string} dir */
const at =
  (dir) =>
  (/** @type {string[]} */ ...args) =>
    lantern("org", ...args, "--dir", dir);
const [desk, north, south] = ["desk", "north", "south"].map(at);
/** @param {string} dir @param {string[]} args */
const invitation = (dir, ...args) => until("an invitation", () => at(dir)("invite", ...args).catch(() => ""));
/** @param {string[]} args */
const warn = async (...args) =>
  String(JSON.parse(await desk("send", "--pass-on", "--wait", "--json", ...args)).alert);

step("two organizers follow a desk, and she joins both", async () => {
  const names = { desk: "Safety desk", north: "North", south: "South" };
  for (const [dir, name] of Object.entries(names)) {
    await at(dir)("init", "--name", name, "--roster", "5");
    await lantern("fed", "add-organizer", `${dir}/request.json`, "--in", "3", "--yes", "--dir", ".");
    await federation.publish();
  }
  for (const dir of Object.keys(names)) {
    await at(dir)("join", "directories");
    agents.push(federation.start("org", "run", "--dir", dir, "--listen", "127.0.0.1:0"));
  }
  for (const dir of ["north", "south"]) {
    const link = String((await invitation(dir, "ana")).match(/http\S+/));
    await enrol(page, link, at(dir));
    const followed = JSON.parse(await at(dir)("follow", await invitation("desk", dir), "--json"));
    await desk("accept", followed.reply);
  }
  for (const organizer of [north, south]) {
    const standing = async () => JSON.parse(await organizer("following", "--json")).desks[0].standing;
    await until("the desk's word", async () => (await standing()) === "active");
  }
});

step("it rings once, is listed once, and never calls the desk verified", async () => {
  const first = await warn("--all", "The river is rising.");
  const alert = card(page, "The river is rising.");
  await alert.getByText(/Also came from .?(North|South)/).waitFor();
  assert.deepEqual(await texts(page), ["The river is rising."]);
  const shown = String(await alert.textContent());
  assert.match(shown, /(North|South).? says that it is from .?Safety desk.?\. This phone cannot check that/);
  assert.match(shown, /Verified that .?(North|South).? passed it on/);
  const rung = async () => JSON.stringify(await notified(page)).split("The river is rising.").length - 1;
  await until("the notification", rung);
  assert.equal(await rung(), 1);
  await inspect(page, "passed-on");

  await warn("--corrects", first, "The river is falling.");
  await card(page, "The river is falling.").getByText("Also came from").waitFor();
  assert.deepEqual(await texts(page), ["The river is falling.", "The river is rising."]);
  await alert.getByText("Corrected later").waitFor();
});

step("it says so in Spanish too", async () => {
  await press(page, "Español");
  await card(page, "The river is falling.")
    .getByText(/dice que es de .?Safety desk/)
    .waitFor();
});
