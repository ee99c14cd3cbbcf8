// What a draft would do, as the agent foresees it: beside the form, and in the question before it goes.

/** @import {Affected, Audience, Draft, Named, Tally} from "./api.js" */
/** @import {Part} from "./decide.js" */
/** @import {Written} from "./drafts.js" */
import { post } from "./api.js";
import { pagedList, paragraphs, wholeList } from "./decide.js";
import { $, isolated, make, nameAndId, number, people, remark } from "./dom.js";
import { offerPassingOn } from "./send-form.js";
import { labelled } from "./texts.js";
import { duration, time } from "./time.js";
import { counted } from "./values.js";

/**
 * @typedef {{recipients: number, not_enrolled: number, sample: string, text_bytes: number, queued: number,
 *   estimated_ms: number | null, delayed: number, send_ms: number, in_place: number, repeat: boolean,
 *   left_out: number, unmatched: {field: string, values: Tally[]}[], uncorrected: number,
 *   plan: string, people: Named[], next: number | null, yields: boolean, opted_out: number,
 *   unreached: {text: string}[], error: string | null, held: Affected | null, differing: Affected | null,
 *   pass_on: boolean, followers: number, followers_reached: number, languages_passed_on: string[],
 *   texts: {recipients: number, values: Tally[], sample: string}[]}} Preview
 * @typedef {{written: Written, wanted: Draft, it: Preview}} Foreseen
 */

const MAX_TEXT_BYTES = 4096;
/** An alert to this many people, or to everyone, is confirmed first. */
export const LARGE_AUDIENCE = 100;
/** An alert that goes within this time goes "now". */
const SOON_MS = 30_000;
const [FIRST_NAMES, MORE_NAMES] = [200, 2000];
/** A field's values are in a line if they are this few, and otherwise in a list of up to the second. */
const [VALUES_IN_A_LINE, MOST_VALUES] = [8, 10_000];
const [facts, sample, samples, whom] = [
  $("div", "facts"),
  $("p", "sample"),
  $("div", "samples"),
  $("details", "send-whom"),
];

/** @param {Written} written @param {Draft} wanted @returns {Promise<Preview>} */
export function preview({ purpose, original }, wanted, from = 0) {
  const shown = `people=${from ? MORE_NAMES : FIRST_NAMES}&from=${from}&values=${MOST_VALUES}`;
  return post(`${purpose === "edit" ? `alerts/${original?.alert}/` : ""}previews?${shown}`, wanted);
}

/** Whether anyone is in both. @param {Audience} one @param {Audience} other */
export async function overlaps(one, other) {
  /** @param {Audience} to */
  async function* ids(to) {
    for (let from = 0; from !== null; ) {
      const page = await post(`previews?people=${MORE_NAMES}&from=${from}`, { to, text: "Who?" });
      yield* page.people.map((/** @type {Named} */ it) => it.id);
      from = page.next;
    }
  }
  const first = new Set();
  for await (const id of ids(one)) first.add(id);
  for await (const id of ids(other)) if (first.has(id)) return true;
  return false;
}

/** @param {string} title @param {Foreseen} foreseen */
export function recipientList(title, { written, wanted, it }) {
  let { next } = it;
  return pagedList(title, it.recipients, it.people.map(nameAndId), async () => {
    const page = next === null ? null : await preview(written, { ...wanted, confirm: it.plan }, next);
    next = page?.next ?? null;
    return page?.people.map(nameAndId) ?? [];
  });
}

/** @param {Preview} it */
export function timing({ send_ms, estimated_ms, yields, delayed, recipients, error }) {
  if (error) return `It would be refused: ${error}.`;
  const start = send_ms > Date.now() + SOON_MS ? `Goes on ${time(send_ms)}` : "";
  const unless = yields ? ", unless other alerts of yours go first" : "";
  if (estimated_ms !== null)
    return `${start ? `${start}, and takes` : "Takes"} about ${duration(estimated_ms)}${unless}.`;
  if (start) return `${start}, if Lantern is sending by then.`;
  if (delayed === 0) return "It may be held up.";
  if (delayed < recipients)
    return `It goes to ${people(recipients - delayed)} now. For ${people(delayed)} it will wait.`;
  return `Nothing is going out just now to ${recipients === 1 ? "that person" : "these people"}, so it will wait.`;
}

/** How many organizers follow her, and whether they will pass this on. @param {Preview} it */
export function following({ pass_on, followers, followers_reached, languages_passed_on }) {
  const follow = followers === 1 ? "1 organizer follows you" : `${number(followers)} organizers follow you`;
  if (!pass_on) return followers_reached > 0 ? `${follow}. None is asked to pass this on.` : "";
  if (followers === 0) return "No organizer follows you, so nobody passes this on.";
  const others = languages_passed_on.map(isolated).join(", ");
  const texts = `They get the main text${others && ` and those for ${others}`}, and no other.`;
  return `${follow}. It goes to ${number(followers_reached)} of them, to pass on to their members. ${texts}`;
}

