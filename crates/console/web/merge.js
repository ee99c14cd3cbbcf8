// Putting together two people's changes to one thing, each part by itself.

/** @typedef {Map<string, string>} Parts a part that is blank is left out */

/** @param {(string | undefined)[][]} entries @returns {Parts} */
export const parts = (entries) => new Map(entries.flatMap(([key, it]) => (key && it ? [[key, it]] : [])));

/** The parts in which the versions do not all agree. @param {Parts[]} versions */
export const differing = (...versions) =>
  [...new Set(versions.flatMap((it) => [...it.keys()]))].filter((key) =>
    versions.some((it) => it.get(key) !== versions[0].get(key)),
  );

/** Theirs, with what she changed. Where both changed a part, and not alike, it is hers and a clash.
 * @param {Parts} was @param {Parts} theirs @param {Parts} hers */
export function merged(was, theirs, hers) {
  const changed = differing(was, hers);
  return {
    all: parts([
      ...new Map([...theirs, ...changed.map((key) => /** @type {const} */ ([key, hers.get(key) ?? ""]))]),
    ]),
    clashes: changed.filter((key) => ![was.get(key), hers.get(key)].includes(theirs.get(key))),
  };
}
