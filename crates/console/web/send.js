// The Send screen: turning to a draft, keeping its preview up to date, and sending it.

/** @import {Alert, Listed} from "./api.js" */
/** @import {Written} from "./drafts.js" */
/** @import {Standing} from "./send-conflict.js" */
/** @import {Foreseen} from "./send-preview.js" */
import { Problem, post } from "./api.js";
import { ofPerson } from "./audience.js";
import { confirmed, guardUnload, wholeList } from "./decide.js";
import { $, act, coalesced, make, nameAndId, people, smallButton } from "./dom.js";
import * as drafts from "./drafts.js";
import { begin, begunBefore, catchUp, inBrief, missedItsTime, settle } from "./send-conflict.js";
import { draft, fill, form, keep, offerChoices, readForm, text, Unfinished } from "./send-form.js";
import * as previews from "./send-preview.js";
import { chosen } from "./send-values.js";

const notice = $("div", "send-notice");
/** The preview beside the form, until she changes anything. @type {Foreseen | undefined} */
let shown;
/** The drafts that she has changed since she pressed Send. @type {Set<Written>} */
const changed = new Set();
const went = new Text(
  "It went as it was when you pressed Send; see Sent. What you changed afterwards has not gone.",
);

const showPreview = coalesced(form, async () => {
  const written = drafts.active();
  const standing = await catchUp(written);
  const values = JSON.stringify(written.values);
  if (written !== drafts.active()) return;
  if (!written.tried && !form.ariaBusy && (await hasMissedItsTime(written, standing))) return;
  try {
    if (standing.isBarred) throw new Unfinished();
    const wanted = draft(standing.current, readForm());
    const it = await previews.preview(standing.current, wanted);
    if (written !== drafts.active()) return;
    const foreseen = { written: standing.current, wanted, it };
    if (values === JSON.stringify(written.values)) {
      if (wanted.corrects) written.wasFor ??= it.recipients;
      shown = foreseen;
    }
    previews.showForeseen(foreseen, inBrief(standing));
  } catch (problem) {
    const [before, now] = [written.original?.state, standing.current.original?.state];
    previews.showFacts([
      previews.stressed(inBrief(standing)),
      previews.stressed(now === "cancelled" && before !== now && "That alert has been cancelled."),
      problem instanceof Unfinished && problem.message,
    ]);
    if (!(problem instanceof Unfinished)) throw problem;
  }
});

function update() {
  keep();
  shown = undefined;
  previews.showBytes(new TextEncoder().encode(text.value).length);
  showPreview();
}

/** Puts the active draft in the form. */
function restore() {
  fill();
  shown = undefined;
  previews.showFacts([]);
  notice.replaceChildren();
  showOtherDrafts();
}

function showOtherDrafts() {
  const others = drafts.unsent().filter((it) => it !== drafts.active());
  const line = (/** @type {Written} */ written) => {
    const title = drafts.title(written);
    const resume = smallButton("Open", title, () => {
      drafts.turnTo(written);
      restore();
      return showSend();
    });
    const discard = smallButton("Discard", title, async () => {
      if (await confirmed("Discard this draft?", drafts.whole(written), "Discard")) drafts.discard(written);
      showOtherDrafts();
    });
    return make("li", { className: "row" }, make("span", { className: "grow" }, title), resume, discard);
  };
  $("ul", "other-drafts").replaceChildren(...others.map(line));
  $("div", "send-others").hidden = others.length === 0;
}

/** @param {Written} written @param {Standing} standing */
async function hasMissedItsTime(written, standing) {
  const news = await missedItsTime(written, standing);
  if (!news?.length) return Boolean(news);
  restore();
  notice.replaceChildren(...news);
  notice.scrollIntoView({ block: "nearest" });
  showSend();
  return true;
}

export const showSend = coalesced(form, async () => {
  if (!form.ariaBusy && (await isTaken(drafts.active()))) return;
  showOtherDrafts();
  update();
  await offerChoices();
});

export async function loadDrafts() {
  await drafts.load();
  await drafts.discardErased();
  restore();
}

