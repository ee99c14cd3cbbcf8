// Keeps the app's files, so that it opens without a network. Only wake-worker.js reads pages.

const BUILD = { version: "", files: { "": "" } };

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
const { scope } = worker.registration;
const CACHE = `${scope} ${BUILD.version}`;
const HASHES = new Map(
  Object.entries(BUILD.files).map(([name, hash]) => [scope + name.replace("index.html", ""), hash]),
);

// For wake-worker.js. This file can export nothing, since it also runs as a plain script.
worker.keptFile = (name) => caches.match(scope + name, { cacheName: CACHE });

// While the server has files of two releases this fails, and the browser tries again at its next visit.
worker.addEventListener("install", (event) => {
  const requests = [...HASHES].map(
    ([address, integrity]) => new Request(address, { cache: "no-cache", integrity }),
  );
  event.waitUntil(caches.open(CACHE).then((cache) => cache.addAll(requests)));
});

// A new one waits until every tab is closed, so no tab mixes two builds.
worker.addEventListener("activate", (event) => {
  const isOld = (/** @type {string} */ name) => name.startsWith(`${scope} `) && name !== CACHE;
  const sweep = caches.keys().then((all) => Promise.all(all.filter(isOld).map((it) => caches.delete(it))));
  event.waitUntil(sweep);
});

worker.addEventListener("fetch", (event) => {
  const address = event.request.url.replace(/(index\.html)?([?#].*)?$/, "");
  if (!HASHES.has(address)) return;
  const kept = caches.match(address, { cacheName: CACHE });
  // Browsers refuse a page that came by a redirect, and a copy has no trace of one.
  event.respondWith(kept.then((it) => (it ? new Response(it.body, it) : fetch(event.request))));
});

worker.addEventListener("notificationclick", (event) => {
  event.notification.close();
  const tabs = worker.clients.matchAll({ type: "window", includeUncontrolled: true });
  const own = tabs.then((all) => all.find((it) => it.url.startsWith(scope)));
  own.then((tab) => tab?.postMessage("inbox"));
  event.waitUntil(own.then((tab) => tab?.focus() ?? worker.clients.openWindow(scope)));
});