/** A warning if she has changed none of the texts that she began from, or only some. @param {Foreseen} foreseen */
export function unchanged({ written: { original, begun }, wanted }) {
  if (!original || !begun) return "";
  const [before, now] = [
    labelled({ text: begun.text, texts: JSON.parse(begun.texts || "null") }),
    labelled(wanted),
  ];
  if (JSON.stringify(before) === JSON.stringify(now))
    return wanted.corrects ? "You have not changed the text." : "";
  const same = now.filter((it) => before.some(({ text }) => text === it.text));
  const isSome = before.length > 1 && same.length > 0 && same.length < now.length;
  return isSome ? `You have not changed the text for ${same.map((it) => it.whom).join("; ")}.` : "";
}

/** @param {Affected} affected */
const example = ({ count, first: [{ name, id, reason }] }) =>
  `${people(count)} (${isolated(name || id)}: ${isolated(reason)})`;

/** Warnings that it misses or reaches people whom she would not expect it to. @param {Foreseen} foreseen */
export function surprises({ written: { purpose, original, wasFor }, it }) {
  const began = purpose === "correct" ? "When you began, this" : "The alert that you began from";
  const isStopped = ["cancelled", "expired"].includes(String(original?.state));
  const why = isStopped
    ? ` What it corrects is ${original?.state}, so it goes only to those who may have that.`
    : "";
  return [
    wasFor !== undefined && wasFor !== it.recipients && `${began} was for ${people(wasFor)}.${why}`,
    it.uncorrected > 0 && `It leaves ${people(it.uncorrected)} with an earlier text, not marked as wrong.`,
    ...it.unreached.map(({ text }) => text),
    it.held && `It will be held for ${example(it.held)}. You can release it to them under Sent.`,
    it.differing &&
      `It has the details that you first confirmed, which have since changed for ${example(it.differing)}.`,
  ].flatMap((it) => it || []);
}

/** Each text as its first reader would see it. @param {Foreseen} foreseen @returns {Part[]} */
export function allSamples({ wanted, it }) {
  const bubble = (/** @type {string} */ text) =>
    make("p", { className: "bubble message", dir: "auto" }, text);
  if (it.texts.length === 0) return [bubble(it.sample)];
  const labels = labelled(wanted);
  return it.texts.flatMap(({ recipients, values, sample }, index) => {
    const whose = `${labels[index].whom} · ${people(recipients)}`;
    return [tallies(whose, index === it.texts.length - 1 ? values : [], "hint"), bubble(sample)];
  });
}

/** A rare spelling is what she looks for, so none is left out. @param {string} title @param {Tally[]} values */
function tallies(title, values, className = "") {
  const lines = values.map(counted);
  if (lines.length === MOST_VALUES) lines.push("…and rarer ones");
  if (lines.length > VALUES_IN_A_LINE) return wholeList(title, lines);
  return make("p", { className }, lines.length > 0 ? `${title}: ${lines.join(", ")}` : title);
}

/** @param {number} bytes */
export function showBytes(bytes) {
  $("p", "bytes").textContent = `${number(bytes)} of ${number(MAX_TEXT_BYTES)} bytes`;
  $("p", "bytes").classList.toggle("over", bytes > MAX_TEXT_BYTES);
}

/** @param {string | false | undefined} text */
export const stressed = (text) => text && make("p", {}, make("strong", {}, text));

/** Shows only these lines. @param {Part[]} lines */
export function showFacts(lines) {
  [sample.textContent, sample.hidden, whom.hidden] = ["", true, true];
  samples.replaceChildren();
  $("div", "send-names").replaceChildren();
  facts.replaceChildren(...paragraphs(lines));
  remark(facts, "");
}

/** @param {Foreseen} foreseen @param {string | undefined} conflict */
export function showForeseen(foreseen, conflict) {
  const { written, wanted, it } = foreseen;
  showBytes(it.text_bytes);
  if (it.followers > 0) offerPassingOn();
  showFacts([
    it.texts.length > 0 && stressed(unchanged(foreseen)),
    stressed(conflict),
    stressed(`${it.error ? "It is for" : "Goes to"} ${people(it.recipients)}.`),
    it.pass_on ? stressed(following(it)) : following(it),
    ...surprises(foreseen).map(stressed),
    it.in_place > 0 && `For ${people(it.in_place)} still due the original, it goes in its place.`,
    it.left_out > 0 && `Leaves out ${people(it.left_out)}, as you chose.`,
    ...it.unmatched.map(
      ({ field, values }) => values.length > 0 && tallies(`Left out by ${isolated(field)}`, values),
    ),
    it.not_enrolled > it.opted_out &&
      `Leaves out ${people(it.not_enrolled - it.opted_out)} not yet enrolled.`,
    it.opted_out > 0 && `Leaves out ${people(it.opted_out)} who opted out.`,
    it.error ? stressed(timing(it)) : timing(it),
    Boolean(wanted.send_ms && !wanted.corrects && written.values.to !== "person") &&
      "Who gets it is decided when it goes.",
    wanted.expires_ms !== null && `Stops mattering on ${time(wanted.expires_ms)}.`,
    it.queued > 0 && "Other alerts of yours are waiting, and may go first.",
    wanted.merge && it.recipients >= LARGE_AUDIENCE && "Without personal details it would go sooner.",
  ]);
  if (it.texts.length > 0) samples.replaceChildren(...paragraphs(allSamples(foreseen)));
  else [sample.textContent, sample.hidden] = [it.sample, false];
  whom.hidden = false;
  $("div", "send-names").replaceChildren(recipientList(people(it.recipients), foreseen));
}
