// Taking an invitation, from the link that opened the app or from a pasted text.

import { ask } from "./connection.js";
import { $, act, complain, fill, make } from "./dom.js";
import { askToPersist } from "./settings.js";
import { own, personOf, words } from "./words.js";

const [section, title, pasted] = [$("section", "offer"), $("h2", "offer-title"), $("textarea", "pasted")];

/** @type {{text: string, offer?: Offer, problem?: unknown} | undefined} */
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
  await ask({ do: "join", text, sameAs });
  end();
  askToPersist();
  $("h2", $("section", "replies").hidden ? "inbox-title" : "replies-title").focus();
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
  const lines = offer ? [words.joinText(own(offer.federation)), words.joinCost, words.keepOpen] : [];
  if (offer && !("Notification" in window)) lines.push(words.cannotNotify);
  const candidates = offer?.candidates ?? [];
  if (candidates.length > 0) lines.push(words.whoIsIt);
  // No answer stands out, since either wrong one misleads.
  const people = candidates.map((it) => answer(words.joinAs(personOf(it)), () => join(text, it.number), ""));
  const joins =
    people.length > 0
      ? [...people, answer(words.joinAsOther, () => join(text, 0), "")]
      : [answer(words.join, () => join(text))];
  fill(
    $("div", "offer-text"),
    lines.map((it) => make("p", {}, it)),
  );
  complain(section, problem);
  $("div", "offer-answers").replaceChildren(
    ...(offer ? joins : []),
    ...(problem ? [answer(words.tryAgain, () => consider(text))] : []),
    answer(words.notNow, end, ""),
  );
}

/** A browser never sends a link's fragment to the server. */
export function considerLink() {
  if (location.hash.length > 1) consider(location.hash.replaceAll(/%3a/gi, ":"));
}

export const isJoining = () => Boolean(invitation);

act($("form", "paste"), () => {
  consider(pasted.value);
  pasted.value = "";
});
