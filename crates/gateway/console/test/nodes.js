// Real nodes and a real browser, for the tests. TIDEMARK and CHROMIUM can name the programs.

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const BINARY =
  process.env.TIDEMARK ?? join(import.meta.dirname, "../../../../target/debug/tidemark");

export function browser() {
  const find = "command -v chromium || command -v chromium-browser || command -v google-chrome";
  const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", find]).toString().trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** Serves one empty page on a free port. */
export async function otherSite() {
  const server = createServer((_, response) => response.end("<p>Another site")).listen(
    0,
    "127.0.0.1",
  );
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { address: `127.0.0.1:${port}`, close: () => server.close().closeAllConnections() };
}

/**
 * Runs the binary in a folder of its own, until it prints a line with `word`.
 * @param {string[]} args
 * @param {string} word
 * @param {Record<string, string>} variables
 */
async function start(args, word, variables = {}) {
  const dir = mkdtempSync(join(tmpdir(), "tidemark-console-"));
  const env = { PATH: process.env.PATH, ...variables };
  const child = spawn(BINARY, [...args, "--dir", dir, "--memory", "1GiB"], { env });
  const exited = once(child, "exit");
  await new Promise((resolve, reject) => {
    let log = "";
    for (const input of [child.stdout, child.stderr]) {
      createInterface({ input }).on("line", (line) => {
        log += `${line}\n`;
        if (line.includes(word)) resolve(line);
      });
    }
    exited.then(() => reject(new Error(log)), reject);
  });
  const stop = async () => {
    child.kill("SIGINT");
    await exited;
    rmSync(dir, { recursive: true });
  };
  return { dir, stop };
}

/** Three nodes, and their password. */
export async function cluster() {
  const { dir, stop } = await start(["up", "--port", "0"], "ready ");
  /** @type {{ nodes: { id: number, pid: number, http: string, sql: string }[] }} */
  const { nodes } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  const password = readFileSync(join(dir, "password"), "utf8").trim();
  return { nodes, url: nodes[0]?.http ?? "", password, stop };
}

/**
 * Has a process share one core with two others that never rest, and that come first.
 * @param {number} pid
 * @returns What ends those two.
 */
export function starve(pid) {
  const core = readFileSync(`/proc/${pid}/status`, "utf8").match(/_list:\s*(\d+)/)?.[1] ?? "0";
  const rivals = [1, 2].map(() =>
    spawn("taskset", ["-c", core, "sh", "-c", "while :; do :; done"]),
  );
  // Threads come and go meanwhile, and new ones take after those that start them.
  spawnSync("taskset", ["-a", "-p", "-c", core, String(pid)]);
  spawnSync("renice", ["-n", "10", "-p", ...readdirSync(`/proc/${pid}/task`)]);
  return () => rivals.map((rival) => rival.kill());
}

/**
 * One node with this password.
 * @param {string} password
 * @param {string[]} flags
 */
export async function lockedNode(password, ...flags) {
  const sites = await Promise.all([otherSite(), otherSite()]);
  const [listen = "", http = ""] = sites.map((site) => site.address);
  for (const site of sites) site.close();
  const env = { TIDEMARK_SECRET: randomBytes(32).toString("hex"), TIDEMARK_PASSWORD: password };
  const any = ["--sql", "127.0.0.1:0", "--flight", "127.0.0.1:0"];
  const { stop } = await start(
    ["node", "--listen", listen, "--http", http, ...any, ...flags],
    "started",
    env,
  );
  execFileSync(BINARY, ["init", "--nodes", "1", "--connect", listen], { env });
  return { url: `http://${http}`, stop };
}

/**
 * Creates a topic of one partition, by version 2 of Kafka's CreateTopics.
 * @param {string} broker
 * @param {string} name
 */
export async function createTopic(broker, name) {
  /** @type {(bytes: number, value: number) => Buffer} */
  const int = (bytes, value) => Buffer.from(value.toString(16).padStart(2 * bytes, "0"), "hex");
  const head = [int(2, 19), int(2, 2), int(4, 1), int(2, 0)];
  const topic = [int(2, name.length), Buffer.from(name), int(4, 1), int(2, 1), int(8, 0)];
  const request = Buffer.concat([...head, int(4, 1), ...topic, int(4, 60_000), int(1, 0)]);
  const { hostname, port } = new URL(`kafka://${broker}`);
  const socket = connect(Number(port), hostname);
  socket.write(Buffer.concat([int(4, request.length), request]));
  await once(socket, "data");
  socket.destroy();
}
