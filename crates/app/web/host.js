// Asks the app's own host for a tab, which may make no connection.

import { requestOfHost } from "./host-request.js";

const LIMIT_MS = 10_000;

/** @param {MessageEvent<{path: string, body?: object}>} message */
self.onmessage = async ({ data: { path, body } }) =>
  postMessage(await requestOfHost(path, body, AbortSignal.timeout(LIMIT_MS)));
