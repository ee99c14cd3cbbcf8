// The browser's clocks, which the core imports.

export const wallMs = () => Date.now();

export const steadyMs = () => performance.now();

/** @param {number} unixMs */
export const zoneOffsetS = (unixMs) => -60 * new Date(unixMs).getTimezoneOffset();
