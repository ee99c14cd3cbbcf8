// She is shown what she is deciding, and nothing that she has typed is dropped unsaid.
// Each test stands alone, in a new tab of the same cluster.

import assert from "node:assert/strict";
import {
  answer,
  button,
  card,
  colleague,
  compared,
  demo,
  go,
  inbox,
  inspect,
  lastPreview,
  org,
  page,
  paste,
  printSlips,
  question,
  reaches,
  reachesOnly,
  scene,
  see,
  write,
} from "./session.js";

const FIVE = ["ada", "bashir", "chen", "dee", "eli"];
const message = (tab = page) => tab.getByLabel("Message");
const spanish = (tab = page) => tab.getByRole("textbox", { name: /^Text for/ });
const now = () => page.getByRole("radio", { name: "Now" }).check();
const several = (tab = page) => tab.getByRole("radio", { name: "Several" }).check();
/** @param {string} id @returns {import("../web/api.js").Listed} */
const listed = (id) => JSON.parse(org("people", "--json", "--search", id));
/** @param {object} draft @returns {Promise<string>} the alert's id */
const send = async (draft) => (await demo.api("alerts", draft)).alert;
/** @param {object} to @param {string} text */
const schedule = (to, text, more = {}) => send({ to, text, send_in_ms: 7_200_000, ...more });
/** @param {string} text */
const inSpanish = (text) => ({ texts: { field: "Language", variants: [{ values: ["es"], text }] } });

/** @param {string} text @param {string} name */
async function press(text, name, tab = page) {
  await tab.getByRole("link", { name: "Sent", exact: true }).click();
  await card(text, tab).getByRole("button", { name }).click();
  await message(tab).waitFor();
}

/** @param {string} name */
async function editPerson(name) {
  await go("People");
  await button(`Edit: ${name}`).click();
  await button("Save").waitFor();
}

/** @param {string} id @param {string[]} details */
function enrol(id, ...details) {
  org("add", id, ...details);
  org("accept", demo.join(id, org("invite", id)));
  demo.run(id);
}

for (const id of ["dee", "eli", "fay"]) enrol(id);
org("add", "ada", "--field", "Language=es");
const maria = await colleague("Maria");

