// The agent's HTTP interface, as docs/agent-api.md describes it.

/**
 * @typedef {{id: string, name: string, fields: Record<string, string>, groups: string[]}} Person
 * @typedef {{id: string, name: string}} Named
 * @typedef {Named & {uid: string}} Identified
 * @typedef {{count: number, first: (Named & {reason: string})[]}} Affected
 * @typedef {{person: Person, standing: "not_invited" | "invited" | "enrolled", has_invitation: boolean,
 *   opted_out: boolean, shares_phone_with: Named[], uid: string, version: string}} Listed
 * @typedef {{people: Listed[], next: number | null, total: number, found: number | null}} PeoplePage
 * @typedef {{name: string, people: number, enrolled: number}} Group
 * @typedef {"everyone" | {group: string} | {people: string[]} | {recipients_of: string} | {mix: Mix}} Audience
 * @typedef {{everyone: boolean, groups: string[], people: string[], only: {field: string, values: string[]}[],
 *   except_groups: string[], except_people: string[]}} Mix
 * @typedef {{values: string[], text: string}} Variant
 * @typedef {{field: string, variants: Variant[]}} Texts
 * @typedef {{value: string, people: number}} Tally
 * @typedef {{to?: Audience, kind: string, text: string, merge: boolean, urgent: boolean, key?: string, confirm?: string,
 *   send_ms: number | null, expires_ms: number | null, corrects: string | null, texts: Texts | null,
 *   new_values?: boolean, pass_on?: boolean}} Draft
 * @typedef {Draft & {alert: string, to: Audience, send_ms: number, first_saved_ms: number | null, ended_ms: number | null,
 *   to_uids: Audience, to_hash: string, release_plan: string | null,
 *   saved: number, recipients: number, dropped: number, unsure: boolean, may_have: number,
 *   correction: string | null, uncorrected: number, last_word: string, to_correct: string | null,
 *   corrected_by: string | null, latest: string | null, expected_ms: number | null, slowed: boolean,
 *   login_removed: boolean, sent_by: string | null, held: Affected | null, readers: number[], missing: string[],
 *   passes_on: {writer: number} | null, corrections_pass_on: boolean,
 *   state: "scheduled" | "queued" | "saved" | "expired" | "cancelled" | "replaced" | "no_recipients"}} Alert
 * @typedef {{kind: string, text: string, at_ms?: number | null}} Trouble
 * @typedef {{federation: string, organizer: {name: string, needs: string} | null, people: number, enrolled: number,
 *   roster_edits: number,
 *   problems: Trouble[], warnings: Trouble[], needs_review: boolean, sending: "all" | "some" | "none",
 *   backup: {folder: string | null, last_ms: number | null, error: string | null},
 *   outages: {from_ms: number, to_ms: number}[]}} Status
 */

const TOKEN = "lantern-session";
const MOST_IN_A_LIST = 10_000;

export class Problem extends Error {
  /** @param {{status: number, error: string, refusal?: object | null, people?: Affected}} answer */
  constructor(answer) {
    const { status, error, refusal, people } = answer;
    super(error);
    /** The agent's whole answer. @type {Record<string, any>} */
    this.body = answer;
    this.status = status;
    this.refused = Boolean(refusal);
    this.people = people ?? null;
  }
}

/** @param {string} path @param {RequestInit} [init] */
export async function request(path, init) {
  const headers = {
    "content-type": "application/json",
    "x-lantern-session": sessionStorage.getItem(TOKEN) ?? "",
  };
  const response = await fetch(`/console/${path}`, { ...init, headers }).catch(() => {
    throw new Problem({ status: 0, error: "Lantern is not answering. Is it still running?" });
  });
  if (response.ok) return response;
  if (response.status === 423) dispatchEvent(new Event("locked"));
  const isJson = response.headers.get("content-type")?.startsWith("application/json");
  const text = (await response.text()) || response.statusText;
  const problem = new Problem(isJson ? JSON.parse(text) : { status: response.status, error: text });
  // A wrong passphrase in a form ends no session, nor does a late answer to an earlier one.
  const isCurrent = headers["x-lantern-session"] === (sessionStorage.getItem(TOKEN) ?? "");
  if (response.status === 401 && isCurrent && !problem.message.includes("passphrase"))
    dispatchEvent(new Event("loggedout"));
  throw problem;
}

/** Empty values are left out of the query.
 * @param {string} path @param {Record<string, string | number | boolean | null>} [query] */
export async function get(path, query = {}) {
  const given = Object.entries(query).filter(([, value]) => value !== "" && value !== null);
  const search = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
  return (await request(`${path}?${search}`)).json();
}

/** @param {string} path @param {unknown} [body] */
export async function post(path, body = {}, method = "POST") {
  return (await request(path, { method, body: JSON.stringify(body) })).json();
}

/** @param {string} path */
function find(path) {
  return get(path).catch((problem) => {
    if (problem.status === 404) return null;
    throw problem;
  });
}

/** @param {string} uid @returns {Promise<Listed | null>} */
export const findPerson = (uid) => find(`people/${encodeURIComponent(uid)}`);

/** Each of these people, or null for one who has left. @param {string[]} uids @returns {Promise<(Listed | null)[]>} */
export async function lookUp(uids) {
  const pages = [];
  for (let done = 0; done < uids.length; done += MOST_IN_A_LIST)
    pages.push(await post("lookups", uids.slice(done, done + MOST_IN_A_LIST)));
  return pages.flat();
}

/** Everyone else on her phone. A list of people has only the first few. @param {Listed} listed @returns {Promise<Named[]>} */
export const sharers = async ({ uid, shares_phone_with }) =>
  shares_phone_with.length > 0 ? get(`people/${encodeURIComponent(uid)}/sharers`) : [];

/** Names her only while she is as she was read. @param {{uid: string, version: string}} it */
export const asSeen = ({ uid, version }) => `${uid}@${version}`;

/** @param {string} id @returns {Promise<Alert | null>} */
export const findAlert = (id) => find(`alerts/${id}`);

/** Saves an answer as a file, named by today's date and `ending`.
 * @param {string} path @param {string} ending @param {RequestInit} [init] */
export async function download(path, ending, init) {
  saveAs(
    await (await request(path, init)).blob(),
    `lantern-${new Date().toISOString().slice(0, 10)}.${ending}`,
  );
}

/** @param {Blob} blob @param {string} name */
export function saveAs(blob, name) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(blob);
  link.download = name;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}

/** Who is logged in. The organizer herself has no name. @type {{name: string | null}} */
export const session = { name: null };

/** Unlocks an agent that is waiting. @param {string} name @param {string} passphrase */
export async function logIn(name, passphrase) {
  const given = { name: name || null, passphrase };
  const { token } = await post("login", given).catch(async (problem) => {
    if (problem.status !== 423) throw problem;
    await post("unlock", given).catch((problem) => {
      if (problem.status !== 401 || !name) throw problem;
      throw new Error("The passphrase is wrong, or you are not a deputy who can unlock Lantern.");
    });
    return post("login", given);
  });
  sessionStorage.setItem(TOKEN, token);
}

export function logOut() {
  return post("logout").finally(() => sessionStorage.removeItem(TOKEN));
}
