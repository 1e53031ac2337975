// A real cluster on loopback, driven through the command line as a user would.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const run = promisify(execFile);
const patienceMs = 120_000;

export async function until(what, done) {
  for (const began = Date.now(); !(await done()); await sleep(100)) {
    if (Date.now() - began > patienceMs) throw new Error(`waited in vain for ${what}`);
  }
}

// freeAddress returns one whose port is free, as are the nine after it. They lie
// below the ports that the kernel hands to outgoing connections. As in the Go tests, it goes on
// listening on the last, so that no other test takes them while their node is down.
async function freeAddress(taken) {
  const free = (port) => new Promise((resolve) => {
    const server = createServer().unref().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => (port % 10 === 9 ? resolve(true) : server.close(() => resolve(true))));
  });
  for (;;) {
    const port = 10 * (1000 + Math.floor(Math.random() * 2000)), address = `127.0.0.1:${port}`;
    const ports = await Promise.all(Array.from({ length: 10 }, (_, i) => free(port + i)));
    if (ports.every(Boolean) && !taken.includes(address)) return address;
  }
}

export class Cluster {
  dir = mkdtempSync(join(tmpdir(), "twinstep-browser-"));
  binary = join(this.dir, "twinstep");
  options = { cwd: this.dir, env: {} };
  children = new Map();

  async start(nodes) {
    await run("go", ["build", "-o", this.binary, "../../../../cmd/twinstep"]);
    const addresses = [];
    while (addresses.length < nodes) addresses.push(await freeAddress(addresses));
    await this.do("init", "config", "--nodes", addresses.join(","));
    this.options.env.TWINSTEP_TOKEN = readFileSync(join(this.dir, "config/admin.token"), "utf8");
    for (let n = 1; n <= nodes; n++) {
      // One test watches the referee give up on a silent worker.
      const config = join(this.dir, `config/node-${n}.conf`);
      writeFileSync(config, JSON.stringify({ ...JSON.parse(readFileSync(config, "utf8")), answer_timeout_ms: 5000 }));
    }
    await this.startNodes(...addresses.map((_, i) => i + 1));
  }

  async startNodes(...numbers) {
    for (const n of numbers) this.spawn(`node-${n}`, "coordinator", "--config", `config/node-${n}.conf`, "--data", `node-${n}`);
    await until("every node", async () => (await this.list("cluster", "status")).every(({ state }) => /leader|follower/.test(state)));
  }

  do = async (...args) => (await run(this.binary, args, this.options)).stdout.trim();

  list = async (...args) => (await this.do(...args, "--json")).split("\n").filter(Boolean).map((line) => JSON.parse(line));

  spawn(name, ...args) {
    const child = spawn(this.binary, args, { ...this.options, stdio: ["ignore", args[0] === "dashboard" ? "pipe" : "ignore", "ignore"] });
    this.children.set(name, child);
    return child;
  }

  async dashboard(name = "dashboard", ...flags) {
    const [line] = await once(this.spawn(name, "dashboard", ...flags).stdout, "data");
    return line.toString().trim();
  }

  async teamDashboard() {
    const certificate = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=team -keyout team.key -out team.pem";
    await run("openssl", certificate.split(" "), { cwd: this.dir });
    return this.dashboard("team", "--listen", "127.0.0.1:0", "--tls", "team.pem,team.key");
  }

  async hire(name, owner, misbehave = "") {
    const add = () => this.do("owner", "add", owner, "--slots", "1");
    this.spawn(name, "worker", "--name", name, "--data", name, "--slots", "1", "--nice", "0", "--misbehave", misbehave, "--token", (await add()) || (await add())); // a change of size prints no token
    await until(name, async () => (await this.list("workers")).some((w) => w.name === name && w.state !== "offline"));
  }

  // An owner whose machines are gone keeps its weight in the draws until the operator withdraws it.
  async withdraw(...owners) {
    for (const owner of owners) await this.do("owner", "add", owner, "--slots", "0");
  }

  submit(batch, names, steps, grid = "nx=16 ny=16", ...flags) {
    const jobs = names.map((name, i) => JSON.stringify({ name, program: "ocean", steps, input: `${grid} seed=${i + 1} wind=100` }));
    writeFileSync(join(this.dir, "jobs"), jobs.join("\n"));
    return this.do("submit", "jobs", "--batch", batch, ...flags);
  }

  // submitChatty gives each job of an executable so many days to print.
  async submitChatty(batch, days) {
    await run("cc", ["-O1", "-static", "-o", join(this.dir, "chatty"), "../../../../cmd/twinstep/testdata/chatty.c"]);
    await this.do("program", "add", "chatty", "chatty", "--function", "advance");
    const jobs = Object.entries(days).map(([name, n]) => JSON.stringify({ name, program: "chatty", input: String(n), files: [{ name: "grid", text: "8 8" }] }));
    writeFileSync(join(this.dir, "jobs"), jobs.join("\n"));
    return this.do("submit", "jobs", "--batch", batch);
  }

  async kill(...names) {
    for (const name of names) {
      const child = this.children.get(name);
      this.children.delete(name);
      if (child.kill("SIGKILL")) await once(child, "exit");
    }
  }

  async stop() {
    await this.kill(...this.children.keys());
    rmSync(this.dir, { recursive: true });
  }
}
