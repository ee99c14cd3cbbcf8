// A federation of real processes, from `lantern demo`, and a browser pointed at its console.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { delimiter, dirname, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

export const PASSPHRASE = "lantern demo passphrase";
const LANTERN = process.env.LANTERN ?? resolve(import.meta.dirname, "../../../target/debug/lantern");

const env = { ...process.env, LANTERN_PASSPHRASE: PASSPHRASE };

/** @param {string} folder an agent's @returns {{url: string, token: string}} */
const endpointOf = (folder) => JSON.parse(readFileSync(join(folder, "endpoint.json"), "utf8"));

export async function startDemo() {
  const demo = spawn(LANTERN, ["demo", "--pace-for", "whole"], { stdio: ["ignore", "pipe", "inherit"] });
  let organizer;
  for await (const line of createInterface(demo.stdout)) {
    organizer = line.match(/org send --dir (\S+)/)?.[1];
    if (organizer) break;
  }
  if (!organizer) throw new Error("the demo ended early");
  demo.stdout.resume();
  const root = dirname(organizer);
  /** @type {import("node:child_process").ChildProcess[]} */
  const phones = [];
  /** @param {string[]} args */
  const lantern = (...args) =>
    execFileSync(LANTERN, args, { cwd: root, env, encoding: "utf8", stdio: "pipe" }).trim();
  /** @param {string[]} options */
  async function runRestored(options = [], address = "127.0.0.1:0") {
    const args = ["org", "run", "--dir", "restored", "--listen", address, ...options];
    const agent = spawn(LANTERN, args, { cwd: root, env, stdio: ["ignore", "pipe", "inherit"] });
    await once(agent.stdout, "data");
    return { url: endpointOf(join(root, "restored")).url, stop: () => agent.kill() && once(agent, "exit") };
  }
  return {
    url: endpointOf(organizer).url,
    lantern,
    /** Posts to the agent, as a script would. @param {string} path @param {unknown} body */
    async api(path, body) {
      const { url, token } = endpointOf(organizer);
      const headers = {
        Authorization: `Bearer ${token}`,
        "Content-Type": "application/json",
        Connection: "close",
      };
      const response = await fetch(`${url}/v1/${path}`, {
        method: "POST",
        headers,
        body: JSON.stringify(body),
      });
      if (!response.ok) throw new Error(await response.text());
      return response.json();
    },
    agentPid: () => Number(execFileSync("pgrep", ["-P", String(demo.pid), "-f", " org run "])),
    relayPids: () =>
      execFileSync("pgrep", ["-P", String(demo.pid), "-f", "relay.* run "], { encoding: "utf8" })
        .trim()
        .split("\n")
        .map(Number),
    /** A new phone's reply code. @param {string} phone @param {string} invitation */
    join: (phone, invitation, way = "--by-hand") =>
      lantern(
        "member",
        "join",
        "--dir",
        phone,
        "--federation",
        "directories",
        "--someone-else",
        way,
        invitation,
      ),
    /** Runs a phone that has joined, until the demo stops. @param {string} phone */
    run: (phone) =>
      phones.push(spawn(LANTERN, ["member", "run", "--dir", phone], { cwd: root, stdio: "ignore" })),
    /** Runs another organizer's agent, until the demo stops. @param {string} folder */
    runAgent(folder) {
      const args = ["org", "run", "--dir", folder, "--listen", "127.0.0.1:0"];
      phones.push(spawn(LANTERN, args, { cwd: root, env, stdio: "ignore" }));
    },
    root,
    /** Restores a backup to a folder of its own, and runs it. @param {string} backup @param {string[]} options */
    async restore(backup, ...options) {
      lantern("org", "restore", backup, "--dir", "restored", ...options);
      return runRestored();
    },
    /** Starts that agent again, as a service would after a reboot. @param {string} [address] */
    reboot: (address) => runRestored(["--locked"], address),
    stop() {
      for (const phone of phones) phone.kill();
      return demo.kill("SIGINT") && once(demo, "exit");
    },
  };
}

export function startBrowser() {
  const onPath = process.env.PATH?.split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath?.find((path) => existsSync(path));
  if (!executablePath) throw new Error("put chromium on PATH, or name it in CHROMIUM");
  return chromium.launch({ executablePath, args: ["--disable-quic", "--disable-gpu"] });
}
