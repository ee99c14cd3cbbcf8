// Joining and leaving while something else is under way.

import { after } from "node:test";
import { startFederation, until } from "./federation.js";
import {
  confirm,
  enrol,
  newPhone,
  press,
  see,
  startBrowser,
  step,
  visit,
  visitAdvanced,
  workerOf,
} from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
after(() => Promise.all([browser.close(), federation.stop()]));
const { org } = federation;

/** @param {import("playwright-core").Page} page */
async function leaveAndErase(page) {
  await visitAdvanced(page);
  // A view that was on its way can tick it again for a moment, which `uncheck` takes for a failure.
  await page.locator("#by-hand").click();
  await visit(page, "organizers");
  await press(page, /^Leave: /);
  await confirm(page, "Leave");
  await visit(page, "settings");
  await press(page, "Erase everything");
  await confirm(page, "Erase everything");
}

step("a leave reaches the organizer although she erases everything at once", async () => {
  const page = await (await newPhone(browser)).newPage();
  await enrol(page, await org("invite", "quick"), org);
  await leaveAndErase(page);
  await see(page, "This browser gets no alerts");
  await until("her leave", async () => /"left"/.test(await org("replies", "--json")));
});

step("so it does if the leave still waits for a slow disk", async () => {
  const page = await (await newPhone(browser)).newPage();
  await enrol(page, await org("invite", "slow"), org);
  const keeper = await workerOf(page, "keeper.js");
  await keeper.evaluate(`import("./storage.js").then(({ Storage: { prototype } }) => {
    const { write } = prototype;
    self.listener = new BroadcastChannel("lantern /");
    const erasing = new Promise((go) => listener.onmessage = (it) => it.data.command?.do === "erase" && go());
    prototype.write = function (...args) { return erasing.then(() => write.apply(this, args)) };
  })`);
  await leaveAndErase(page);
  await see(page, "This browser gets no alerts");
  await until("her leave", async () => (await org("replies", "--json")).match(/"left"/g)?.length === 2);
});

step("she is asked again if it cannot be sent", async () => {
  const phone = await newPhone(browser);
  const page = await phone.newPage();
  await enrol(page, await org("invite", "unheard"), org);
  await phone.route("**/v1/drop", (it) => it.abort());
  await leaveAndErase(page);
  await see(page, "An organizer has not been told that you left");
  await confirm(page, "Erase everything");
  await see(page, "This browser gets no alerts");
});

step("an offer that another tab's join has outdated asks whom it is for", async () => {
  const phone = await newPhone(browser);
  const [first, second] = [await phone.newPage(), await phone.newPage()];
  await second.goto(await org("invite", "second"));
  await second.getByRole("button", { name: "Join", exact: true }).waitFor();
  await enrol(first, await org("invite", "first"), org);
  await press(second, "Join");
  await second
    .locator("#offer")
    .getByRole("button", { name: /someone else/i })
    .click();
  await second.locator("#offer").waitFor({ state: "hidden" });
});
