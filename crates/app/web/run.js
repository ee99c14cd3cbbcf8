// One keeper's life, from loading what is stored. Whoever holds the lock has one: a tab's worker, or a wake-up.

import { wallMs } from "./clocks.js";
import { Keeper } from "./core.js";
import { BEAT_MS } from "./name.js";

/** Alerts expire without news. */
const INBOX_REVIEW_MS = 5000;

export class Run {
  keeper = new Keeper();
  readerRun = 0;
  /** @type {Usage} */
  usage = { sinceMs: wallMs(), bytes: 0, day: "", dayBytes: 0 };
  /** Why what is stored cannot be opened. @type {string | undefined} */
  unusable;
  cannotStore = false;
  told = { beatMs: 0, inboxMs: 0, inbox: "" };
  /** All that changes the keeper takes its turn here. @type {Promise<unknown>} */
  turns = Promise.resolve();
  /** How many messages with news the tab has yet to raise. */
  unraised = 0;

  /** @param {import("./storage.js").Storage} storage @param {WebAssembly.Module} module */
  constructor(storage, module) {
    this.storage = storage;
    this.module = module;
  }

  // By itself it reaches nobody, and takes no step unasked.
  /** @param {FromKeeper} _message */
  tell(_message) {}
  /** @param {ToOwnTab} _message */
  tellOwn(_message) {}
  /** @param {ToReader} _message */
  tellReader(_message) {}
  post() {}
  wake() {}

  async load() {
    const { format = 0, usage, rows } = await this.storage.take();
    this.usage = usage ?? this.usage;
    for (const { key, value } of rows) this.keeper.load(key, value);
    try {
      if (rows.length > 0) this.keeper.open(format);
    } catch (error) {
      this.unusable = /** @type {Error} */ (error).message;
    }
  }

  /** @param {number} bytes */
  count(bytes) {
    const day = new Date().toDateString();
    const dayBytes = (day === this.usage.day ? this.usage.dayBytes : 0) + bytes;
    this.usage = { ...this.usage, bytes: this.usage.bytes + bytes, day, dayBytes };
  }

  /** @template T @param {() => T} work */
  inTurn(work) {
    const done = this.turns.then(work);
    this.turns = done.catch(() => {});
    return done;
  }

  async step(isChanged = false) {
    const start = this.keeper.newRun();
    if (start) this.tellReader({ do: "begin", run: ++this.readerRun, start, module: this.module });
    /** @type {News[]} */
    const news = JSON.parse(this.keeper.step());
    const back = this.keeper.goBack();
    if (back) this.tellReader({ do: "goBack", run: this.readerRun, start: back });
    await this.store();
    this.post();
    if (news.length > 0) {
      this.unraised += 1;
      this.tellOwn({ is: "news", news });
    }
    this.show(isChanged || news.length > 0);
    if (this.keeper.isBehind) this.wake();
  }

  /** Until this is stored, the next keeper announces the same alerts. */
  async noteRaised() {
    this.unraised -= 1;
    if (this.unraised > 0) return;
    this.keeper.announced();
    await this.store();
  }

  async store() {
    if (!this.keeper.beginWrite()) return;
    const head = { format: Keeper.format(), usage: this.usage };
    const failure = await this.storage.write(head, (rows) => this.keeper.write(rows));
    this.keeper.written(failure);
    this.cannotStore = Boolean(failure);
  }

  /** @param {boolean} isChanged */
  show(isChanged) {
    const [nowMs, { told, usage, unusable, cannotStore }] = [performance.now(), this];
    // The inbox goes first, so that no tab says "up to date" above an old one.
    if (isChanged || nowMs > told.inboxMs + INBOX_REVIEW_MS) {
      const inbox = this.keeper.inbox();
      if (inbox !== told.inbox) {
        /** @type {Folders} */
        const folders = JSON.parse(inbox);
        this.tell({ is: "inbox", ...folders });
        this.tellOwn({ is: "standing", alerts: folders.inbox.filter((it) => it.unread && !it.corrected_by) });
      }
      Object.assign(told, { inbox, inboxMs: nowMs });
    }
    if (isChanged || nowMs > told.beatMs + BEAT_MS / 2) {
      const phone = JSON.parse(this.keeper.phone() ?? "null");
      this.tell({ is: "view", view: { atMs: wallMs(), phone, usage, unusable, cannotStore } });
      told.beatMs = nowMs;
    }
  }
}
