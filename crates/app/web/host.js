// Makes one request of the app's own host, about wake-ups. A tab may make no connection.

import { ANONYMOUS } from "./line.js";

const LIMIT_MS = 10_000;

/** @param {MessageEvent<{path: string, body?: object}>} message */
self.onmessage = async ({ data: { path, body } }) => {
  const post = {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  try {
    const answer = await fetch(path, {
      ...ANONYMOUS,
      ...(body && post),
      signal: AbortSignal.timeout(LIMIT_MS),
    });
    postMessage({ status: answer.status, value: await answer.json().catch(() => {}) });
  } catch {
    postMessage({ status: 0 });
  }
};
