# N109, a small one: a relay with a full disk ignored new directories

**Found by** a model reviewing the code.

**How it showed.** Such a relay refused every new version, a revocation included.

**Cause.** A version is stored before anything acts on it, and that needed a new file.

**Fix.** The relay keeps four files of zeros, and writes a version over one of them when the usual way fails. Acting on a version that is not stored was set aside: after a restart the relay would judge its logs by an older one.

**Cost.** Eight times a directory's size. A fifth version waits for room, and so does the first on a file system that copies on write.

**Test.** `a_relay_with_a_full_disk_stores_new_directories_and_acts_on_them` (regressions).
