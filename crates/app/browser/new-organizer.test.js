// A member opens the link of an organizer whose listing is published, but has yet to take effect.

import assert from "node:assert/strict";
import { cpSync, renameSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { startFederation, until } from "./federation.js";
import { enrol, newPhone, startBrowser } from "./member.js";

const browser = await startBrowser();
const federation = await startFederation();
/** @type {ReturnType<typeof federation.start> | undefined} */
let agent;
after(() => Promise.all([browser.close(), agent?.kill(), federation.stop()]));
const { lantern, root } = federation;

test("she can join a newly published organizer", async () => {
  const page = await (await newPhone(browser)).newPage();
  await enrol(page, federation.link, federation.org);
  await page.evaluate(`import("./connection.js").then((it) => it.ask({ do: "carry", by_hand: false }))`);
  const served = join(root, "directories");
  cpSync(served, join(root, "earlier"), { recursive: true });
  await lantern("org", "init", "--dir", "new", "--name", "New", "--roster", "5");
  await lantern("fed", "add-organizer", "new/request.json", "--in", "3600", "--yes", "--dir", ".");
  await lantern("fed", "publish", "--dir", ".");
  await lantern("org", "join", "directories", "--dir", "new");
  // Nobody has copied the folder to the app's address again.
  renameSync(served, join(root, "later"));
  renameSync(join(root, "earlier"), served);
  agent = federation.start("org", "run", "--dir", "new", "--listen", "127.0.0.1:0");
  const printed = await until("an invitation", () =>
    lantern("org", "invite", "ana", "--dir", "new").catch(() => ""),
  );
  // The second is in a page of a later round than the publishing.
  for (const text of ["First notice", "Second notice"]) await federation.send("you", text);
  await page.getByText("Second notice").first().waitFor();
  await page.goto(String(printed.match(/http\S+/)));
  const offer = page.locator("#offer");
  const joins = offer.getByRole("button", { name: "Join", exact: true });
  await joins.or(offer.getByText("does not list this organizer")).waitFor();
  assert.ok(await joins.isVisible());
});
