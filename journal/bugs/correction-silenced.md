# N37: a correction was silenced and its original announced

**Found by** a model testing the phone.

**How it showed.** With votes muted, a phone that had been away announced a safety alert and not its correction.

**Cause.** A backlog comes newest first, and the choice looked only at what was in the inbox already.

**Fix.** A silent correction is stored at once, and its event waits until the pages before it are read. An alert that is announced has its silent corrections announced after it. Announcing every correction that lacks its original would have broken muting.

**Cost.** If the original is published after its correction, the correction has two events.

**Test.** The two tests `a_muted_correction_…` in `simulation::corrections`.
