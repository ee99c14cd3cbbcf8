// Her organizers, and the codes that are on their way to them.

import { ask } from "./connection.js";
import { $, advanced, button, choice, complain, confirmed, fill, make, toast } from "./dom.js";
import { NAME } from "./name.js";
import { computer, warnings } from "./status.js";
import { own, personOf, words } from "./words.js";

/** @type {Phone} */
let shown;

/** The leave codes whose cards she has put away. */
const HIDDEN = `${NAME} hidden`;
const hidden = () => localStorage.getItem(HIDDEN)?.split(" ") ?? [];
export const forgetHidden = () => localStorage.removeItem(HIDDEN);

/** @param {string} code @param {string} subject */
function handOver(code, subject) {
  const copy = async () => {
    await navigator.clipboard.writeText(code);
    toast(words.copied);
  };
  // She may close the sheet without choosing.
  const share = () => navigator.share({ text: code }).catch(() => {});
  return [
    make("code", { translate: false }, code),
    make(
      "div",
      { className: "row" },
      button(`copy-${code}`, words.copy, subject, copy),
      "share" in navigator && button(`share-${code}`, words.share, subject, share),
    ),
  ];
}

/** @param {string} code @param {Phone["postings"]} postings */
const stateOf = (code, postings) => postings.find((it) => it.code === code)?.state;

/** How far a code has got. It is in plain sight only if she must carry it, which `plea` asks.
 * @param {string} code @param {string} name @param {[string, string]} lines @param {Phone["postings"]} postings */
function wayBack(code, name, [plea, advice], postings) {
  const [state, shown] = [stateOf(code, postings), handOver(code, own(name))];
  if (!state || state === "refused") return [make("p", {}, state && `${words.notPosted} `, plea), ...shown];
  return [
    make("p", {}, (state === "posted" ? words.posted : words.posting)(own(name))),
    make("p", { className: "hint" }, state === "posted" && advice),
    advanced(`code-${code}`, make("p", {}, words.codeIfAsked), ...shown),
  ];
}

/** Not while the code is on its way, since she may yet have to carry it.
 * @param {string} code @param {string} name @param {Phone} phone */
function hideButton(code, name, phone) {
  const state = stateOf(code, phone.postings);
  async function hide() {
    if (state !== "posted" && !(await confirmed(words.hideTitle, words.hideText, words.hide))) return;
    localStorage.setItem(HIDDEN, [...hidden(), code].join(" "));
    showOrganizers(shown);
  }
  const its = button(`hide-${state}-${code}`, words.hide, own(name), hide);
  return make("div", { className: "row" }, state !== "waiting" && its);
}

/** Block and Leave. Each acts for this person alone, and on a shared phone says so.
 * @param {Organizer} organizer @param {Enrolment} hers @param {boolean} isShared */
function personalButtons({ id, name }, hers, isShared) {
  const [organizer, person, enrolment] = [own(name), personOf(hers), hers.number];
  /** @param {string} act @param {string} label @param {() => unknown} work */
  const named = (act, label, work) =>
    isShared
      ? Object.assign(button(`${act}-${id}-${enrolment}`, label, `${person}, ${organizer}`, work), {
          textContent: `${label}: ${person}`,
        })
      : button(`${act}-${id}-${enrolment}`, label, organizer, work);
  const others = isShared ? ` ${words.othersStay}` : "";
  const blockTitle = isShared ? words.blockTitleFor(organizer, person) : words.blockTitle(organizer);
  const block = async () =>
    (hers.blocked || (await confirmed(blockTitle, words.blockText + others, words.block))) &&
    ask({ do: "block", organizer: id, enrolment, blocked: !hers.blocked });
  const leaveTitle = isShared ? words.leaveTitleFor(organizer, person) : words.leaveTitle(organizer);
  const leave = async () =>
    (await confirmed(leaveTitle, words.leaveText + others, words.leave)) &&
    ask({ do: "leave", organizer: id, enrolment });
  return [
    named("block", hers.blocked ? words.unblock : words.block, block),
    named("leave", words.leave, leave),
  ];
}

/** Lets her change her answer to "Whom is this invitation for?".
 * @param {Organizer} organizer @param {Enrolment} enrolment */
