// Several people work one list, and old alerts are erased.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  copies,
  demo,
  go,
  inspect,
  logIn,
  org,
  page,
  reaches,
  reloadedBy,
  see,
  step,
  write,
} from "./session.js";

const HERS = "a passphrase of her own";

async function logOut() {
  await reloadedBy(() => button("Log out").click());
  await see("Your passphrase");
}

step("a helper sends under her own login, and cannot reach the organizer's settings", async () => {
  await logIn();
  await go("Settings");
  await page.getByLabel("Their name").fill("Maria");
  await page.getByLabel("Their passphrase").fill(HERS);
  await button("Add a login").click();
  await button("Remove: Maria").waitFor();
  await inspect("team");
  await logOut();
  await logIn(demo.url, "maria", HERS);
  await write("Everyone", "Leaflets on Saturday.");
  await button("Send").click();
  await answer("Yes, send");
  await card("Leaflets")
    .getByText(/By .Maria/)
    .waitFor();
  await reaches("ada", "Leaflets on Saturday.");
  await go("Settings");
  await see("Export people");
  assert.equal(await button("Download a backup").count(), 0);
  await inspect("helper");
});

step("she exports the list, which imports again unchanged, and the alerts with their sender", async () => {
  /** @param {string} name */
  const exported = async (name) => {
    const [download] = await Promise.all([page.waitForEvent("download"), button(name).click()]);
    assert.match(download.suggestedFilename(), /\.xlsx$/);
    return download.path();
  };
  org(
    "add",
    "007",
    "--name",
    "Inés",
    "--group",
    "Strike, 2030",
    "--field",
    "Note==1+1",
    "--field",
    "Phone=+44 7700",
  );
  org("opt-out", "chen");
  const { changes, problem } = JSON.parse(
    org("import", await exported("Export people"), "--preview", "--json"),
  );
  assert.deepEqual([problem, changes], [null, { added: 0, updated: 0, unchanged: 4 }]);
  const options = ["--preview", "--header-row", "1", "--id", "alert"];
  assert.match(
    org("import", await exported("Export sent alerts"), ...options),
    /Maria.*Leaflets|Leaflets.*Maria/,
  );
});

step("a login that is removed is logged out at once", async () => {
  org("logins", "--remove", "Maria");
  await see("Your passphrase");
});

step("an alert is erased by hand, and others after a set time", async () => {
  await page.goto("about:blank");
  await logIn();
  org("send", "--to", "ada", "Second alert.");
  await go("Sent");
  await card("Leaflets").getByRole("button", { name: "Erase" }).click();
  await answer("Erase");
  await card("Leaflets").waitFor({ state: "detached" });
  assert.equal(copies("Leaflets"), 0);
  await card("Second alert").getByText("Saved for 1 of 1").waitFor();
  await go("Settings");
  await page.getByLabel("Erase all from before").fill("2099-01-01");
  await button("Erase now").click();
  await page.getByRole("group", { name: "These go now" }).getByText("Second alert.").waitFor();
  await answer("Erase");
  await see("Alerts erased: 2.");
  await page.getByLabel("Erase each alert after").fill("30");
  await go("People");
  await go("Settings");
  await see("That number is not set yet");
  await button("Set").click();
  await answer("Erase");
  await see("Alerts are erased after 30 days.");
  await page.reload();
  await see("Automatic backups are off");
  assert.equal(await page.getByLabel("Erase each alert after").inputValue(), "30");
});
