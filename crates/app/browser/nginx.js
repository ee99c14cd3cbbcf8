// nginx with the configuration that ships, and a certificate that the browser and the relays trust.

import { execFileSync, spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { REPOSITORY, startFederation, until } from "./federation.js";
import { startBrowser } from "./member.js";

/** @typedef {{id: number, public_address: string}} Relay */
/** @typedef {{events?: string, site?: string}} Extras More lines for its `events` block and the app's site. */

const folder = mkdtempSync(join(tmpdir(), "lantern-nginx-"));
const [chain, key] = ["fullchain.pem", "privkey.pem"].map((name) => join(folder, name));
const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=test
  -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE`;
execFileSync("openssl", [...request.split(/\s+/), "-out", chain, "-keyout", key], { stdio: "pipe" });
const publicKey = new X509Certificate(readFileSync(chain)).publicKey.export({ type: "spki", format: "der" });
const trusted = createHash("sha256").update(publicKey).digest("base64");
export const certificate = readFileSync(chain);
export const www = join(folder, "www");
/** @type {import("node:child_process").ChildProcess | undefined} */
let nginx;

export async function startWithCertificate() {
  const browser = await startBrowser(`--ignore-certificate-errors-spki-list=${trusted}`);
  const federation = await startFederation({
    LANTERN_WEB_CERTIFICATE: chain,
    LANTERN_WEB_KEY: key,
    SSL_CERT_FILE: chain,
  });
  cpSync(join(REPOSITORY, "dist/app"), www, { recursive: true });
  cpSync(join(federation.root, "directories"), join(www, "directories"), { recursive: true });
  async function stop() {
    await Promise.all([browser.close(), federation.stop(), stopNginx()]);
    rmSync(folder, { recursive: true });
  }
  return { browser, federation, stop };
}

/** Returns nothing if another program took a port first. @param {Relay[]} relays @param {Extras} extras */
async function tryNginx(relays, { events = "", site = "" }) {
  const servers = [0, 1].map(() => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((it) => once(it, "listening")));
  const ports = servers.map((it) => /** @type {import("node:net").AddressInfo} */ (it.address()).port);
  const [app, relay] = ["app", "relay"].map((name, index) =>
    readFileSync(join(REPOSITORY, `packaging/nginx/${name}.conf`), "utf8")
      .replace("listen [::]:443 ssl;", "")
      .replace("listen 443", `listen 127.0.0.1:${ports[index]}`)
      .replaceAll(/\/etc\/letsencrypt\/live\/[^/]+/g, folder),
  );
  // One server stands for each relay's own, which it tells apart by a path.
  const [location] = relay.match(/location [^}]*}/) ?? [""];
  const locations = relays.map(({ id, public_address }) =>
    location.replace("/v1/", `/${id}/v1/`).replace("127.0.0.1:7401", `${public_address}/v1/`),
  );
  const scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${it};`);
  const sites = [
    app.replace("/var/www/lantern;", `www; ${site}`),
    relay.replace(location, () => locations.join("\n")),
  ];
  const main = `daemon off; master_process off; pid nginx.pid; events { ${events} }`;
  writeFileSync(
    join(folder, "nginx.conf"),
    `${main} http { ssl_protocols TLSv1.2 TLSv1.3; ${[...scratch, ...sites].join("\n")} }`,
  );
  const program = existsSync("/usr/sbin/nginx") ? "/usr/sbin/nginx" : "nginx";
  await Promise.all(servers.map((it) => once(it.close(), "close")));
  const started = spawn(program, ["-e", "stderr", "-p", folder, "-c", "nginx.conf"], {
    stdio: ["ignore", "inherit", "inherit"],
  });
  nginx = started;
  await until("nginx", () => started.exitCode !== null || existsSync(join(folder, "nginx.pid")));
  return started.exitCode === null ? ports.map((port) => `https://127.0.0.1:${port}`) : undefined;
}

/** Returns the app's address, and the one under which each relay has its id as a path.
 * @param {Relay[]} relays @param {Extras} extras */
export const startNginx = (relays, extras = {}) => until("free ports", () => tryNginx(relays, extras));

export const stopNginx = () => nginx?.kill() && once(nginx, "exit");

/** Changes a file of the app that is served. @param {string} name @param {string} old @param {string} fresh */
export function edit(name, old, fresh) {
  const text = readFileSync(join(www, name), "utf8");
  if (!text.includes(old)) throw new Error(`${name} lacks ${old}`);
  writeFileSync(join(www, name), text.replaceAll(old, fresh));
}

/** Lists a file in the service worker as the build would, once it has had that edit.
 * @param {string} name @param {string} old @param {string} fresh */
export function listEdit(name, old, fresh) {
  const text = readFileSync(join(www, name), "utf8");
  const hash = (/** @type {string} */ it) => createHash("sha256").update(it).digest("base64");
  edit("service-worker.js", hash(text), hash(text.replaceAll(old, fresh)));
}
