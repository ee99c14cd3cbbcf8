// A tab's side of the keeper, which may run in another tab.

import { NAME, PATIENCE_S } from "./name.js";

/** Each start reads pages again, so a keeper that keeps failing is started less and less often. */
const [RESTART_MS, SLOWEST_RESTART_MS] = [1000, 120_000];

const tabs = new BroadcastChannel(NAME);
/** @type {Map<string, {resolve: (value: unknown) => void, reject: (error: Error) => void}>} */
const waiting = new Map();

const SCRIPTS = ["keeper.js", "host.js", "service-worker.js", "wake-worker.js"];
/** The page's policy lets no other string become a script. */
const scripts = window.trustedTypes?.createPolicy("workers", {
  createScriptURL: (name) => (SCRIPTS.includes(name) ? name : null),
});
/** @param {string} name */
export const script = (name) => scripts?.createScriptURL(name) ?? name;

/** @param {Command} command */
export function ask(command) {
  const id = crypto.randomUUID();
  tabs.postMessage({ id, command });
  return new Promise((resolve, reject) => waiting.set(id, { resolve, reject }));
}

/** Nobody waits for the answer. @param {Command} command */
const hint = (command) => tabs.postMessage({ id: "hint", command });

/** @param {(message: FromKeeper | ToOwnTab) => void} hear @param {(news: News[]) => Promise<unknown>} raise */
export function connect(hear, raise) {
  /** @type {Worker | undefined} */
  let worker;
  let [isReady, silentS, keeper, restartMs] = [false, 0, "", RESTART_MS];

  /** @param {boolean} steal */
  function start(steal) {
    worker?.terminate();
    [isReady, silentS] = [false, 0];
    const startedMs = performance.now();
    const own = new Worker(script("keeper.js"), { type: "module" });
    /** @param {ToOwnTab} message */
    const onMessage = (message) => {
      isReady = message.is !== "ended";
      if (message.is === "ended") {
        const failsAgain = message.error && performance.now() < startedMs + SLOWEST_RESTART_MS;
        restartMs = failsAgain ? Math.min(2 * restartMs, SLOWEST_RESTART_MS) : RESTART_MS;
        own.terminate();
        setTimeout(() => worker === own && start(false), restartMs);
      }
      if (message.is === "waiting") return document.hidden && countSilence();
      if (message.is === "news") raise(message.news).then(() => own.postMessage("raised"));
      else hear(message);
    };
    own.onmessage = ({ data }) => onMessage(data);
    own.onerror = (event) => onMessage({ is: "ended", error: event.message ?? "the keeper did not load" });
    own.postMessage({ steal });
    worker = own;
  }

  function countSilence() {
    if (++silentS > PATIENCE_S) start(true);
  }

  /** A page that the browser keeps for its Back button, or freezes, would keep the lock or its turn for it. */
  function standDown() {
    worker?.terminate();
    [worker, isReady] = [undefined, false];
  }

  function comeBack() {
    if (worker) return;
    start(false);
    hint({ do: "show" });
  }

  /** @param {MessageEvent<FromKeeper & {from?: string}>} message */
  tabs.onmessage = ({ data: { from, ...data } }) => {
    // Other tabs' commands come here too.
    if (!from) return;
    silentS = 0;
    if (from !== keeper) {
      // What the last keeper was asked may or may not have been done.
      for (const { reject } of waiting.values()) reject(new Error("interrupted"));
      waiting.clear();
      keeper = from;
      hint({ do: "show" });
    }
    if (data.is === "alive") return;
    if (data.is !== "answer") return hear(data);
    const asker = waiting.get(data.id);
    waiting.delete(data.id);
    data.error ? asker?.reject(new Error(data.error)) : asker?.resolve(data.value);
  };
  setInterval(() => isReady && !document.hidden && countSilence(), 1000);
  addEventListener("online", () => hint({ do: "changeNetwork" }));
  addEventListener("pagehide", standDown);
  addEventListener("pageshow", comeBack);
  document.addEventListener("freeze", standDown);
  document.addEventListener("resume", comeBack);
  comeBack();
}
