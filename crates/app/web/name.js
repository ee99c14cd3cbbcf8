// What the tabs and workers of one app share.

/** Of its lock, its channel and its database. */
export const NAME = `lantern ${new URL(".", location.href).pathname}`;
/** After so many silent seconds, whoever has the keeper counts as frozen. */
export const PATIENCE_S = 8;
export const BEAT_MS = 1000;
