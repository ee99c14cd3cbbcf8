// The keeper's worker. Each tab has one, but only the one that holds the lock runs, and serves them all.

import { initSync } from "./core.js";
import { ANONYMOUS } from "./line.js";
import { BEAT_MS, NAME } from "./name.js";
import { Run } from "./run.js";
import { Storage } from "./storage.js";

const WORKER = crypto.randomUUID();
const LOOKUP_SILENCE_MS = 5000;
const LEAVE_PATIENCE_MS = 10_000;
const MAX_DIRECTORY_BYTES = 16 << 20;

const tabs = new BroadcastChannel(NAME);
/** @param {FromKeeper} message */
const tell = (message) => tabs.postMessage({ ...message, from: WORKER });
/** @param {ToOwnTab} message */
const tellOwn = (message) => postMessage(message);
const pause = () => new Promise((wake) => setTimeout(wake, BEAT_MS / 10));

/** The tab starts another worker, which reads the storage afresh. @param {unknown} [error] */
function end(error) {
  tellOwn({ is: "ended", error: error && String(error) });
  close();
}

/** A big directory on a thin link may take any time, as long as it keeps coming. @param {string} address */
async function download(address) {
  const abort = new AbortController();
  const watch = () => setTimeout(() => abort.abort(), LOOKUP_SILENCE_MS);
  let [timer, size] = [watch(), 0];
  const progress = new TransformStream({
    transform(chunk, next) {
      clearTimeout(timer);
      [timer, size] = [watch(), size + chunk.length];
      size > MAX_DIRECTORY_BYTES ? next.error() : next.enqueue(chunk);
    },
  });
  const { status, body, headers } = await fetch(address, { ...ANONYMOUS, signal: abort.signal });
  const dateMs = Date.parse(headers.get("date") ?? "") || undefined;
  return {
    status,
    dateMs,
    body: new Uint8Array(await new Response(body?.pipeThrough(progress)).arrayBuffer()),
  };
}

class TabRun extends Run {
  tell = tell;
  tellOwn = tellOwn;
  reader = new Worker("reader.js", { type: "module" });
  courier = new Worker("courier.js", { type: "module" });
  /** The invitation last looked at. @type {{text: string, joining: import("./core.js").Joining} | undefined} */
  considered;
  isDue = false;

  /** @param {Storage} storage @param {WebAssembly.Module} module */
  constructor(storage, module) {
    super(storage, module);
    this.reader.onerror = (event) => end(event.message ?? "the reader did not load");
    this.courier.onerror = (event) => end(event.message ?? "the courier did not load");
    this.courier.onmessage = ({ data }) =>
      this.inTurn(() => this.keeper.posted(data)).then(() => this.wake(), end);
    this.reader.onmessage = ({ data: { run, reports, madeMs, bytes } }) => {
      this.count(bytes);
      if (run === this.readerRun) this.keeper.give(reports, madeMs);
      this.wake();
    };
  }

  /** The timer lets waiting reports into the keeper's queue, which has a bound. */
  wake() {
    if (this.isDue) return;
    this.isDue = true;
    setTimeout(() => this.inTurn(() => this.step()).catch(end));
  }

  /** @param {ToReader} message */
  tellReader(message) {
    this.reader.postMessage(message);
  }

  post() {
    const errands = this.keeper.beginPosting();
    if (errands) this.courier.postMessage(errands);
  }

  step(isChanged = false) {
    this.isDue = false;
    return super.step(isChanged);
  }

  /** The only requests that the keeper makes, and only when the member has brought an invitation.
   * @param {string} text */
  async consider(text) {
    const joining = this.considered?.text === text ? this.considered.joining : this.keeper.consider(text);
    for (let address = joining.question(); address; address = joining.question()) {
      const answer = await download(address).catch(() => {});
      joining.answer(answer?.status ?? 0, answer?.body ?? new Uint8Array(), answer?.dateMs);
    }
    while (this.keeper.awaitsOrganizer(joining)) await pause();
    const offer = {
      ...JSON.parse(joining.offer()),
      byHand: this.keeper.isByHand,
      candidates: JSON.parse(this.keeper.candidates(joining)),
      made: JSON.parse(this.keeper.madeBy(joining)),
      blockers: JSON.parse(this.keeper.blockers(joining)),
      pace: JSON.parse(this.keeper.pace(joining)),
    };
    this.considered = { text, joining };
    return { offer, joining };
  }

