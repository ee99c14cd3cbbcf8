// Steps a reader whenever it has something to do. It holds no key.

import { steadyMs, wallMs } from "./clocks.js";
import { Reader } from "./core.js";
import { Line } from "./line.js";

const LONGEST_SLEEP_MS = 2000;

export class Reading {
  /** @type {Reader | undefined} */
  #reader;
  #originMs = 0;
  #bytes = 0;
  #timer = 0;
  #isDue = false;
  /** Unlike a timer, a message to oneself is never put off. */
  #soon = new MessageChannel();
  #report;

  /** @param {(parcel: Parcel) => void} report */
  constructor(report) {
    this.#report = report;
    this.#soon.port1.onmessage = () => this.#step();
  }

  get isLevel() {
    return Boolean(this.#reader?.isLevel);
  }

  /** Its time never jumps within a run. @param {Uint8Array} start */
  beginRun(start) {
    this.#originMs = wallMs() - steadyMs();
    this.#reader?.free();
    this.#reader = undefined;
    this.begin(start);
  }

  /** @param {Uint8Array} start */
  begin(start) {
    const dial = (/** @type {string | undefined} */ address) => new Line(address, (it) => this.#onNews(it));
    const next = new Reader(start, { dial }, this.#nowMs());
    if (this.#reader) this.#reader.handOver(next);
    else this.#reader = next;
    this.#step();
  }

  changeNetwork() {
    this.#reader?.changeNetwork();
    this.#onNews(0);
  }

  /** For good. */
  hangUp() {
    clearTimeout(this.#timer);
    this.#soon.port1.close();
    this.#reader?.free();
    this.#reader = undefined;
  }

  #nowMs() {
    return this.#originMs + steadyMs();
  }

  #step() {
    this.#isDue = false;
    clearTimeout(this.#timer);
    if (!this.#reader) return;
    const reports = this.#reader.step(this.#nowMs());
    if (reports) {
      this.#report({ reports, madeMs: wallMs(), bytes: this.#bytes });
      this.#bytes = 0;
    }
    const sleepMs = Math.min(Math.ceil(this.#reader.wakeMs - this.#nowMs()), LONGEST_SLEEP_MS);
    this.#timer = self.setTimeout(() => this.#step(), sleepMs);
  }

  /** @param {number} bytes */
  #onNews(bytes) {
    this.#bytes += bytes;
    if (!this.#isDue) this.#soon.port2.postMessage(0);
    this.#isDue = true;
  }
}
