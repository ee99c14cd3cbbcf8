// How long each join has waited for its organizer. She cannot tell a phone that she has refused its reply.

import { NAME } from "./name.js";

/** By enrolment, the time of the first current page at which it was waiting. */
const SINCE = `${NAME} waiting since`;
/** An organizer's computer that is on takes a posted reply within about a minute. */
const PATIENCE_MS = 300_000;

/** The organizers with whom someone should have been enrolled by now. @param {Phone} phone */
export function overdue({ status: { organizers, as_of_ms, cut_off }, has_verdict }) {
  if (as_of_ms === null || cut_off || !has_verdict) return [];
  const stored = localStorage.getItem(SINCE) ?? "{}";
  /** @type {Record<number, number>[]} */
  const [before, sinceMs] = [JSON.parse(stored), {}];
  /** @param {Organizer} organizer */
  function isOverdue({ standing, enrolments, superseded }) {
    const waiting = enrolments.filter((it) => it.state === "waiting" && !superseded.includes(it.number));
    for (const { number } of waiting) sinceMs[number] = before[number] ?? as_of_ms;
    return (
      standing === "waiting" && waiting.some((it) => Number(as_of_ms) > sinceMs[it.number] + PATIENCE_MS)
    );
  }
  const late = organizers.filter(isOverdue);
  try {
    if (JSON.stringify(sinceMs) !== stored) localStorage.setItem(SINCE, JSON.stringify(sinceMs));
  } catch {}
  return late;
}

export const forgetWaits = () => localStorage.removeItem(SINCE);
