// In Settings: who can unlock Lantern and who did, what follows a removal, and a login's own passphrase.

import { get, logIn, post, saveAs, session } from "./api.js";
import { confirmed } from "./decide.js";
import { $, act, isolated, make, offer, own, smallButton } from "./dom.js";
import { time } from "./time.js";

/**
 * @typedef {{name: string, state: "named" | "ready" | "suspended"}} Deputy
 * @typedef {{deputies: Deputy[], former: {name: string, at_ms: number}[], steps: string[],
 *   unlocks: {name: string | null, at_ms: number}[]}} Deputies
 */

const STATES = {
  named: "can unlock once she has logged in and chosen a passphrase under Settings",
  ready: "can unlock",
  suspended: "is suspended until you name her again",
};
const [form, chosen] = [$("form", "deputies"), $("select", "new-deputy")];
const changed = () => dispatchEvent(new Event("deputieschange"));

/** @param {string} name */
export async function removeDeputy(name) {
  const text = [
    "Her login goes too, and Lantern's files get a new key. With a very long list, alerts wait some seconds for that.",
    "What she left unsent waits in Sent, for you to renew or cancel.",
    "If she could unlock, you will be shown how to make any copy that she kept useless for reading or sending alerts.",
  ];
  if (!(await confirmed(`Remove the deputy ${isolated(name)}?`, text, "Remove"))) return;
  await post("deputies", [name], "DELETE").finally(changed);
}

/** Returns the deputies' names. @param {string[]} logins */
export async function showDeputies(logins) {
  /** @type {Deputies} */
  const { deputies, former, steps, unlocks } = await get("deputies");
  const line = (/** @type {Deputy} */ { name, state }) =>
    make(
      "li",
      { className: "row" },
      make("span", { className: "grow" }, own(name), ` ${STATES[state]}.`),
      smallButton("Remove deputy", name, () => removeDeputy(name)),
    );
  const items = (/** @type {string[]} */ texts) => texts.map((it) => make("li", {}, it));
  const names = deputies.map((it) => it.name);
  const suspended = deputies.filter((it) => it.state === "suspended").map((it) => it.name);
  const candidates = [...suspended, ...logins.filter((it) => !names.includes(it))];
  $("ul", "deputy-list").replaceChildren(...deputies.map(line));
  offer(chosen, [["", "Choose…"], ...candidates.map((it) => [it, it])]);
  $("details", "unlocks").hidden = unlocks.length === 0;
  $("ul", "unlock-list").replaceChildren(
    ...items(unlocks.map((it) => `${time(it.at_ms)}, by ${it.name ? `deputy ${isolated(it.name)}` : "you"}`)),
  );
  $("form", "former").hidden = former.length === 0;
  $("p", "former-names").textContent = former
    .map((it) => `${isolated(it.name)} was removed on ${time(it.at_ms)}.`)
    .join(" ");
  $("ol", "former-steps").replaceChildren(...items(steps));
  return names;
}

act(form, async () => {
  await post("deputies", { name: chosen.value, owner_passphrase: $("input", "owner-passphrase").value });
  form.reset();
  changed();
});
act($("form", "former"), async () => {
  const { key, request } = await post("device-key");
  saveAs(new Blob([request]), "request.json");
  $("p", "former-notice").textContent = `The new key, to confirm by voice, is ${key}`;
});
act($("button", "trust-former"), async () => {
  const text = "If she ever copied Lantern's files, she can go on reading your alerts and sending as you.";
  if (!(await confirmed("Keep this device's key?", text, "Keep it"))) return;
  await post("deputies/former", {}, "DELETE");
  changed();
});
act($("form", "own-passphrase"), async () => {
  const [passphrase, new_passphrase, again] = ["old", "new", "again"].map(
    (it) => $("input", `own-${it}`).value,
  );
  $("p", "own-notice").textContent = "";
  if (new_passphrase !== again) throw new Error("The two new passphrases differ.");
  await post("passphrase", { name: session.name, passphrase, new_passphrase });
  $("form", "own-passphrase").reset();
  await logIn(session.name ?? "", new_passphrase);
  $("p", "own-notice").textContent = "Changed.";
  // A request in between may have brought up the login.
  dispatchEvent(new Event("loggedin"));
});
