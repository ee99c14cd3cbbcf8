// One request of the app's own host, about wake-ups.

import { ANONYMOUS } from "./line.js";

/** @param {string} path @param {object | undefined} body @param {AbortSignal} signal @returns {Promise<HostAnswer>} */
export async function requestOfHost(path, body, signal) {
  const post = {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  try {
    const answer = await fetch(path, { ...ANONYMOUS, ...(body && post), signal });
    return { status: answer.status, value: await answer.json().catch(() => {}) };
  } catch {
    return { status: 0 };
  }
}
