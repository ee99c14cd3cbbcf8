// Finds the web addresses and telephone numbers in an alert's text. What is in doubt stays text.

/** @typedef {{text: string, href?: string}} Part */

/** It ends at a space, at a character that is unseen or could reorder it, and at any mark outside ASCII. */
const ADDRESS = String.raw`(?:https?://|www\.|(?:[a-z\d-]{1,63}\.){1,5}[a-z]{2,}/)(?:[!#-;=?-~]|[\p{L}\p{M}\p{N}])+`;
/** A number that belongs to the word before it, and to no telephone number that follows. */
const UNIT = String.raw`(?<!\p{L})(?:apt|apartment|flat|unit|room|suite|floor|block|building|house|piso|puerta|depto)\.? ?#?\d{1,4}(?![\d-])`;
const AMERICAN = String.raw`(?:\+?1[ .-]?)?(?:\([2-9]\d\d\)[ -]?|[2-9]\d\d[ .-]?)[2-9]\d\d[ .-]?\d{4}(?!\d)`;
const LOCAL = String.raw`[2-9]\d\d-\d{4}(?!\d)`;
/** Digits in groups, which may be anything. */
const GROUPS = String.raw`\(?\+?\d+\)?(?:(?:[ .-]|[ .-]?\(\d+\)[ .-]?)\d+)*`;
const CANDIDATE = new RegExp(`(${ADDRESS})|(${UNIT})|(${AMERICAN})|${LOCAL}|${GROUPS}`, "giu");

