// Who has joined and left, and the replies that wait for her decision.

/** @import {Identified} from "./api.js" */
import { asSeen, get, post } from "./api.js";
import { confirmed, wholeList } from "./decide.js";
import { $, act, make, nameAndId, names, people, smallButton } from "./dom.js";
import { enterCodes } from "./enrol.js";
import { time } from "./time.js";

/** @typedef {Identified & {kind: string, phone_version: string, text: string, codes: string[]}} Question */

const HAPPENED = { joined: "joined", changed_phone: "changed phones", left: "left" };
const [dialog, acceptAll] = [$("dialog", "joined"), $("button", "accept-old-slips")];
/** Old slips that have one answer each. @type {Question[]} */
let plain = [];

/** @param {string[]} codes */
function accept(codes) {
  dialog.close();
  enterCodes(codes);
}

/** @param {Question} it */
async function cutOff(it) {
  const text = "The phone that was enrolled gets no more of their alerts. Then invite them again.";
  if (!(await confirmed(`Cut off the phone of ${names([it])}?`, text, "Cut off"))) return;
  const ids = [asSeen({ uid: it.uid, version: it.phone_version })];
  const { cut_off } = await post("cut-offs", { ids, others: "keep" }).finally(show);
  if (cut_off.length > 0) return;
  throw new Error(
    `That phone has already left, which opted ${names([it])} out. ` +
      "If it was not theirs, opt them back in under Edit, and invite them again.",
  );
}

/** @param {Question} it */
function question(it) {
  const [who, mayAccept] = [
    it.name || it.id,
    ["new_phone", "old_slip", "two_phones", "after_leaving"].includes(it.kind),
  ];
  /** @param {string} code */
  const answer = (code) =>
    make(
      "p",
      {},
      make("code", {}, code),
      " ",
      smallButton("Accept", who, () => accept([code])),
    );
  return make(
    "li",
    { className: "stack" },
    make("p", { className: "warning" }, `${nameAndId(it)}: ${it.text}`),
    ...(mayAccept ? it.codes.map(answer) : []),
    make(
      "div",
      { className: "row" },
      ...(it.kind === "answered_twice"
        ? [smallButton("Cut off the first phone", who, () => cutOff(it))]
        : []),
      smallButton("Dismiss", who, () => post("replies", it.codes, "DELETE").finally(show)),
    ),
  );
}

async function show() {
  /** @type {{questions: Question[], recent: (Identified & {what: keyof typeof HAPPENED, at_ms: number})[]}} */
  const { questions, recent } = await get("replies");
  const lines = recent.map((it) => `${time(it.at_ms)}: ${nameAndId(it)} ${HAPPENED[it.what]}`);
  if (lines.length === 0) lines.push("Nobody has joined or left lately.");
  $("ul", "joined-questions").replaceChildren(...questions.map(question));
  $("ul", "joined-recent").replaceChildren(...lines.map((it) => make("li", {}, it)));
  plain = questions.filter((it) => it.kind === "old_slip" && it.codes.length === 1);
  acceptAll.hidden = plain.length < 2;
}

export async function openJoined() {
  await show();
  dialog.showModal();
}

act(acceptAll, async () => {
  const text = "Do this only if nobody else has had their slips, or a copy of Lantern's files.";
  const body = [text, wholeList("They are", plain.map(nameAndId))];
  if (await confirmed(`Enrol ${people(plain.length)}?`, body, "Enrol"))
    accept(plain.flatMap((it) => it.codes));
});
