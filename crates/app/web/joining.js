// Taking an invitation, from the link that opened the app or from a pasted text.

import { ask } from "./connection.js";
import { $, act, complain, make } from "./dom.js";
import { choicesAt, namedTerms, terms, when } from "./pace.js";
import { goTo } from "./screens.js";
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
  $("details", "offer-advanced").open = false;
  goTo("inbox");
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
    // Since the offer was made, someone has joined in another tab, or its terms have changed.
    const { message } = /** @type {Error} */ (problem);
    if (!invitation || !["whoIsIt", "termsChanged"].includes(message)) throw problem;
    if (message !== "whoIsIt") invitation.problem = problem;
    invitation.offer = /** @type {Offer} */ (await ask({ do: "consider", text }));
    return showOffer();
  }
  end();
  askToPersist();
  $("h2", $("section", "replies").hidden ? "inbox-title" : "replies-title").focus();
}

/** @param {Offer | undefined} offer */
const pacesOf = (offer) => [offer?.pace.now, offer?.pace.next, offer?.pace.earlier].flatMap((it) => it ?? []);

/** What joining is her word for. A question that is open stays so unless she answers it here.
 * @param {NonNullable<typeof invitation>} asked */
function showTerms({ offer, choice: picked }) {
  const lines = pacesOf(offer).flatMap((pace) => {
    const choice = (pace.light && picked) || pace.choice;
    return choice
      ? [when(pace) + terms(pace, choice)]
      : choicesAt(pace).map((it) => when(pace) + namedTerms(pace, it));
  });
  $("div", "offer-terms").replaceChildren(...lines.map((it) => make("p", { className: "hint" }, it)));
}

/** One choice holds for every light pace, so only the first has it. @param {NonNullable<typeof invitation>} asked */
function reading(asked) {
  const pace = pacesOf(asked.offer).find((it) => it.light);
  if (!pace) return [];
  /** @param {Choice} choice */
  const option = (choice) => {
    const checked = choice === (asked.choice ?? pace.choice);
    const onchange = () => showTerms(Object.assign(asked, { choice }));
    const input = make("input", { type: "radio", name: "reading", checked, onchange });
    return make("label", { className: "tick" }, input, make("span", {}, namedTerms(pace, choice)));
  };
  const legend = make("legend", {}, when(pace) || words.readingTitle);
  return [make("fieldset", { className: "stack" }, legend, ...choicesAt(pace).map(option))];
}

/** Why there is nothing to join, if this phone has used the invitation. @param {Offer} offer */
function used({ made, blockers }) {
  if (made?.state === "enrolled" && blockers.length === 0) return words.joinedAlready;
  if (made?.state === "removed" || made?.state === "replaced") return words.usedHere;
}

export function showOffer() {
  section.hidden = !invitation;
  if (!invitation) return;
  const { text, problem } = invitation;
  const why = invitation.offer && used(invitation.offer);
  const offer = why ? undefined : invitation.offer;
  /** @param {string} label @param {() => unknown} work */
  const answer = (label, work, className = "primary") =>
    act(make("button", { type: "button", className }, label), work);
  const waiting = why ?? (problem ? words.cannotJoin : words.checkingInvitation);
  title.textContent = offer ? words.joinTitle(own(offer.organizer)) : waiting;
  const lines = offer ? [words.joinText(own(offer.federation)), words.keepOpen] : [];
  if (offer && !("Notification" in window)) lines.push(words.cannotNotify);
  const candidates = offer?.candidates ?? [];
  // No answer stands out, since either wrong one misleads.
  const people = candidates.map((it) =>
    answer((it.person ? words.joinAs : words.joinAsUnnamed)(personOf(it)), () => join(text, it.number), ""),
  );
  const joins =
    people.length > 0
      ? [...people, answer(words.joinAsOther, () => join(text, 0), "")]
      : [answer(words.join, () => join(text))];
  $("div", "offer-text").replaceChildren(
    ...lines.map((it) => make("p", {}, it)),
    make("div", { id: "offer-terms", className: "stack" }),
    make("p", {}, candidates.length > 0 && words.whoIsIt),
    ...(offer?.blockers ?? []).map((it) => make("p", {}, words.joiningUnblocks(personOf(it)))),
  );
  showTerms({ ...invitation, offer });
  const byHand = make("input", { type: "checkbox", checked: invitation.byHand ?? offer?.byHand });
  byHand.onchange = () => Object.assign(invitation ?? {}, { byHand: byHand.checked });
  const way = make("label", { className: "tick" }, byHand, make("span", {}, words.byHand));
  const hint = make("p", { className: "hint" }, words.byHandText);
  $("div", "offer-way").replaceChildren(...(offer ? [...reading(invitation), way, hint] : []));
  $("details", "offer-advanced").hidden = !offer;
  complain(section, problem);
  $("div", "offer-answers").replaceChildren(
    ...(offer ? joins : []),
    ...(problem && !offer ? [answer(words.tryAgain, () => consider(text))] : []),
    answer(why ? words.ok : words.notNow, end, ""),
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