/** What makes a candidate the end of something else: a word, an amount, a mail address, a dialling code. */
const JOINED_BEFORE = /([\p{L}\p{N}@/\\$€£*#=_+]|[\p{L}\p{N}][.\u00ad\u200b\u2010-\u2013-]|\d[,:])$/u;
const JOINED_AFTER = /^([\p{L}\p{N}@%€*#_]|[.,:/-]\d)/u;
/** Digits that only spaces and dashes keep apart from a candidate, and that may be more of it. */
const DIGITS_BEFORE = /\d[\d\s()/\p{Cf}-]*$/u;
const DIGITS_AFTER = /^[\d\s()/\p{Cf}-]*\d/u;
const COUNTRY_BEFORE = /\+\d{1,3}[\s)/\p{Cf}-]+$/u;
const MOST_DIGITS = 15;
/** Countries, and Germany's mobiles, whose numbers have twelve digits with the dialling code. */
const OF_TWELVE = /^(44|491[5-7]|90|212|213|221|237|375|380|994|998)/;
/** A full stop after a figure may make it a date, as in "10. Mai", so that must end the line too. */
const SENTENCE_ENDS = /^([!?]|\)?\.? *(\r?\n|$))/;
const CALL = /\b(call|dial|ring|text|phone|tel|llam[ae]r?|marque)( us)?( at| on| al?)?[.:]? $/i;
/** As in "020 7946 0018 24 hours a day". */
const OPENING_HOURS = /^ (24 ?h|24\/7|7 d[aí]|\d\d? ?[ap]\.?m\b)/i;
/** These scripts put no space between an address and the next word. */
const UNSPACED =
  /[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Hangul}\p{sc=Thai}\p{sc=Lao}\p{sc=Khmer}\p{sc=Myanmar}]/u;
/** A mark that may be inside an address, or inside a sentence. */
const MAY_GO_ON = /^[^\p{ASCII}\s，、；：！？（）「」【】،؛“”«»\u202a-\u202e][a-z\d]/iu;

/** The text with plain spaces, dashes and brackets. Each character keeps its place. @param {string} text */
const plain = (text) =>
  text
    .replace(/\p{Zs}/gu, " ")
    .replace(/(?<=[\d)] ?)[\u2010-\u2015\u2212\uff0d](?= ?[\d(])/g, "-")
    .replace(/（(?=\+?\d+）)/g, "(")
    .replace(/(?<=\(\+?\d+)）/g, ")")
    .replace(/＋(?=\d)/g, "+");

/** @param {string} text */
const digitsIn = (text) => text.replace(/\D/g, "").length;

/** @param {string} found @param {string} after @returns {Part | undefined} */
function address(found, after) {
  if (UNSPACED.test(found) || MAY_GO_ON.test(after)) return undefined;
  let text = found;
  const closesOwn = () => text.endsWith(")") && text.split("(").length >= text.split(")").length;
  while (/[.,;:!?'*)\]}]$/.test(text) && !closesOwn()) text = text.slice(0, -1);
  try {
    const url = new URL(/^https?:\/\//i.test(text) ? text : `https://${text}`);
    // In https://bank.example@thief.example, the first name is only a disguise.
    return url.username || url.password || !url.hostname.includes(".") ? undefined : { text, href: url.href };
  } catch {
    return undefined;
  }
}

/** @param {string} text */
const dialled = (text) => ({ text, href: `tel:${text.replace(/\(0\)|[^+\d]/g, "")}` });

/** Whether digits beside it could make one number with it. @param {string} text @param {string} before @param {string} after */
function mayBeAPiece(text, before, after) {
  const beside = [
    /^\(?\+/.test(text) ? undefined : DIGITS_BEFORE.exec(before)?.[0],
    OPENING_HOURS.test(after) ? undefined : DIGITS_AFTER.exec(after)?.[0],
  ];
  return beside.some((it) => it && digitsIn(it) + digitsIn(text) <= MOST_DIGITS);
}

/** Whether it could be a whole number without its last group, which may then be the sentence's next word.
 * @param {string} text @param {string} after */
function mayHaveRunOn(text, after) {
  const digits = text.replace(/\(0\)|\D/g, "");
  const hasCountry = /^\(?\+/.test(text);
  const last = / \d+$/.exec(text);
  if (!last || (hasCountry && OF_TWELVE.test(digits) && digits.length === 12)) return false;
  // Many countries write seven digits so. With no word after it, the last pair has nothing else to count.
  if (/ \d{3} \d\d \d\d$/.test(text) && SENTENCE_ENDS.test(after)) return false;
  const shortest = hasCountry ? 10 : /^\(?0/.test(text) ? 9 : 8;
  return digits.length - digitsIn(last[0]) >= shortest;
}

/** Whether its digits can only be a telephone number. @param {string} text @param {string} before */
function isNumber(text, before) {
  const digits = digitsIn(text);
  if (/^\(?\+/.test(text)) return digits >= 8 && digits <= MOST_DIGITS;
  // A range has the form of a local number, but never ends in a zero and three digits.
  if (/^[2-9]\d\d-\d{4}$/.test(text)) return text[4] === "0" || CALL.test(before);
  // A number of one form may follow a short one of another, as in "12 212-555-0142".
  if (/^\d+ \d+[.-]/.test(text)) return false;
  if (/^[(0]/.test(text)) return digits >= 9 && digits <= 12;
  return digits >= 9 && (/^\d{2,3}[ -]/.test(text) ? digits <= 10 : digits <= 12 && CALL.test(before));
}

/** @param {string} found @param {string} before @param {string} after @returns {Part | undefined} */
function number(found, before, after) {
  if (/^(\d11|112|988|999)$/.test(found)) {
    return CALL.test(before) && !/^[\s\p{Cf}/-]+\d{3}/u.test(after) ? dialled(found) : undefined;
  }
  const last = / \d\d?$/.exec(found);
  const text = last && OPENING_HOURS.test(last[0] + after) ? found.slice(0, last.index) : found;
  const rest = found.slice(text.length) + after;
  // A short group after a long one may be the number's end, or the sentence's next word.
  if (/\d{3} \d\d?$|\d\d \d$/.test(text) || mayHaveRunOn(text, rest)) return undefined;
  if (mayBeAPiece(text, before, rest)) return undefined;
  const isDate = /^\d\d?([.-])\d\d?\1\d{4}|^\d{4}-\d\d-\d\d/.test(text);
  const isAmount = /^\d{1,3}(\.\d{3})+$| 000$/.test(text);
  return isNumber(text, before) && !isDate && !isAmount ? dialled(text) : undefined;
}

/** Together the parts are the whole text. Each `href` begins with `http:`, `https:` or `tel:`.
 * @param {string} written @returns {Part[]} */
export function partsOf(written) {
  /** @type {Part[]} */
  const parts = [];
  const text = plain(written);
  let end = 0;
  for (const { 0: found, 1: isAddress, 2: isUnit, 3: isAmerican, index } of text.matchAll(CANDIDATE)) {
    const before = text.slice(Math.max(0, index - 24), index);
    const after = text.slice(index + found.length, index + found.length + 24);
    if (isUnit || JOINED_BEFORE.test(before) || (!isAddress && COUNTRY_BEFORE.test(before))) continue;
    const part = isAddress
      ? address(found, after)
      : isAmerican
        ? dialled(found)
        : number(found, before, after);
    if (!part || (!isAddress && JOINED_AFTER.test(text.slice(index + part.text.length)))) continue;
    const shown = written.slice(index, index + part.text.length);
    if (isAddress && shown !== part.text) continue;
    parts.push({ text: written.slice(end, index) }, { ...part, text: shown });
    end = index + shown.length;
  }
  return [...parts, { text: written.slice(end) }].filter((it) => it.text);
}
