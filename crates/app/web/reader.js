// The reader's worker. It makes every request for pages, holds no key, and never waits for the keeper.

import { steadyMs, wallMs } from "./clocks.js";
import { initSync, Reader } from "./core.js";
import { Line } from "./line.js";

/** A reader goes back for dropped pages only as one of these begins, so the keeper's speed does not show. */
const GO_BACK_STEP_MS = 2000;
const LONGEST_SLEEP_MS = 2000;

/** @type {Reader | undefined} */
let reader;
let [run, originMs, bytes, timer, isDue] = [0, 0, 0, 0, false];
const nowMs = () => originMs + steadyMs();
/** Unlike a timer, a message to oneself is never put off. */
const soon = new MessageChannel();
soon.port1.onmessage = step;

function step() {
  isDue = false;
  clearTimeout(timer);
  if (!reader) return;
  const reports = reader.step(nowMs());
  if (reports) {
    postMessage({ run, reports, madeMs: wallMs(), bytes });
    bytes = 0;
  }
  timer = self.setTimeout(step, Math.min(Math.ceil(reader.wakeMs - nowMs()), LONGEST_SLEEP_MS));
}

function onNews(count = 0) {
  bytes += count;
  if (!isDue) soon.port2.postMessage(0);
  isDue = true;
}

/** @param {Uint8Array} start */
function begin(start) {
  reader?.free();
  reader = new Reader(start, { dial: (address) => new Line(address, onNews) }, nowMs());
  step();
}

/** @param {MessageEvent<ToReader>} message */
self.onmessage = ({ data }) => {
  if (data.do === "begin") {
    initSync({ module: data.module });
    [run, originMs] = [data.run, wallMs() - steadyMs()];
    begin(data.start);
  } else if (data.do === "goBack") {
    setTimeout(() => data.run === run && begin(data.start), GO_BACK_STEP_MS - (steadyMs() % GO_BACK_STEP_MS));
  } else {
    reader?.changeNetwork();
    onNews();
  }
};
