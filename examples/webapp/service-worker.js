// Keeps the app's own files, so that it opens offline. vite.config.js puts `files` and `version` in front of this.
const prefix = "field-orders-";
const kept = new Set(files.map((file) => new URL(file, location).href));

addEventListener("install", (event) => event.waitUntil(caches.open(prefix + version).then((cache) => cache.addAll(files))));

addEventListener("activate", (event) => event.waitUntil(dropOldVersions().then(() => clients.claim())));

async function dropOldVersions() {
  for (const name of await caches.keys()) if (name.startsWith(prefix) && name !== prefix + version) await caches.delete(name);
}

// Requests to the cluster must pass by.
addEventListener("fetch", (event) => {
  const url = event.request.url.replace(/[?#].*/, "").replace(/index\.html$/, "");
  if (kept.has(url)) event.respondWith(caches.match(url, { cacheName: prefix + version }).then((found) => found ?? fetch(event.request)));
});
