// One of the reader's connections to a relay. It carries one request and its answer at a time.

/** No cookie, referrer or cached copy may link a member's visits. @type {RequestInit} */
export const ANONYMOUS = {
  credentials: "omit",
  referrerPolicy: "no-referrer",
  cache: "no-store",
  redirect: "error",
};
const DIAL_LIMIT_MS = 30_000;

/** One with no fields is the end of an answer.
 * @typedef {{bytes?: Uint8Array, status?: number, retryAfterS?: number, failure?: string}} Part */

export class Line {
  signsOfLife = 0;
  isDialling = true;
  /** @type {number | undefined} */
  dateMs;
  /** @type {Part | undefined} */
  #part;
  #onTaken = () => {};
  #abort = new AbortController();
  #address;
  #onNews;

  /** @param {string | undefined} address @param {(bytes: number) => void} onNews */
  constructor(address, onNews) {
    this.#address = address;
    this.#onNews = onNews;
  }

  /** @param {string} path */
  get(path) {
    this.dateMs = undefined;
    this.#fetch(path).catch((error) => {
      this.isDialling = false;
      this.#offer({ failure: String(error) });
    });
  }

  take() {
    const part = this.#part;
    this.#part = undefined;
    this.#onTaken();
    return part;
  }

  close() {
    this.#onNews = () => {};
    this.#abort.abort();
    this.#onTaken();
  }

  /** @param {string} path */
  async #fetch(path) {
    if (!this.#address) throw new Error("the relay has no web address");
    const limit = setTimeout(() => this.isDialling && this.#abort.abort(), DIAL_LIMIT_MS);
    const asked = fetch(this.#address + path, { ...ANONYMOUS, signal: this.#abort.signal });
    const { status, headers, body } = await asked.finally(() => clearTimeout(limit));
    this.isDialling = false;
    this.dateMs = Date.parse(headers.get("date") ?? "") || undefined;
    this.signsOfLife += 1;
    this.#onNews(0);
    const retryAfterS = Number(headers.get("retry-after")) || undefined;
    if (status !== 200) await this.#offer({ status, retryAfterS });
    for (const chunks = body?.getReader(); chunks; ) {
      const { value: bytes } = await chunks.read();
      if (!bytes) break;
      this.signsOfLife += 1;
      await this.#offer({ bytes });
    }
    this.#offer({});
  }

  /** Nothing more is read until the part is taken, so a relay cannot fill the memory. @param {Part} part */
  #offer(part) {
    this.#part = part;
    this.#onNews(part.bytes?.length ?? 0);
    return new Promise((resolve) => {
      this.#onTaken = () => resolve(undefined);
    });
  }
}
