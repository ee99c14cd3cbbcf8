// A federation of real processes, from `lantern demo`, that serves the built app.

import { execFile, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { dirname, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const PASSPHRASE = "lantern demo passphrase";
/** A file whose name ends in `-light` runs another's tests at that pace. */
export const PACE = process.env.PACE ?? "whole";
/** What a member who opens the advanced choices picks at the light pace. */
export const READS = process.env.READS ?? "light";
export const TIMEOUT_MS = 90_000;
export const REPOSITORY = resolve(import.meta.dirname, "../../..");
const LANTERN = process.env.LANTERN ?? join(REPOSITORY, "target/debug/lantern");

/** @template T @param {string} what @param {() => T | Promise<T>} look @returns {Promise<NonNullable<T>>} */
export async function until(what, look) {
  for (const deadline = Date.now() + TIMEOUT_MS; Date.now() < deadline; await sleep(100)) {
    const found = await look();
    if (found) return found;
  }
  throw new Error(`gave up waiting for ${what}`);
}

/** The folders of this file's federations. @type {string[]} */
const roots = [];

export function printLogs() {
  for (const cwd of roots)
    console.error(spawnSync("tail -n 20 *.log", { cwd, shell: true }).stdout?.toString());
}

/** @param {Record<string, string>} variables for every process of it */
export async function startFederation(variables = {}) {
  const env = { ...process.env, LANTERN_PASSPHRASE: PASSPHRASE, ...variables };
  const demo = spawn(LANTERN, ["demo", "--pace-for", PACE], {
    cwd: REPOSITORY,
    env,
    stdio: ["ignore", "pipe", "inherit"],
  });
  let printed = "";
  for await (const line of createInterface(demo.stdout)) {
    printed += `${line}\n`;
    if (line.includes("org send --dir")) break;
  }
  demo.stdout.resume();
  const [organizer, link] = [/org send --dir (\S+)/, /(http\S+#lantern:\S+)/].map(
    (it) => printed.match(it)?.[1],
  );
  if (!organizer || !link) {
    demo.kill("SIGINT");
    throw new Error(`the demo printed no member's link; is the app built?\n${printed}`);
  }
  const root = dirname(organizer);
  roots.push(root);
  /** @param {string[]} args */
  const lantern = async (...args) =>
    (await promisify(execFile)(LANTERN, args, { cwd: root, env })).stdout.trim();
  /** @param {string[]} args */
  const org = (...args) => lantern("org", ...args, "--dir", "organizer");
  /** Returns once all that is signed is in force. */
  async function publish() {
    await lantern("fed", "publish", "--dir", ".");
    await until("the change", async () => !(await lantern("fed", "show", "--dir", ".")).includes("Planned"));
  }
  /** @type {{relays: {id: number, public_address: string, web_address: string}[]}} */
  const { relays } = JSON.parse(await lantern("fed", "show", "--json", "--dir", "."));
  return {
    root,
    link,
    relays,
    lantern,
    org,
    publish,
    /** @param {string[]} args */
    start: (...args) => spawn(LANTERN, args, { cwd: root, env, stdio: "ignore" }),
    consoleUrl: JSON.parse(readFileSync(join(organizer, "endpoint.json"), "utf8")).url,
    /** Returns the alert's id once it is saved. @param {string} to @param {string} text @param {string[]} more */
    send: async (to, text, ...more) =>
      String(
        JSON.parse(await org("send", ...(to ? ["--to", to] : []), text, "--wait", "--json", ...more)).alert,
      ),
    /** As the administrator would. Returns once it is in force. @param {string[]} addresses @param {string[]} more */
    async setWebAddresses(addresses, ...more) {
      const flags = addresses.flatMap((it, index) => ["--web-address", `${relays[index].id}=${it}`]);
      await lantern("fed", "set", ...flags, ...more, "--in", "3", "--dir", ".");
      await publish();
    },
    /** Adds an organizer with so many channels that a page is larger than an encrypted answer. */
    async grow() {
      await lantern("org", "init", "--dir", "large", "--name", "Large", "--roster", "5000");
      await lantern("fed", "add-organizer", "large/request.json", "--in", "3", "--yes", "--dir", ".");
      await publish();
    },
    /** The id of the agent's process. */
    async agent() {
      const children = await promisify(execFile)("ps", ["-o", "pid,args", "--ppid", String(demo.pid)]);
      return Number(/^ *(\d+) .* org run/m.exec(children.stdout)?.[1]);
    },
    stop: () => demo.kill("SIGINT") && once(demo, "exit"),
  };
}

/** @param {number} ms @param {() => Promise<unknown>} look */
export async function within(ms, look) {
  for (const deadline = Date.now() + ms; Date.now() < deadline; await sleep(100))
    if (await look()) return Date.now() < deadline;
  return false;
}
