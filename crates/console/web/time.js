// Times, always with their zone, and reading one that was typed.

export const DAY_MS = 86_400_000;

/** @param {number} ms */
export const time = (ms) =>
  new Date(ms).toLocaleString([], {
    weekday: "short",
    day: "numeric",
    month: "short",
    year: "numeric",
    hour: "2-digit",
    minute: "2-digit",
    timeZoneName: "short",
  });

/** @param {number} ms */
export function duration(ms) {
  const [size, unit] = ms < 9e4 ? [1e3, "second"] : ms < 5.4e6 ? [6e4, "minute"] : [3.6e6, "hour"];
  return Math.ceil(ms / size).toLocaleString("en", { style: "unit", unit, unitDisplay: "long" });
}

export const zone = () => Intl.DateTimeFormat().resolvedOptions().timeZone.replaceAll("_", " ");

/** @param {number} ms */
const offsetMs = (ms) => new Date(ms).getTimezoneOffset() * 60_000;

/** As a date-and-time box holds it. @param {number} ms */
export const typed = (ms) => new Date(ms - offsetMs(ms)).toISOString().slice(0, 16);

/** The moments when this computer's clock shows `text`: none where daylight saving skips it, and
 * two where it repeats it. @param {string} text */
export function moments(text) {
  const onClock = Date.parse(`${text}Z`);
  if (Number.isNaN(onClock)) return [];
  const candidates = [-DAY_MS, DAY_MS].map((away) => onClock + offsetMs(onClock + away));
  return [...new Set(candidates)].filter((ms) => typed(ms) === text);
}
