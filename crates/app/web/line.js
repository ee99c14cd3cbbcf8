// One of the reader's connections to a relay. It carries one request and its answer at a time, or subscriptions.

/** No cookie, referrer or cached copy may link a member's visits. @type {RequestInit} */
export const ANONYMOUS = {
  credentials: "omit",
  referrerPolicy: "no-referrer",
  cache: "no-store",
  redirect: "error",
};
const DIAL_LIMIT_MS = 30_000;
/** Nothing can hold a WebSocket back, so a relay that gets this far ahead of the reader is dropped. */
const MAX_QUEUED_BYTES = 16 << 20;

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
  /** @type {Promise<WebSocket> | undefined} */
  #socket;
  #address;
  #onNews;

  /** @param {string | undefined} address @param {(bytes: number) => void} onNews */
  constructor(address, onNews) {
    this.#address = address;
    this.#onNews = onNews;
  }

  /** @param {string} path */
  get(path) {
    this.#answer(() => this.#fetch(path));
  }

  /** All that the relay sends is then one answer. @param {string} path */
  open(path) {
    this.#answer(async () => this.#connect(path));
  }

  /** @param {Uint8Array<ArrayBuffer>} bytes */
  send(bytes) {
    this.#socket?.then((it) => it.readyState === it.OPEN && it.send(bytes));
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

  /** @param {() => Promise<ReadableStream<Uint8Array> | null>} begin */
  async #answer(begin) {
    this.dateMs = undefined;
    const limit = setTimeout(() => this.isDialling && this.#abort.abort(), DIAL_LIMIT_MS);
    try {
      if (!this.#address) throw new Error("the relay has no web address");
      for (const chunks = (await begin())?.getReader(); chunks; ) {
        const { value: bytes } = await chunks.read();
        if (!bytes) break;
        this.signsOfLife += 1;
        await this.#offer({ bytes });
      }
      this.#offer({});
    } catch (error) {
      this.isDialling = false;
      this.#offer({ failure: String(error) });
    }
    clearTimeout(limit);
  }

  #onAnswered() {
    this.isDialling = false;
    this.signsOfLife += 1;
    this.#onNews(0);
  }

  /** @param {string} path */
  async #fetch(path) {
    const asked = fetch(this.#address + path, { ...ANONYMOUS, signal: this.#abort.signal });
    const { status, headers, body } = await asked;
    this.dateMs = Date.parse(headers.get("date") ?? "") || undefined;
    this.#onAnswered();
    const retryAfterS = Number(headers.get("retry-after")) || undefined;
    if (status !== 200) await this.#offer({ status, retryAfterS });
    return body;
  }

  /** @param {string} path @returns {ReadableStream<Uint8Array>} */
  #connect(path) {
    const socket = new WebSocket((this.#address + path).replace(/^http/, "ws"));
    socket.binaryType = "arraybuffer";
    this.#abort.signal.addEventListener("abort", () => socket.close());
    socket.onopen = () => this.#onAnswered();
    this.#socket = new Promise((resolve) => socket.addEventListener("open", () => resolve(socket)));
    /** @param {ReadableStreamDefaultController<Uint8Array>} queue */
    function start(queue) {
      socket.onmessage = ({ data }) => {
        if (data.byteLength > 0 && Number(queue.desiredSize) > 0) queue.enqueue(new Uint8Array(data));
        else socket.close();
      };
      socket.onclose = () => queue.error(new Error("the relay took no WebSocket"));
      // What came before the end may say why.
      socket.addEventListener("open", () => Object.assign(socket, { onclose: () => queue.close() }));
    }
    return new ReadableStream({ start }, { highWaterMark: MAX_QUEUED_BYTES, size: (it) => it.length + 100 });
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