/** Empties the form too, or a late answer would put its text back in a draft. */
export function discardDrafts() {
  drafts.unsent().forEach(drafts.discard);
  restore();
}

export async function dropErased() {
  const active = drafts.active();
  if (!(await drafts.discardErased())) return;
  if (active === drafts.active()) return showOtherDrafts();
  restore();
  await showSend();
  notice.textContent = "The alert that you were writing about was erased, and your draft with it.";
}

/** @param {Written} written */
function open(written) {
  drafts.turnTo(written);
  restore();
  location.hash = "send";
}

/** What she was writing to others stays a draft of its own. @param {Listed} recipient */
export function addressTo(recipient) {
  const { uid, label } = ofPerson(recipient);
  const isFree = (/** @type {Written} */ { purpose, values }) =>
    purpose === "new" && chosen(values).every((it) => it.uid === uid);
  const written = [drafts.active(), ...drafts.unsent()].find(isFree) ?? { purpose: "new", values: {} };
  open(
    Object.assign(written, {
      values: { ...written.values, to: "person", find: "", person: uid },
      person: label,
    }),
  );
}

/** @param {"correct" | "edit"} purpose @param {Alert} alert */
export async function rewrite(purpose, alert) {
  open((await begunBefore(purpose, alert)) ?? (await begin(purpose, alert)));
}

/** @param {Written} written @param {Pick<Foreseen["it"], "repeat" | "unreached">} answer */
function finish(written, { repeat, unreached = [] }) {
  drafts.discard(written);
  restore();
  $("p", "sent-notice").textContent = [
    ...(repeat ? ["Lantern had already taken that alert. It goes once."] : []),
    ...(unreached.length > 0 ? ["It does not reach all that you chose."] : []),
    ...unreached.map((it) => it.text),
  ].join(" ");
  location.hash = "sent";
}

/** After a reload or a lost answer, asks whether the agent took the alert, and if so clears it.
 * @param {Written} written */
async function isTaken(written) {
  // Otherwise a change to the audience or the time would be dropped in silence.
  if (!written.tried || written.triedValues !== JSON.stringify(written.values)) return false;
  const it = await previews.preview(written, written.tried).catch(() => null);
  if (!it?.repeat) return false;
  finish(written, it);
  return true;
}

/** How the list has changed under a preview that she has read. @param {Foreseen} before @param {Foreseen} now */
function drift({ it: was }, { it, wanted }) {
  if (was.plan === it.plan) return [];
  const [before, after] = [was, it].map(({ people }) => people.map(nameAndId));
  const isWhole = was.next === null && it.next === null;
  return [
    `Who gets ${it.texts.length > 0 || wanted.merge ? "which text" : "it"} has changed since the preview, which said ${people(was.recipients)}.`,
    isWhole &&
      wholeList(
        "Now also",
        after.filter((it) => !before.includes(it)),
        "warning",
      ),
    isWhole &&
      wholeList(
        "No longer",
        before.filter((it) => !after.includes(it)),
        "warning",
      ),
  ];
}

/** Asks about whatever may not be as she means it.
 * @param {Foreseen} foreseen @param {import("./decide.js").Part[]} warnings */
async function agrees(foreseen, warnings) {
  const { wanted, it } = foreseen;
  const samples = () => previews.allSamples(foreseen);
  const unchanged = wanted.corrects && previews.unchanged(foreseen);
  if (unchanged && !(await confirmed("Send it as it is?", [unchanged, ...samples()], "Yes, as it is")))
    return false;
  const isForAll = it.pass_on || wanted.to === "everyone" || Object(wanted.to).mix?.everyone;
  if (warnings.length === 0 && !isForAll && it.recipients < previews.LARGE_AUDIENCE) return true;
  const body = [
    ...warnings,
    previews.following(it),
    ...samples(),
    previews.recipientList("Who gets it", foreseen),
    `${previews.timing(it)} What has gone cannot be taken back.`,
  ];
  return confirmed(`Send to ${people(it.recipients)}?`, body, "Yes, send");
}

