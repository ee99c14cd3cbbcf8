// Enrolment: invitations out on paper, and reply codes back.

/** @import {Identified, Listed, Named, PeoplePage, Status} from "./api.js" */
import { asSeen, findPerson, get, Problem, post } from "./api.js";
import { asked, confirmed } from "./decide.js";
import { $, act, complain, make, names, number, own, people } from "./dom.js";

/** Twenty sheets of paper. */
const BATCH = 120;
const CODES_IN_A_REQUEST = 2000;
const SHOWN_OUTCOMES = 20;
const [dialog, nextBatch, note] = [
  $("dialog", "invitations"),
  $("button", "invitations-next"),
  $("p", "invitations-note"),
];
const [codes, result] = [$("textarea", "codes"), $("div", "replies-result")];
const [renewal, slips] = [$("button", "invitations-renew"), $("ul", "slips")];
/** Those whose slips are shown, as they were then. @type {string[]} */
let shown = [];
/** The uids of those of the batch who had no invitation before. @type {Set<string>} */
let uninvited = new Set();
let showNext = async () => {};
/** Reads the batch that is shown again. */
let showAgain = async () => {};

/** @param {Named} it */
const slipHead = ({ id, name }) => make("p", {}, make("strong", {}, own(name)), " ", own(id));

/** Makes their invitations, which marks them as invited. @param {string[]} ids */
async function show(ids, renew = false) {
  /** @type {(Named & {uid: string, version: string, invitation: string})[]} */
  const invited = await post("invitations", { ids, renew }).catch(async (problem) => {
    if (!(problem instanceof Problem) || ![404, 409].includes(problem.status)) throw problem;
    if (renew)
      throw new Error(
        `Nothing was withdrawn: ${problem.message}. A slip may have been answered, so look at the list.`,
      );
    await showAgain();
    throw new Error("Someone changed the list meanwhile. Check it, and try again.");
  });
  /** @type {string[]} */
  const pictures = await post(
    "qr",
    invited.map((it) => it.invitation),
  );
  /** @type {Status} */
  const { organizer } = await get("status");
  const made = invited.map(({ id, name, invitation }, index) =>
    make(
      "li",
      {},
      slipHead({ id, name }),
      make("img", {
        src: `data:image/svg+xml,${encodeURIComponent(pictures[index])}`,
        alt: `QR code for ${name || id}`,
      }),
      make(
        "p",
        { className: "hint" },
        "For alerts from ",
        own(organizer?.name ?? ""),
        invitation.startsWith("http")
          ? ", scan this with your phone's camera"
          : ", join Lantern with this code",
        ", and hand back the reply code. It works once.",
      ),
      make("code", {}, invitation),
    ),
  );
  open(invited.map(asSeen), made, true);
  return invited;
}

/** @param {string[]} ids @param {HTMLLIElement[]} items @param {boolean} areMade */
function open(ids, items, areMade) {
  slips.replaceChildren(...items);
  [shown, renewal.hidden] = [ids, !areMade];
  complain(dialog, "");
  dialog.showModal();
}

/** @param {Listed} listed */
export async function inviteOne(listed) {
  // The list may have been on the screen for hours.
  const now = (await findPerson(listed.uid)) ?? listed;
  const { person, standing, shares_phone_with } = now;
  const shared = `It is shared with ${names(shares_phone_with)}, and you will then be asked about that. `;
  const text =
    "The old phone gets alerts until you enter the new phone's reply code. " +
    (shares_phone_with.length > 0 ? shared : "") +
    "If it was stolen, cut it off first, under Edit.";
  if (
    standing === "enrolled" &&
    !(await confirmed(`Invite a new phone for ${names([person])}?`, text, "Invite"))
  )
    return;
  nextBatch.hidden = true;
  note.textContent = "Hand it over in person: it works for whoever answers it first.";
  showAgain = async () => {};
  await show([asSeen(now)]);
}

/** Those whom the list's filter leaves and who have not enrolled, a batch at a time. Nobody is
 * invited until her batch is printed.
 * @param {Record<string, string | boolean>} filter */
export async function inviteEveryone(filter, from = 0, done = 0) {
  if (filter.enrolled || filter.opted_out)
    throw new Error(
      `Everyone shown has ${filter.enrolled ? "enrolled" : "opted out"}, so there is nobody to invite.`,
    );
  const query = { ...filter, enrolled: false, opted_out: false, from, limit: BATCH, count: true };
  /** @type {PeoplePage} */
  const page = await get("people", query);
  if (page.people.length === 0) throw new Error("There is nobody left here to invite.");
  const [end, all] = [done + page.people.length, done + Number(page.found)];
  note.textContent =
    `Numbers ${number(done + 1)} to ${number(end)} of the ${number(all)} shown who have not enrolled. ` +
    "Print makes their codes. Cut them apart and hand each over in person: it works for whoever answers it first.";
  nextBatch.hidden = end === all;
  showNext = () => inviteEveryone(filter, page.next ?? 0, end);
  showAgain = () => inviteEveryone(filter, from, done);
  uninvited = new Set(page.people.filter((it) => !it.has_invitation).map((it) => it.uid));
  open(
    page.people.map(asSeen),
    page.people.map((it) => make("li", {}, slipHead(it.person))),
    false,
  );
}

