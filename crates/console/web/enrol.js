// Enrolment: invitations out on paper, and reply codes back.

/** @import {Identified, Listed, Named, PeoplePage, Status} from "./api.js" */
import { asSeen, findPerson, get, Problem, post, sharers } from "./api.js";
import { confirmed, guardUnload, insisted, paragraphs, wholeList } from "./decide.js";
import { $, act, complain, make, nameAndId, names, number, own, people } from "./dom.js";

/** Twenty sheets of paper. */
const BATCH = 120;
const CODES_IN_A_REQUEST = 2000;
/** More people than this are named in a list, and not in a line. */
const IN_A_LINE = 20;
const [dialog, nextBatch, note] = [
  $("dialog", "invitations"),
  $("button", "invitations-next"),
  $("p", "invitations-note"),
];
const [codes, result] = [$("textarea", "codes"), $("div", "replies-result")];
const [renewal, slips] = [$("button", "invitations-renew"), $("ul", "slips")];
const kept = $("div", "invitations-kept");
/** Those whose slips are shown, as they were then. @type {(Identified & {version: string})[]} */
let shown = [];
/** Its slips are for the printer, whereas one person's can be handed over on the screen. */
let isBatch = false;
let showNext = async () => {};
/** Reads the batch that is shown again. */
let showAgain = async () => {};

/** @param {Named} it */
const slipHead = ({ id, name }) => make("p", {}, make("strong", {}, own(name)), " ", own(id));

/** Makes their invitations, which marks them as invited.
 * @param {"invitations" | "prints"} route @param {{uid: string, version: string}[]} some @param {boolean} renew */
const invite = (route, some, renew) =>
  post(route, { ids: some.map(asSeen), renew }).catch(async (problem) => {
    if (!(problem instanceof Problem) || ![404, 409].includes(problem.status)) throw problem;
    if (renew)
      throw new Error(
        `Nothing was withdrawn: ${problem.message}. A slip may have been answered, so look at the list.`,
      );
    await showAgain();
    throw new Error("Someone changed the list meanwhile. Check it, and try again.");
  });

/** @param {(Identified & {version: string, invitation: string})[]} invited */
async function show(invited) {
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
          ? ", scan this with your phone's camera, and press Join"
          : ", join Lantern with this code",
        ". Once you have joined, your phone tells the organizer by itself. It works once, so keep it private.",
      ),
      make("code", {}, invitation),
    ),
  );
  open(invited, made, true);
}

/** @param {typeof shown} some @param {HTMLLIElement[]} items @param {boolean} areMade */
function open(some, items, areMade) {
  slips.replaceChildren(...items);
  [shown, renewal.hidden] = [some, !areMade];
  $("button", "invitations-print").hidden = some.length === 0;
  kept.replaceChildren();
  complain(dialog, "");
  dialog.showModal();
}

/** @param {Listed} listed */
export async function inviteOne(listed) {
  // The list may have been on the screen for hours.
  const now = (await findPerson(listed.uid)) ?? listed;
  const { person, standing } = now;
  const text = [
    "The old phone gets alerts until you accept the new one, under Joined and left. If it was stolen, cut it off first, under Edit.",
    wholeList("You will then be asked about those who share it", (await sharers(now)).map(nameAndId)),
  ];
  if (
    standing === "enrolled" &&
    !(await confirmed(`Invite a new phone for ${names([person])}?`, text, "Invite"))
  )
    return;
  [nextBatch.hidden, isBatch] = [true, false];
  note.textContent = "Hand it over in person: it works for whoever answers it first.";
  showAgain = async () => {};
  await show(await invite("invitations", [now], false));
}

/** Narrows the list's filter to those who can be invited. @param {Record<string, string | boolean>} filter */
export function stillToJoin(filter) {
  if (filter.enrolled || filter.opted_out)
    throw new Error(
      `Everyone shown has ${filter.enrolled ? "enrolled" : "opted out"}, so there is nobody to invite.`,
    );
  return { ...filter, enrolled: false, opted_out: false };
}

/** Those whom the list's filter leaves and who have not enrolled, a batch at a time. Nobody is
 * invited until her batch is printed.
 * @param {Record<string, string | boolean>} filter */
export async function inviteEveryone(filter, from = 0, done = 0) {
  const query = { ...stillToJoin(filter), from, limit: BATCH, count: true };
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
  isBatch = true;
  open(
    page.people.map(({ uid, version, person }) => ({ uid, version, ...person })),
    page.people.map((it) => make("li", {}, slipHead(it.person))),
    false,
  );
}

export function openReplies() {
  result.replaceChildren();
  complain(codes, "");
  $("dialog", "replies").showModal();
}

/** As if she had pasted them, so that she is told and asked the same. @param {string[]} some */
export function enterCodes(some) {
  openReplies();
  codes.value = some.join("\n");
  $("form", "replies-form").requestSubmit();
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
  const title = `${start} ${people(who.length)}`;
  if (who.length > IN_A_LINE) return wholeList(title, who, "notice");
  return who.length > 0 && make("p", { className: "notice" }, `${title}: ${who.join(", ")}`);
}