  /** @param {Command} command */
  async obey(command) {
    if (command.do === "changeNetwork") return this.tellReader(command);
    if (command.do === "erase" && !command.anyway) await this.postLeaves();
    if (command.do === "erase") return this.inTurn(() => this.erase());
    if (command.do !== "show" && this.unusable) throw new Error(this.unusable);
    if (command.do === "consider") return (await this.consider(command.text)).offer;
    const joining = command.do === "join" && (await this.consider(command.text)).joining;
    await this.inTurn(async () => {
      if (joining) this.keeper.join(joining, command.sameAs, command.choice, command.byHand);
      else if (command.do === "show") this.told.inbox = "";
      else this.keeper.change(JSON.stringify(command));
      await this.step(true).catch(end);
    });
    if (joining) this.considered = undefined;
    if (this.cannotStore && command.do !== "show") throw new Error("notStored");
  }

  /** Erasing takes a leave code too, and its organizer would go on sending to nobody. */
  async postLeaves() {
    // The leave itself may still be waiting for its turn.
    await this.turns;
    for (const endMs = performance.now() + LEAVE_PATIENCE_MS; performance.now() < endMs; await pause()) {
      /** @type {Phone | null} */
      const phone = JSON.parse(this.keeper.phone() ?? "null");
      const left = phone?.status.organizers.flatMap((it) => it.left.map(({ code }) => code));
      if (!phone?.postings.some((it) => it.state !== "posted" && left?.includes(it.code))) return;
    }
    throw new Error("leaveUnsent");
  }

  async erase() {
    await this.storage.erase();
    tell({ is: "erased" });
    end();
  }
}

/** @param {WebAssembly.Module} module */
async function begin(module) {
  const run = new TabRun(new Storage(NAME, () => end()), module);
  await run.load();
  return run;
}

/** @param {WebAssembly.Module} module */
async function keep(module) {
  // Else a slow disk would pass for a frozen tab, and relays would see a new reader after an alert.
  setInterval(() => tell({ is: "alive" }), BEAT_MS);
  const begun = begin(module);
  /** @param {MessageEvent<{id?: string, command: Command}>} message */
  tabs.onmessage = ({ data: { id, command } }) => {
    if (!id || !command) return;
    const obeyed = begun.then((run) => run.obey(command));
    obeyed.then(
      (value) => tell({ is: "answer", id, value }),
      (error) => {
        tell({ is: "answer", id, error: error.message });
        if (error instanceof WebAssembly.RuntimeError) end(error);
      },
    );
  };
  const run = await begun;
  // All that the tab says from now on is that it has raised some news.
  self.onmessage = () => run.inTurn(() => run.noteRaised()).catch(end);
  await run.inTurn(() => run.step(true));
  setInterval(() => run.wake(), BEAT_MS);
  // The lock is held until the worker ends.
  await new Promise(() => {});
}

/** @param {MessageEvent<{steal: boolean}>} message */
self.onmessage = async ({ data: { steal } }) => {
  try {
    const module = await WebAssembly.compile(await (await fetch("core_bg.wasm")).arrayBuffer());
    initSync({ module });
    tellOwn({ is: "ready" });
    // A hidden tab's own timers may run only once a minute.
    const waiting = setInterval(() => tellOwn({ is: "waiting" }), BEAT_MS);
    await navigator.locks.request(NAME, { steal }, () => {
      clearInterval(waiting);
      return keep(module);
    });
  } catch (error) {
    const isTakenOver = error instanceof DOMException && error.name === "AbortError";
    end(isTakenOver ? undefined : error);
  }
};