scene("a conflict names everyone in whom two long audiences differ, taken in or left out", async () => {
  const cases = [
    { to: { people: FIVE }, swap: "Include", text: "Rent", readers: ["ada", "fay"], spared: "eli" },
    {
      to: { everyone: true, except_people: FIVE.slice(1) },
      swap: "Leave out",
      text: "Keys",
      readers: ["ada", "eli"],
      spared: "fay",
    },
  ];
  for (const { to, swap, text, readers, spared } of cases) {
    await schedule({ mix: to }, `${text} one.`);
    await press(`${text} one`, "Edit");
    await message().fill(`${text} two.`);
    await now();
    await press(`${text} one`, "Edit", maria);
    await several(maria);
    await maria.getByRole("button", { name: /^Remove: .?eli/ }).click();
    await maria.getByRole("searchbox", { name: "Look for" }).fill("fay");
    await maria.locator("#mix-match option:checked", { hasText: "fay" }).waitFor({ state: "attached" });
    for (const name of [swap, "Save changes"]) await maria.getByRole("button", { name }).click();
    if (to.everyone) await answer("Yes, send", maria);
    await maria.waitForURL(/#sent$/);
    await button("Send").click();
    await question().waitFor();
    const words = await question().innerText();
    for (const name of ["Maria", "eli", "fay"]) assert.match(words, new RegExp(name));
    const whoIsIn = (/** @type {string} */ cell) => cell.match(/eli|fay/g)?.join();
    assert.deepEqual((await compared("eli")).map(whoIsIn), ["eli", "fay", "eli"]);
    if (to.people) await inspect("conflict");
    await answer("Add my changes to theirs");
    await button("Send").click();
    await reachesOnly(`${text} two.`, readers, [spared]);
  }
});

scene("Correct starts from a colleague's correction, so her translation stands", async () => {
  await send({ to: { people: ["ada", "chen"] }, text: "Hall at six.", ...inSpanish("Sala a las dos.") });
  await reaches("chen", "Hall at six.");
  // A phone can show it sooner. Correcting it before it is saved replaces it, and its card loses its button.
  await go("Sent");
  await card("a las dos").getByText("Saved for 2 of 2").waitFor();
  await press("a las dos", "Correct", maria);
  await spanish(maria).fill("Sala a las seis.");
  await maria.getByRole("button", { name: "Send", exact: true }).click();
  await answer("Yes, as it is", maria);
  await reaches("ada", "Sala a las seis.");
  await press("a las dos", "Correct:");
  await message().fill("Hall B at six.");
  await button("Send").click();
  await answer("Yes, as it is");
  await reachesOnly("Hall B at six.", ["chen"], ["ada"]);
  assert.equal(inbox("ada").split("a las dos").length - 1, 1);
});

scene("a correction that comes while hers is open can be combined with it", async () => {
  const to = { people: ["ada", "chen"] };
  const alert = await send({ to, text: "Yard at one.", ...inSpanish("Patio a la cena.") });
  await reaches("chen", "Yard at one.");
  await go("Sent");
  await card("Yard at one").getByText("Saved for 2 of 2").waitFor();
  await press("Yard at one", "Correct");
  await message().fill("Yard C at one.");
  await send({
    to: { recipients_of: alert },
    corrects: alert,
    text: "Yard at one.",
    ...inSpanish("Patio a la una."),
  });
  await button("Send").click();
  await answer("Add my changes to theirs");
  await button("Send").click();
  await answer("Yes, as it is");
  await reachesOnly("Yard C at one.", ["chen"], ["ada"]);
  assert.equal(inbox("ada").split("a la cena").length - 1, 1);
});

scene("a change that misses its time is a correction, whichever controls name the audience", async () => {
  org("add", "dee", "--group", "attic");
  /** @type {[string, object, () => Promise<unknown>][]} */
  const cases = [
    ["Gas", { mix: { people: ["dee", "eli"] } }, several],
    ["Oil", { people: ["dee", "eli"] }, several],
    [
      "Tar",
      { group: "attic" },
      () =>
        page
          .getByRole("radio", { name: "A group" })
          .check()
          .then(() => page.locator("#send-group").selectOption("attic")),
    ],
  ];
  for (const [text, to, choose] of cases) {
    const alert = await schedule(to, `${text} on Monday.`);
    await press(`${text} on Monday`, "Edit");
    await choose();
    await message().fill(`${text} on Tuesday.`);
    await page.locator("#sample").getByText("Tuesday").waitFor();
    org("edit", alert, "--at", "1s");
    await reaches("dee", `${text} on Monday.`);
    await message().fill(`${text} on Friday.`);
    await see("Your draft is now");
    await see("Your draft is now a correction");
    await button("Send").click();
    await answer("Yes, use mine");
    await reaches("dee", `${text} on Friday.`);
    assert.match(inbox("dee"), new RegExp(`CORRECTED LATER[^|]*\\| ${text} on Monday`));
  }
});

scene("if she had also left someone out, she is asked before he keeps the wrong text", async () => {
  const alert = await schedule({ mix: { people: ["dee", "eli"] } }, "Lift at one.");
  await press("Lift at one", "Edit");
  await several();
  await page.getByRole("button", { name: /^Remove: .?eli/ }).click();
  await see("Goes to 1 person");
  org("edit", alert, "--at", "1s");
  for (const phone of ["dee", "eli"]) await reaches(phone, "Lift at one.");
  await reachesOnly("Lift at one.", [], ["ada"]);
  await message().fill("Lift at two.");
  await see("Your draft is now a correction");
  await button("Send").click();
  await question().getByText("It leaves 1 person with an earlier text").waitFor();
  await answer("Yes, use mine");
  await reachesOnly("Lift at two.", ["dee"], ["eli"]);
  assert.match(inbox("dee"), /CORRECTED LATER[^|]*\| Lift at one/);
});

scene("so it is if a colleague swapped someone before it went", async () => {
  const alert = await schedule({ people: ["dee", "eli"] }, "Post at one.");
  await press("Post at one", "Edit");
  await see("Goes to 2 people");
  org("edit", alert, "--to", "dee", "--to", "fay", "--at", "1s");
  await reachesOnly("Post at one.", ["dee", "fay"], ["eli"]);
  await message().fill("Post at two.");
  await see("Your draft is now a correction");
  await button("Send").click();
  await question().getByText("It leaves 1 person with an earlier text").waitFor();
  await answer("Go back");
  await page.locator("#to-same input").check();
  await button("Send").click();
  await answer("Yes, use mine");
  await reachesOnly("Post at two.", ["dee", "fay"], ["eli"]);
  assert.match(inbox("fay"), /CORRECTED LATER[^|]*\| Post at one/);
});

scene("a change to a scheduled correction that was cancelled still corrects its original", async () => {
  const corrects = await send({ to: { people: ["dee", "eli"] }, text: "Van at one." });
  await reachesOnly("Van at one.", ["dee", "eli"], ["ada"]);
  const alert = await schedule({ recipients_of: corrects }, "Van at two.", { corrects });
  await press("Van at two", "Edit");
  await see("Goes to 2 people");
  await lastPreview();
  org("cancel", alert);
  await message().fill("Van at three.");
  await see("Your draft is now a correction");
  await button("Send").click();
  await answer("Yes, use mine");
  await reaches("eli", "Van at three.");
  assert.match(inbox("eli"), /CORRECTED LATER[^|]*\| Van at one/);
});

scene("during a conflict the preview counts those whom hers would reach", async () => {
  const alert = await schedule({ mix: { people: FIVE } }, "Bins one.");
  await press("Bins one", "Edit");
  await now();
  await see("Goes to 5 people");
  org("edit", alert, "--to", "ada", "--to", "fay");
  await message().fill("Bins two.");
  await page.locator("#sample").getByText("Bins two").waitFor();
  assert.match(await page.locator("#facts").innerText(), /Goes to 5 people/);
  await page.locator("#send-whom summary").click();
  await inspect("preview-conflict");
  await button("Send").click();
  await answer("Yes, use mine");
  await reachesOnly("Bins two.", FIVE, ["fay"]);
});

/** An alert that goes to Chen, and stays open because Dee's text cannot be made.
 * @param {number} send_in_ms @returns {Promise<{alert: string, text: string}>} */
async function heldForDee(send_in_ms) {
  for (const id of ["chen", "dee"]) org("add", id, "--field", "Door=one");
  const text = `Door {{Door}} (${send_in_ms}).`;
  const alert = await send({ to: { people: ["chen", "dee"] }, text, merge: true, send_in_ms });
  org("add", "dee", "--field", "Door=", "--new-values");
  const wasInTime = JSON.parse(org("sent", alert, "--json")).state === "scheduled";
  return wasInTime ? { alert, text } : heldForDee(2 * send_in_ms);
}

scene("a correction that a colleague's cancel has shrunk says so", async () => {
  const { alert, text } = await heldForDee(2000);
  await reaches("chen", text.replace("{{Door}}", "one"));
  await press(text, "Correct");
  await message().fill("Door two.");
  await page.locator("#sample").getByText("Door two").waitFor();
  await see("Goes to 2 people");
  await lastPreview();
  org("cancel", alert);
  await button("Send").click();
  await question()
    .getByText(/was for 2 people.*is cancelled/)
    .waitFor();
  await answer("Yes, send");
  await reachesOnly("Door two.", ["chen"], ["dee"]);
});

scene(
  "she is asked if the list changes after the preview, and again if it changes at the question",
  async () => {
    org("add", "bashir", "--group", "cellar");
    await write("A group", "Cellar arrears.");
    await page.locator("#send-group").selectOption("cellar");
    await see("Goes to 1 person");
    await lastPreview();
    org("add", "chen", "--group", "cellar");
    await button("Send").click();
    await question().getByRole("group", { name: "Now also" }).getByText("chen").waitFor();
    await inspect("drift");
    await demo.api("people", [{ id: "chen" }, { id: "fay", groups: ["cellar"] }]);
    await answer("Yes, send");
    await page.getByRole("alert").getByText("has changed since the preview").waitFor();
    await demo.api("people", [{ id: "fay" }]);
    await button("Send").click();
    await answer("Yes, send");
    await reachesOnly("Cellar arrears.", ["bashir"], ["chen", "fay"]);
  },
);

scene("a change of only the audience or the time is kept while she is elsewhere", async () => {
  await schedule({ people: ["ada"] }, "Roof soon.");
  await press("Roof soon", "Edit");
  await page.getByRole("radio", { name: "A person" }).check();
  await page.getByLabel("Find by name").fill("fay");
  await page.locator("#send-person option:checked", { hasText: "fay" }).waitFor({ state: "attached" });
  await schedule({ people: ["ada"] }, "Fence soon.");
  await press("Fence soon", "Edit");
  await now();
  await press("Roof soon", "Edit");
  assert.ok(await page.getByRole("radio", { name: "A person" }).isChecked());
  await inspect("other-drafts");
  await now();
  await button("Send").click();
  await page.waitForURL(/#sent$/);
  await go("Send");
  await page.getByRole("button", { name: /^Open.*Fence soon/ }).click();
  await button("Send").click();
  await reaches("ada", "Fence soon.");
  await reachesOnly("Roof soon.", ["fay"], ["ada"]);
});

/** @param {string} search */
async function openBatch(search, tab = page) {
  await tab.getByRole("link", { name: "People", exact: true }).click();
  await tab.getByLabel("Search", { exact: true }).fill(search);
  await tab.getByRole("button", { name: "Print invitations" }).click();
}

scene("Not printed spares the slips that a colleague has printed", async () => {
  for (const id of ["slip-jo", "slip-kit"]) org("add", id);
  await openBatch("slip-");
  await printSlips("");
  await openBatch("slip-jo", maria);
  await printSlips("", maria);
  const hers = await maria.locator("#slips code").innerText();
  if (await question(maria).isVisible()) await answer("Printed", maria);
  await answer("Not printed");
  await page.locator("#slips img").first().waitFor({ state: "detached" });
  assert.deepEqual(
    ["slip-jo", "slip-kit"].filter((id) => listed(id).has_invitation),
    ["slip-jo"],
  );
  await page.getByRole("group", { name: "Not withdrawn" }).getByText("slip-jo").waitFor();
  await inspect("not-withdrawn");
  org("accept", demo.join("jo", hers));
  demo.run("jo");
  org("send", "--to", "slip-jo", "Her slip worked.");
  await reaches("jo", "Her slip worked.");
});

scene("Escape answers neither whether slips printed nor who has an old phone", async () => {
  const pressEscape = async () => {
    await question().waitFor();
    for (let presses = 0; presses < 3; presses++) await page.keyboard.press("Escape");
  };
  org("add", "paper-lou");
  await openBatch("paper-");
  await printSlips("");
  await pressEscape();
  await answer("Not printed");
  await page.locator("#slips img").waitFor({ state: "detached" });
  assert.equal(listed("paper-lou").has_invitation, false);
  await button("Close").click();
  org("add", "mo");
  enrol("ned");
  org("accept", demo.join("ned", org("invite", "mo")));
  await paste(demo.join("mo-new", org("invite", "mo")));
  await pressEscape();
  await answer("Cut it off");
  await see("Cut off 1 person");
  org("send", "--all", "--yes", "--wait", "After the cut.");
  await reaches("ada", "After the cut.");
  assert.deepEqual([listed("ned").standing, inbox("ned").includes("After the cut")], ["not_invited", false]);
});

scene("long lists are whole wherever a decision hangs on them", async () => {
  const ids = Array.from({ length: 52 }, (_, n) => `shelter-${n}`);
  await demo.api(
    "people",
    ids.map((id, n) => ({ id, groups: ["shelter"], fields: { Language: `tongue ${n}` } })),
  );
  /** @type {{invitation: string}[]} */
  const slips = await demo.api("invitations", { ids: ids });
  await paste(slips.map((it) => demo.join("shelter", it.invitation)).join("\n"));
  await page
    .locator("#replies-result")
    .getByText(/^.?shelter-51/m)
    .waitFor();
  await button("Close").click();
  // As if the group were larger than a preview's first page.
  await page.route(/previews\?people=200&/, (route) =>
    route.continue({ url: route.request().url().replace("=200&", "=20&") }),
  );
  await write("A group", "Soup at noon.");
  await page.locator("#send-group").selectOption("shelter");
  await see("Goes to 52 people");
  await lastPreview();
  await page.locator("#send-whom summary").click();
  await button("Show more of the other 32").click();
  await page.locator("#send-names").getByText("shelter-51").waitFor();
  await page.unrouteAll();
  await page.getByText("Other languages").click();
  await page.locator("#texts-value").selectOption("es");
  await button("Add a text").click();
  await spanish().fill("Sopa.");
  await page.locator("#samples").getByText("tongue 51").waitFor();
  await editPerson("shelter-0");
  await button("Cut off the phone").click();
  await question().getByText("shelter-51").waitFor();
  await inspect("sharers");
});

scene("Sent says that an alert is corrected only once a correction is saved", async () => {
  await send({ to: { people: ["ada", "chen"] }, text: "Gate one." });
  await go("Sent");
  await card("Gate one").getByText("Saved for 2 of 2").waitFor();
  const relays = demo.relayPids();
  for (const pid of relays) process.kill(pid, "SIGSTOP");
  try {
    // Until then the agent still offers, and the relays would find the offers when they woke.
    await see("Not sending");
    for (const [from, to] of [
      ["Gate one", "Gate two."],
      ["Gate two", "Gate three."],
    ]) {
      await press(from, "Correct:");
      await message().fill(to);
      await button("Send").click();
      await card(to).getByText("Queued").waitFor();
      assert.doesNotMatch(await card("Gate one").innerText(), /Corrected by/);
    }
    await card("Gate three").getByRole("button", { name: "Cancel" }).click();
    await answer("Yes, cancel it");
    await card("Gate three").getByText("Cancelled", { exact: true }).waitFor();
  } finally {
    for (const pid of relays) process.kill(pid, "SIGCONT");
  }
  await reachesOnly("Gate t", [], ["ada", "chen"]);
  await card("Gate one").getByText("2 people may have this, and no correction").waitFor();
  assert.doesNotMatch(await card("Gate one").innerText(), /Corrected by/);
  await inspect("uncorrected");
});

scene("an alert that waits after a handover is shown whole before it is sent", async () => {
  // The demo has no administrator to hand over, so the agent's answer is altered to what it would be.
  const alert = await schedule({ people: FIVE }, "Inherited.");
  await page.route(/\/alerts\?/, async (route) => {
    const json = await (await route.fetch()).json();
    for (const it of json.alerts) it.slowed ||= it.alert === alert;
    await route.fulfill({ json });
  });
  await go("Sent");
  await card("Inherited").getByText("Waits for you").waitFor();
  await card("Inherited").getByRole("button", { name: "Renew" }).click();
  await question().getByRole("group", { name: "Whom it is for" }).getByText("eli").waitFor();
  await inspect("inherited");
  await page.route(`**/alerts/${alert}/renew`, (route) => route.fulfill({ json: {} }));
  await answer("Yes, send");
  await page.getByText("Renewed.").waitFor();
  await page.unrouteAll({ behavior: "wait" });
});