/** Returns the codes that were rejected. @param {Outcome[]} outcomes */
function showOutcomes(outcomes) {
  const of = (/** @type {string[]} */ ...kinds) => outcomes.filter((it) => kinds.includes(it.outcome));
  const rejected = of("rejected");
  const reasons = rejected.map((it) => `${it.code.slice(0, 26)}…: ${it.reason}`);
  // Her leave code and her reply code can both say that she is opted out.
  const optedOut = of("opted_out").flatMap((it) => it.people);
  const leavers = [...new Map(optedOut.map((one) => [one.id, names([one])])).values()];
  result.replaceChildren(
    ...paragraphs([
      summary("Enrolled", of("enrolled", "replaced").map(called)),
      summary("Already enrolled,", of("already_enrolled").map(called)),
      summary("Marked as opted out,", leavers),
      wholeList(`${number(rejected.length)} not accepted, and left in the box`, reasons, "warning"),
    ]),
  );
  return rejected.map((it) => it.code);
}

/** Those who shared a phone that was replaced, and have not moved with it. @param {Outcome[]} outcomes */
async function askAboutOldPhones(outcomes) {
  const replaced = outcomes.filter((it) => it.outcome === "replaced");
  const settled = new Set(replaced.map((it) => it.id));
  for (const moved of replaced) {
    const left = moved.left_on_old_phone?.filter((it) => !settled.has(it.id)) ?? [];
    if (left.length === 0) continue;
    for (const { id } of left) settled.add(id);
    const title = `The old phone of ${names([moved])} still gets alerts for ${left.length > 3 ? people(left.length) : names(left)}`;
    const text = "If it is lost or has changed hands, cut it off, and invite them to a new one.";
    const body = [text, left.length > 3 && wholeList("They are", left.map(nameAndId))];
    if ((await insisted(title, body, ["They still use it", "Cut it off"])) !== "Cut it off") continue;
    const isDone = await cutsOff(left.map((it) => ({ uid: it.uid, version: it.phone_version })));
    const refusal = `Not cut off, since something changed meanwhile: ${names(left)}. Look at them under People.`;
    const who = left.map((it) => names([it]));
    result.append(
      ...paragraphs(isDone ? summary("Cut off", who) : make("p", { className: "warning" }, refusal)),
    );
  }
}

async function accept() {
  // The agent finds the codes. A long text is only cut into requests where one begins.
  const entered = codes.value;
  const pieces = entered.split(/(?=lantern:)/i);
  /** @type {Outcome[]} */
  const outcomes = [];
  for (let done = 0; done < pieces.length; done += CODES_IN_A_REQUEST) {
    result.textContent = `${number(done)} of ${number(pieces.length)}…`;
    const text = pieces.slice(done, done + CODES_IN_A_REQUEST).join("");
    outcomes.push(...(await post("replies", [text]).finally(() => result.replaceChildren())));
  }
  if (!outcomes.some((it) => it.code)) throw new Error("There is no code here. Each begins with lantern:");
  const typedSince = codes.value === entered ? [] : [codes.value.replace(entered, "")];
  codes.value = [...showOutcomes(outcomes), ...typedSince].join("\n");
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

async function printShown() {
  await Promise.all([...slips.querySelectorAll("img")].map((it) => it.decode()));
  print();
}

/** Makes the batch's codes, prints them, and takes them back if she says that they did not print.
 * @param {boolean} renew */
async function printBatch(renew) {
  const made = await invite("prints", shown, renew);
  try {
    await show(made.slips);
    await printShown();
  } catch (problem) {
    await takeBack(made.print);
    throw problem;
  }
  // A page hears the same of a print that is cancelled as of one that is made.
  const body = [
    "If not, their codes are withdrawn and they count as not invited. Any code that has also been printed or shown another time still works.",
    wholeList(`The slips of ${people(shown.length)}`, shown.map(nameAndId)),
  ];
  if ((await insisted("Did the slips print?", body, ["Not printed", "Printed"])) !== "Printed")
    await takeBack(made.print);
}

/** @param {number} run */
async function takeBack(run) {
  /** @type {{kept: (Named & {reason: string})[]}} */
  const outcome = await post(`prints/${run}`, {}, "DELETE");
  await showAgain().catch(() => open([], [], false));
  const lines = outcome.kept.map((it) => `${nameAndId(it)}: ${it.reason}`);
  kept.replaceChildren(...paragraphs(wholeList(`Not withdrawn: ${people(lines.length)}`, lines, "warning")));
}

act($("form", "replies-form"), accept);
act(nextBatch, () => showNext());
act($("button", "invitations-print"), () => (renewal.hidden ? printBatch(false) : printShown()));
act(renewal, async () => {
  const body = [
    "Copies that you or anyone else has handed out stop working. Do this if one was lost.",
    wholeList("Their slips", shown.map(nameAndId)),
  ];
  if (!(await confirmed(`Withdraw the invitations of ${people(shown.length)}?`, body, "Withdraw"))) return;
  await (isBatch ? printBatch(true) : show(await invite("invitations", shown, true)));
});
guardUnload(() => $("dialog", "replies").open && codes.value.trim() !== "");
