// Finds the web addresses and telephone numbers in an alert's text. What is in doubt stays text.

/** @typedef {{text: string, href?: string}} Part */

/** None has a character that is unseen, or that could reorder it. */
const ADDRESS = String.raw`(?:https?://|www\.|(?:[a-z\d-]{1,63}\.){1,5}[a-z]{2,}/)[^\s\p{C}<>"“”«»]+`;
const AMERICAN = String.raw`(?:(?:\+?1[ .-]?)?(?:\([2-9]\d\d\) ?|[2-9]\d\d[ .-]?)[2-9]\d\d[ .-]?\d{4}|[2-9]\d\d-\d{4})(?!\d)`;
/** Digits in groups, which may be anything. */
const GROUPS = String.raw`\(?\+?\d+\)?(?:(?:[ .-]|[ .-]?\(\d+\)[ .-]?)\d+)*`;
const CANDIDATE = new RegExp(`(${ADDRESS})|(${AMERICAN})|${GROUPS}`, "giu");

/** What makes a candidate the end of something else: a word, an amount, a mail address, a dialling code. */
const JOINED_BEFORE = /([\p{L}\p{N}@/\\$€£*#=_+]|[\p{L}\p{N}][.-]|\d[,:])$/u;
const JOINED_AFTER = /^([\p{L}\p{N}@%€*#_]|[.,:/-]\d)/u;
const CALL = /\b(call|dial|text|llam[ae]r?|marque)( al?)? $/i;
/** As in "020 7946 0018 24 hours a day". */
const OPENING_HOURS = /^ (24 ?h|24\/7|7 d[aí]|\d\d? ?[ap]\.?m\b)/i;

/** @param {string} found @returns {Part | undefined} */
function address(found) {
  let text = found;
  const closesOwn = () => text.endsWith(")") && text.split("(").length >= text.split(")").length;
  while (/[.,;:!?'’*)\]}…。،؟]$/.test(text) && !closesOwn()) text = text.slice(0, -1);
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

/** @param {string} found @param {string} before @param {string} after @returns {Part | undefined} */
function number(found, before, after) {
  if (/^(\d11|112|988|999)$/.test(found)) return CALL.test(before) ? dialled(found) : undefined;
  const last = / \d\d?$/.exec(found);
  const text = last && OPENING_HOURS.test(last[0] + after) ? found.slice(0, last.index) : found;
  // A short group after a long one may be the number's end, or the sentence's next word.
  if (/\d{3} \d\d?$/.test(text)) return undefined;
  const digits = text.replace(/\D/g, "").length;
  const isDate = /^\d\d?([.-])\d\d?\1\d{4}|^\d{4}-\d\d-\d\d/.test(text);
  const isAmount = /^\d{1,3}(\.\d{3})+$| 000$/.test(text);
  const isNumber = /^\(?\+/.test(text)
    ? digits >= 8 && digits <= 15
    : digits >= 9 && digits <= 12 && (/^[(0]|^\d{2,3}[ -]/.test(text) || CALL.test(before));
  return isNumber && !isDate && !isAmount ? dialled(text) : undefined;
}

/** Together the parts are the whole text. Each `href` begins with `http:`, `https:` or `tel:`.
 * @param {string} text @returns {Part[]} */
export function partsOf(text) {
  /** @type {Part[]} */
  const parts = [];
  let end = 0;
  for (const { 0: found, 1: isAddress, 2: isAmerican, index } of text.matchAll(CANDIDATE)) {
    const before = text.slice(Math.max(0, index - 12), index);
    const after = text.slice(index + found.length, index + found.length + 12);
    const part = isAddress ? address(found) : isAmerican ? dialled(found) : number(found, before, after);
    if (!part || JOINED_BEFORE.test(before)) continue;
    if (!isAddress && JOINED_AFTER.test(text.slice(index + part.text.length))) continue;
    parts.push({ text: text.slice(end, index) }, part);
    end = index + part.text.length;
  }
  return [...parts, { text: text.slice(end) }].filter((it) => it.text);
}
