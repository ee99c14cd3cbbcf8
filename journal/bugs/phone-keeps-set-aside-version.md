# A phone kept a version that was never published

**Found by** a model testing the operator's tools.

**How it showed.** A member joined with a folder that had an unpublished version 2. Another copy of the folder then published its own version 2, which gave her organizer a new device. Her phone said that it was current without the next alert. It was cut off for good by version 3, and refused the true folder.

**Cause.** A page names only a version's number, and a phone only ever added versions.

**Fix.** A version that came by hand is unconfirmed until a relay serves the same. While pages name one, a run does not report that it has caught up, and erases no key. If more relays than may be faulty serve a rival, or she is handed a longer rival folder, that takes its place. The phone then reads again all that its keys still open.
Phones from 0.6.0 doubt all their versions once. So does one whose next version does not follow its own.

**Cost.** One more request after a join or the upgrade, usually to the relay that the phone reads from. It is repeated, up to an hour apart, while the version is unpublished.

**Limits.** A version that changed a key [also needs the true folder](set-aside-keys-need-folder.md). A relay that lies and has the unpublished file can confirm it, until the next version comes.

**Tests.** Those in `simulation/plans/set_aside.rs`.
