# An app opened in mid-upload keeps half of each release

**Found by** a model that tried other projects' bug reports.

**How it showed.** She opened the app while its files were being replaced. It did not start again, although the server was soon whole.

**Cause.** The service worker keeps whatever the server gives it under the new version.

**Open.** No fix was tried, for lack of time. The build could list each file's hash, so that a mixture fails to install.

**Tests.** An expected failure in `releases.test.js`.
