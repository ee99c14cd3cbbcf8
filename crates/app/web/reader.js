// The reader's worker. It makes every request for pages, holds no key, and never waits for the keeper.

import { steadyMs } from "./clocks.js";
import { initSync } from "./core.js";
import { Reading } from "./reading.js";

/** A reader goes back for dropped pages only as one of these begins, so the keeper's speed does not show. */
const GO_BACK_STEP_MS = 2000;

let run = 0;
const reading = new Reading((parcel) => postMessage({ run, ...parcel }));

/** @param {MessageEvent<ToReader>} message */
self.onmessage = ({ data }) => {
  if (data.do === "begin") {
    initSync({ module: data.module });
    run = data.run;
    reading.beginRun(data.start);
  } else if (data.do === "goBack") {
    setTimeout(
      () => data.run === run && reading.begin(data.start),
      GO_BACK_STEP_MS - (steadyMs() % GO_BACK_STEP_MS),
    );
  } else {
    reading.changeNetwork();
  }
};
