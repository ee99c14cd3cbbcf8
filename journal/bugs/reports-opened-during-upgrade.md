# An app opened in mid-upload keeps half of each release

**Found by** a model that tried other projects' bug reports.

**How it showed.** She opened the app while its files were being replaced. It did not start again, although the server was soon whole.

**Cause.** The service worker keeps whatever the server gives it under the new version.

**Fix.** The build lists each file's hash in the worker, so a mixture fails to install, and the browser keeps the release that it has.

**Cost.** A host must serve the files unchanged.

**Tests.** The first in `releases.test.js`. Tests that make a release by editing files now list their hashes too.