/** What goes is what she saw, whatever she does while the agent is slow. */
function atPress() {
  changed.clear();
  return { typed: readForm(), read: shown, values: { ...drafts.active().values } };
}

/** The preview that she has agreed to, if she has. @param {Written} written
 * @param {ReturnType<typeof atPress>} pressed @returns {Promise<Foreseen | undefined>} */
async function agreed(written, { typed, read, values }) {
  const standing = await catchUp({ ...written, values });
  if (await hasMissedItsTime(written, standing)) {
    keep();
    return written === drafts.active() ? agreed(written, atPress()) : undefined;
  }
  if (standing.unseen.length > 0) {
    const outcome = await settle(written, standing, typed);
    if (outcome) {
      restore();
      showSend();
    }
    return typeof outcome === "object" && (await agrees(outcome, [])) ? outcome : undefined;
  }
  const wanted = draft(standing.current, typed);
  const foreseen = {
    written: standing.current,
    wanted,
    it: await previews.preview(standing.current, wanted),
  };
  // She is not asked about those whom the preview has already said that it cannot reach.
  const known = read?.it.unreached.map((it) => it.text) ?? [];
  const warnings = [
    ...(written.caution ? [written.caution] : []),
    ...previews.surprises(foreseen).filter((it) => !known.includes(it)),
    ...(read ? drift(read, foreseen) : []),
  ];
  if (warnings.length > 0) showPreview();
  return (await agrees(foreseen, warnings)) ? foreseen : undefined;
}

/** @param {Written} written */
async function send(written) {
  went.remove();
  const pressed = atPress();
  if (await isTaken(written)) return;
  const foreseen = await agreed(written, pressed);
  if (!foreseen || !drafts.has(written)) return;
  const isNew = !drafts.hasKey(written);
  written.tried = { ...foreseen.wanted, confirm: foreseen.it.plan, key: drafts.keyOf(written) };
  written.triedValues = JSON.stringify(changed.has(written) ? pressed.values : written.values);
  await drafts.save();
  const { purpose, original } = foreseen.written;
  const answer = await (purpose === "edit"
    ? post(`alerts/${original?.alert}`, written.tried, "PUT")
    : post("alerts", { ...written.tried, new_key: isNew })
  ).catch((problem) => {
    if (problem.status !== 0) throw problem;
    throw new Error(
      "Lantern is not answering, and the alert may have gone. Press Send again without changing it, and it goes only once.",
    );
  });
  if (changed.has(written)) {
    await drafts.forgetTry(written);
    // An error would be cleared by her next keystroke.
    notice.replaceChildren(went);
    return notice.scrollIntoView({ block: "nearest" });
  }
  finish(written, answer);
}

act(form, async () => {
  const [written, words] = [drafts.active(), text.value];
  await send(written).catch((problem) => {
    if (!(problem instanceof Problem)) throw problem;
    if (problem.refused) drafts.noteRefusal(written, words, problem.message);
    if (problem.status === 409 && problem.message.includes("before a restore")) {
      drafts.forgetTry(written);
      throw new Error(
        "Your earlier try may have gone out before the restore, and been corrected since. If this is still the last word, press Send again.",
      );
    }
    if (problem.status !== 409 || !problem.message.includes("idempotency key")) throw problem;
    drafts.forgetTry(written);
    throw new Error("Your earlier try did go out; see Sent. Press Send again to send this one as well.");
  });
});
act($("button", "drop-draft"), () => {
  drafts.discard(drafts.active());
  restore();
  showSend();
});
act($("button", "draft-to-new"), () => {
  drafts.repurpose(Object.assign(drafts.active(), { wasFor: undefined, caution: undefined }), undefined);
  restore();
  showSend();
});
form.addEventListener("input", ({ target }) => {
  // The form itself announces a search's answer.
  if (form.ariaBusy && target !== form) changed.add(drafts.active());
  update();
});
// How long an alert takes depends on whether anything is going out.
addEventListener("connectionchange", () => {
  if (!$("section", "screen-send").hidden && !form.ariaBusy) showPreview();
});
guardUnload(() => !drafts.canBeKept() && drafts.unsent().length > 0);