function identifyButton({ id, people: all }, enrolment) {
  const people = all.filter((it) => it !== enrolment);
  async function identify() {
    const answers = [...people.map((it) => words.sameAs(personOf(it))), words.someoneElse];
    const index = await choice(words.identifyTitle(personOf(enrolment)), words.identifyText, answers);
    if (index === undefined) return;
    await ask({
      do: "identify",
      organizer: id,
      enrolment: enrolment.number,
      sameAs: people[index]?.number ?? 0,
    });
  }
  const name = ["identify", id, enrolment.number, ...people.map((it) => `${it.number}${personOf(it)}`)];
  return button(encodeURIComponent(name.join("-")), words.identify, personOf(enrolment), identify);
}

/** @param {Organizer} organizer @param {boolean} isShared */
function watchRow({ id, name, watched }, isShared) {
  const text = isShared ? `${words.watchText} ${words.watchForEveryone}` : words.watchText;
  const watch = async () =>
    (watched || (await confirmed(words.watchTitle(own(name)), text, words.watch))) &&
    ask({ do: "watch", organizer: id, watched: !watched });
  const its = button(`watch-${id}`, watched ? words.unwatch : words.watch, own(name), watch);
  return make("li", { className: "row apart" }, make("b", {}, own(name)), its);
}

/** @param {Organizer} organizer @param {Phone} phone */
function card(organizer, phone) {
  const [{ name, people }, isShared] = [organizer, phone.status.shared];
  const left = organizer.left.filter((it) => !hidden().includes(it.code));
  if (people.length + left.length === 0) return [];
  /** @param {Enrolment} it */
  const person = (it) =>
    make(
      "div",
      { className: "stack" },
      make(
        "p",
        {},
        `${it.person || isShared || people.length > 1 ? personOf(it) : words.you}: ${words.states[it.state]}`,
      ),
      it.blocked && make("p", {}, words.blocked),
      ...people
        .filter((other) => other.number === it.same_as)
        .map((first) => make("p", { className: "hint" }, words.sameAs(personOf(first)))),
      make(
        "div",
        { className: "row" },
        (isShared || people.length > 1) && organizer.enrolments.length > 1 && identifyButton(organizer, it),
        ...personalButtons(organizer, it, isShared || people.length > 1),
      ),
    );
  /** @param {Organizer["left"][number]} it */
  const hasLeft = ({ person, enrolment }) =>
    person || isShared ? `${personOf({ person, number: enrolment })}: ${words.left}` : words.left;
  /** @param {string} code */
  const leavers = (code) =>
    [...new Set(left.filter((it) => it.code === code).map(hasLeft))].map((it) => make("p", {}, it));
  return make(
    "li",
    { className: "card stack" },
    make("h3", {}, own(name)),
    ...[...warnings(organizer), ...computer(organizer)].map((it) => make("p", {}, it)),
    ...people.map(person),
    ...[...new Set(left.map((it) => it.code))].flatMap((code) => [
      ...leavers(code),
      ...wayBack(code, name, [words.giveLeave, ""], phone.postings),
      hideButton(code, name, phone),
    ]),
  );
}

/** A reply that has yet to be accepted. Leaving one that she does not need only puts it aside.
 * @param {Organizer} organizer @param {Enrolment} hers @param {Phone} phone */
function replyCard({ id, name, people }, hers, { replies, postings, status }) {
  const putAside = () => ask({ do: "leave", organizer: id, enrolment: hers.number });
  return make(
    "li",
    { className: "card stack" },
    status.shared && make("p", {}, words.for(personOf(hers))),
    ...wayBack(replies[hers.number], name, [words.giveReply(own(name)), words.replyPosted], postings),
    people.every((it) => it.number !== hers.number) &&
      make("div", { className: "row" }, button(`spare-${hers.number}`, words.putAside, own(name), putAside)),
  );
}

const byHand = $("input", "by-hand");
byHand.onchange = () => ask({ do: "carry", by_hand: byHand.checked }).catch((it) => complain(byHand, it));

/** @param {Phone} phone */
export function showOrganizers(phone) {
  shown = phone;
  const { status, replies } = phone;
  byHand.checked = phone.by_hand;
  fill(
    $("ul", "organizer-list"),
    status.organizers.flatMap((it) => card(it, phone)),
  );
  const followed = status.organizers.filter((it) => !["left", "blocked"].includes(it.standing));
  fill(
    $("ul", "watch-list"),
    followed.map((it) => watchRow(it, status.shared)),
  );
  const due = status.organizers.flatMap((organizer) =>
    organizer.enrolments
      .filter((it) => replies[it.number] && !organizer.superseded.includes(it.number))
      .map((it) => replyCard(organizer, it, phone)),
  );
  fill($("ul", "reply-list"), due);
  $("section", "replies").hidden = due.length === 0;
}
