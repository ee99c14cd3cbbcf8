// Her organizers, and the codes that are on their way to them.

import { ask } from "./connection.js";
import { $, announce, button, choice, complain, confirmed, fill, make } from "./dom.js";
import { computer, warnings } from "./status.js";
import { own, personOf, words } from "./words.js";

/** @param {string} code @param {string} subject */
function handOver(code, subject) {
  const copy = async () => {
    await navigator.clipboard.writeText(code);
    announce(words.copied);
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

/** How far a code has got. `plea` asks her to carry it, and `advice` is for when it is posted.
 * @param {string} code @param {string} name @param {[string, string]} lines @param {Phone["postings"]} postings */
function wayBack(code, name, [plea, advice], postings) {
  const state = postings.find((it) => it.code === code)?.state;
  const texts = {
    waiting: words.posting(own(name)),
    posted: `${words.posted(own(name))} ${advice}`,
    refused: `${words.notPosted} ${plea}`,
  };
  return [make("p", {}, state ? texts[state] : plea), ...handOver(code, own(name))];
}

/** @param {Organizer} organizer @param {Enrolment} [only] */
function leaveButton({ id, name }, only) {
  const whose = only ? `${own(name)}, ${personOf(only)}` : own(name);
  const leave = async () =>
    (await confirmed(words.leaveTitle(whose), words.leaveText, words.leave)) &&
    ask({ do: "leave", organizer: id, enrolment: only?.number });
  return button(`leave-${id}-${only?.number ?? "all"}`, words.leave, whose, leave);
}

/** @param {Organizer} organizer @param {Enrolment} [only] */
function blockButton({ id, name, standing }, only) {
  const whose = only ? `${own(name)}, ${personOf(only)}` : own(name);
  const blocked = !(only ? only.blocked : standing === "blocked");
  const block = () => ask({ do: "block", organizer: id, enrolment: only?.number, blocked });
  return button(`block-${id}-${only?.number ?? "all"}`, blocked ? words.block : words.unblock, whose, block);
}

/** Lets her change her answer to "Whom is this invitation for?".
 * @param {Organizer} organizer @param {Enrolment} enrolment */
function identifyButton({ id, enrolments }, enrolment) {
  const others = enrolments.filter((it) => it !== enrolment);
  // Each person by her latest enrolment.
  const people = [...new Map(others.map((it) => [it.same_as ?? it.number, it])).values()];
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

/** @param {Organizer} organizer @param {Phone["postings"]} postings */
function card(organizer, postings) {
  const { id, name, standing, superseded, left, watched } = organizer;
  const enrolments = organizer.enrolments.filter((it) => !superseded.includes(it.number));
  const watch = async () =>
    (watched || (await confirmed(words.watchTitle(own(name)), words.watchText, words.watch))) &&
    ask({ do: "watch", organizer: id, watched: !watched });
  /** @param {Enrolment} it */
  const person = (it) =>
    make(
      "div",
      { className: "stack" },
      make("p", {}, `${personOf(it)}: ${words.states[it.state]}`),
      it.blocked && standing !== "blocked" && make("p", {}, words.blocked),
      ...organizer.enrolments
        .filter((other) => other.number === it.same_as)
        .map((first) => make("p", { className: "hint" }, words.sameAs(personOf(first)))),
      make(
        "div",
        { className: "row" },
        organizer.enrolments.length > 1 && identifyButton(organizer, it),
        enrolments.length > 1 && blockButton(organizer, it),
        enrolments.length > 1 && leaveButton(organizer, it),
      ),
    );
  return make(
    "li",
    { className: "card stack" },
    make("h3", {}, own(name)),
    standing === "blocked" && make("p", {}, words.blocked),
    ...[...warnings(organizer), ...computer(organizer)].map((it) => make("p", {}, it)),
    ...enrolments.map(person),
    ...left.flatMap(({ person, code }, nth) => [
      make("p", {}, person ? `${own(person)}: ${words.left}` : words.left),
      ...(code === left[nth + 1]?.code
        ? []
        : wayBack(code, name, [words.giveLeave, words.leavePosted], postings)),
    ]),
    standing !== "left" &&
      make(
        "div",
        { className: "row" },
        enrolments.length <= 1 && blockButton(organizer),
        leaveButton(organizer),
        standing !== "blocked" &&
          button(`watch-${id}`, watched ? words.unwatch : words.watch, own(name), watch),
      ),
  );
}

const byHand = $("input", "by-hand");
byHand.onchange = () => ask({ do: "carry", by_hand: byHand.checked }).catch((it) => complain(byHand, it));

/** @param {Phone} phone */
export function showOrganizers({ status: { organizers }, replies, postings, by_hand }) {
  byHand.checked = by_hand;
  fill(
    $("ul", "organizer-list"),
    organizers.map((it) => card(it, postings)),
  );
  /** @param {string} name @param {string} code */
  const reply = (name, code) =>
    make(
      "li",
      { className: "card stack" },
      ...wayBack(code, name, [words.giveReply(own(name)), words.replyPosted], postings),
    );
  const due = organizers.flatMap(({ name, enrolments, superseded }) =>
    enrolments
      .filter((it) => replies[it.number] && !superseded.includes(it.number))
      .map((it) => reply(name, replies[it.number])),
  );
  fill($("ul", "reply-list"), due);
  $("section", "replies").hidden = due.length === 0;
}
