// Taking an invitation, from the link that opened the app or from a pasted text.

import { ask } from "./connection.js";
import { $, act, complain, make } from "./dom.js";
import { choicesAt, terms, when } from "./pace.js";
import { askToPersist } from "./settings.js";
import { own, personOf, words } from "./words.js";

const [section, title, pasted] = [$("section", "offer"), $("h2", "offer-title"), $("textarea", "pasted")];

/** @type {{text: string, offer?: Offer, problem?: unknown, choice?: Choice, byHand?: boolean} | undefined} */
let invitation;

function end() {
  invitation = undefined;
  history.replaceState(null, "", location.pathname);
  showOffer();
}

/** @param {string} text */
async function consider(text) {
  /** @type {typeof invitation} */
  const asked = { text };
  invitation = asked;
  showOffer();
  try {
    asked.offer = /** @type {Offer} */ (await ask({ do: "consider", text }));
  } catch (problem) {
    asked.problem = problem;
  }
  showOffer();
  title.focus();
}

/** @param {string} text @param {number} [sameAs] an enrolment's number, or 0 for someone else */
async function join(text, sameAs) {
  try {
    await ask({ do: "join", text, sameAs, choice: invitation?.choice, byHand: invitation?.byHand });
  } catch (problem) {
    // Someone has joined in another tab since the offer was made.
    if (!invitation || /** @type {Error} */ (problem).message !== "whoIsIt") throw problem;
    invitation.offer = /** @type {Offer} */ (await ask({ do: "consider", text }));
    return showOffer();
  }
  end();
  askToPersist();
  $("h2", $("section", "replies").hidden ? "inbox-title" : "replies-title").focus();
}

/** What joining is her word for. A question that is open stays so unless she answers it here.
 * @param {NonNullable<typeof invitation>} asked @param {Pace | null | undefined} pace */
function reading(asked, pace) {
  if (!pace) return [];
  const title = when(pace);
  // One choice holds for every light pace, so only the first has it.
  const { now, next, earlier } = asked.offer?.pace ?? {};
  if (pace !== [now, next, earlier].find((it) => it?.light))
    return choicesAt(pace).map((it) => make("p", {}, title + terms(pace, it)));
  /** @param {Choice} choice */
  const option = (choice) => {
    const checked = choice === (asked.choice ?? pace.choice);
    const onchange = () => Object.assign(asked, { choice });
    const input = make("input", { type: "radio", name: "reading", checked, onchange });
    return make("label", { className: "tick" }, input, make("span", {}, terms(pace, choice)));
  };
  const legend = make("legend", {}, title || words.readingTitle);
  return [make("fieldset", { className: "stack" }, legend, ...choicesAt(pace).map(option))];
}

export function showOffer() {
  section.hidden = !invitation;
  if (!invitation) return;
  const { text, offer, problem } = invitation;
  /** @param {string} label @param {() => unknown} work */
  const answer = (label, work, className = "primary") =>
    act(make("button", { type: "button", className }, label), work);
  const waiting = problem ? words.cannotJoin : words.checkingInvitation;
  title.textContent = offer ? words.joinTitle(own(offer.organizer)) : waiting;
  const lines = offer ? [words.joinText(own(offer.federation)), words.keepOpen] : [];
  if (offer && !("Notification" in window)) lines.push(words.cannotNotify);
  const candidates = offer?.candidates ?? [];
  // No answer stands out, since either wrong one misleads.
  const people = candidates.map((it) => answer(words.joinAs(personOf(it)), () => join(text, it.number), ""));
  const joins =
    people.length > 0
      ? [...people, answer(words.joinAsOther, () => join(text, 0), "")]
      : [answer(words.join, () => join(text))];
  $("div", "offer-text").replaceChildren(
    ...lines.map((it) => make("p", {}, it)),
    ...reading(invitation, offer?.pace.now),
    ...reading(invitation, offer?.pace.next),
    ...reading(invitation, offer?.pace.earlier),
    make("p", {}, candidates.length > 0 && words.whoIsIt),
    ...(offer?.blockers ?? []).map((it) => make("p", {}, words.joiningUnblocks(personOf(it)))),
  );
  const byHand = make("input", { type: "checkbox", checked: invitation.byHand ?? offer?.byHand });
  byHand.onchange = () => Object.assign(invitation ?? {}, { byHand: byHand.checked });
  const way = make("label", { className: "tick" }, byHand, make("span", {}, words.byHand));
  $("div", "offer-way").replaceChildren(...(offer ? [way] : []));
  complain(section, problem);
  $("div", "offer-answers").replaceChildren(
    ...(offer ? joins : []),
    ...(problem ? [answer(words.tryAgain, () => consider(text))] : []),
    answer(words.notNow, end, ""),
  );
}

/** A browser never sends a link's fragment to the server. */
export function considerLink() {
  if (location.hash.length > 1) consider(location.hash);
}

export const isJoining = () => Boolean(invitation);

act($("form", "paste"), () => {
  consider(pasted.value);
  pasted.value = "";
});
