// Posts sealed codes to the relays' drops. It is a worker of its own, so that it never waits for an alert.

import { ANONYMOUS } from "./line.js";

/** It sets out only as one of these begins, which hides how long the keeper took to send it. */
const STEP_MS = 2000;
const POST_LIMIT_MS = 5000;

/** Returns each post's status, or 0 if none came.
 * @param {{posts: {address: string, body: number[]}[], wanted: number}} errand */
async function run({ posts, wanted }) {
  const statuses = [];
  for (const { address, body } of posts) {
    if (statuses.filter((it) => it === 200).length === wanted) break;
    const request = {
      method: "POST",
      body: new Uint8Array(body),
      signal: AbortSignal.timeout(POST_LIMIT_MS),
    };
    const answer = await fetch(address, { ...ANONYMOUS, ...request }).catch(() => ({ status: 0 }));
    statuses.push(answer.status);
  }
  return statuses;
}

/** @param {MessageEvent<string>} message */
self.onmessage = ({ data }) => {
  const carry = async () => postMessage(JSON.stringify(await Promise.all(JSON.parse(data).map(run))));
  setTimeout(carry, STEP_MS - (Date.now() % STEP_MS));
};