export function openReplies() {
  result.replaceChildren();
  complain(codes, "");
  $("dialog", "replies").showModal();
}

/**
 * @typedef {Named & {outcome: string, code: string, reason: string, people: Named[],
 *   shares_phone_with?: Named[], left_on_old_phone?: (Identified & {phone_version: string})[]}} Outcome
 */

/** @param {Outcome} it */
function called(it) {
  const notes = [
    it.outcome === "replaced" && "new phone",
    it.shares_phone_with?.length && `shares a phone with ${names(it.shares_phone_with)}`,
  ].filter(Boolean);
  return names([it]) + (notes.length ? ` (${notes.join("; ")})` : "");
}

/** @param {string} start @param {string[]} who */
function summary(start, who) {
  const listed = [...who.slice(0, SHOWN_OUTCOMES), ...(who.length > SHOWN_OUTCOMES ? ["…"] : [])];
  return make(
    "p",
    { className: "notice", hidden: !who.length },
    `${start} ${people(who.length)}: ${listed.join(", ")}`,
  );
}

/** @param {Outcome[]} outcomes */
function showOutcomes(outcomes) {
  const of = (/** @type {string[]} */ ...kinds) => outcomes.filter((it) => kinds.includes(it.outcome));
  const rejected = of("rejected");
  const reasons = rejected
    .slice(0, SHOWN_OUTCOMES)
    .map((it) => make("li", {}, `${it.code.slice(0, 26)}…: ${it.reason}`));
  const leavers = of("opted_out").flatMap((it) => it.people.map((one) => names([one])));
  result.replaceChildren(
    summary("Enrolled", of("enrolled", "replaced").map(called)),
    summary("Already enrolled,", of("already_enrolled").map(called)),
    summary("Marked as opted out,", leavers),
    make(
      "div",
      { className: "warning", hidden: !rejected.length },
      `${number(rejected.length)} not accepted, and left in the box:`,
      make("ul", {}, ...reasons),
    ),
  );
  codes.value = rejected.map((it) => it.code).join("\n");
}

/** Those who shared a phone that was replaced, and have not moved with it. @param {Outcome[]} outcomes */
async function askAboutOldPhones(outcomes) {
  const replaced = outcomes.filter((it) => it.outcome === "replaced");
  const settled = new Set(replaced.map((it) => it.id));
  for (const moved of replaced) {
    const left = moved.left_on_old_phone?.filter((it) => !settled.has(it.id)) ?? [];
    if (left.length === 0) continue;
    for (const { id } of left) settled.add(id);
    const title = `The old phone of ${names([moved])} still gets alerts for ${names(left)}`;
    const text = "If it is lost or has changed hands, cut it off, and invite them to a new one.";
    if (!(await asked(title, text, ["Cut it off"], "They still use it"))) continue;
    const isDone = await cutsOff(left.map((it) => ({ uid: it.uid, version: it.phone_version })));
    const refusal = `Not cut off, since something changed meanwhile: ${names(left)}. Look at them under People.`;
    const who = left.map((it) => names([it]));
    result.append(isDone ? summary("Cut off", who) : make("p", { className: "warning" }, refusal));
  }
}

async function accept() {
  // The agent finds the codes. A long text is only cut into requests where one begins.
  const pieces = codes.value.split(/(?=lantern:)/i);
  /** @type {Outcome[]} */
  const outcomes = [];
  for (let done = 0; done < pieces.length; done += CODES_IN_A_REQUEST) {
    result.textContent = `${number(done)} of ${number(pieces.length)}…`;
    const text = pieces.slice(done, done + CODES_IN_A_REQUEST).join("");
    outcomes.push(...(await post("replies", [text]).finally(() => result.replaceChildren())));
  }
  if (!outcomes.some((it) => it.code)) throw new Error("There is no code here. Each begins with lantern:");
  showOutcomes(outcomes);
  await askAboutOldPhones(outcomes);
}

/** Not if any of them has changed since. @param {{uid: string, version: string}[]} some */
const cutsOff = (some) =>
  post("cut-offs", { ids: some.map(asSeen), others: "keep" }).then(
    () => true,
    (problem) => {
      if (!(problem instanceof Problem && [404, 409].includes(problem.status))) throw problem;
      return false;
    },
  );

act($("form", "replies-form"), accept);
act(nextBatch, () => showNext());
act($("button", "invitations-print"), async () => {
  const made = renewal.hidden ? (await show(shown)).filter((it) => uninvited.has(it.uid)) : [];
  await Promise.all([...slips.querySelectorAll("img")].map((it) => it.decode()));
  print();
  // A page hears the same of a print that is cancelled as of one that is made.
  const text = `If not, the new codes of ${people(made.length)} are withdrawn, and they count as not invited.`;
  if (made.length === 0 || !(await asked("Did the slips print?", text, ["Not printed"], "Printed"))) return;
  const kept = [];
  if (!(await cutsOff(made))) for (const one of made) if (!(await cutsOff([one]))) kept.push(one);
  await showAgain();
  if (kept.length > 0)
    throw new Error(`Not withdrawn, since they answered or were changed meanwhile: ${names(kept)}.`);
});
act(renewal, async () => {
  const text = "Copies that you have already handed out stop working. Do this if one was lost.";
  if (await confirmed(`Withdraw the invitations of ${people(shown.length)}?`, text, "Withdraw"))
    await show(shown, true);
});
