// Prints what each call costs, and what stamping adds to an HTTP exchange. Run it on an idle machine:
//   node test/benchmark.js

const { execFileSync } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const http = require("node:http");
const os = require("node:os");
const path = require("node:path");
const cutwatch = require("..");

const CALLS = 500_000;
const EXCHANGES = 10_000;
const ROUNDS = 5;

/** The CPU of the whole process, so that the collector's share counts. The first round only warms up. */
async function report(what, count, unitNanos, round) {
  const costs = [];
  for (let done = 0; done <= ROUNDS; done++) {
    const before = process.cpuUsage();
    await round();
    const { user, system } = process.cpuUsage(before);
    costs.push(Math.round((1000 * (user + system)) / count / unitNanos));
  }
  console.log(`${what}: ${costs.slice(1).sort((a, b) => a - b)} ${unitNanos === 1 ? "ns" : "µs"}`);
}

async function timeCalls(spool) {
  const [probe, peer] = ["a", "b"].map((name) => cutwatch.open(name, { run: "timed", spool }));
  const [busy, lock, level] = [probe.flag("busy"), probe.keyedFlag("lock"), probe.gauge("level")];
  const keys = Array.from({ length: 1000 }, (_, key) => `account-${key}`);
  const news = Array.from({ length: CALLS * (ROUNDS + 1) }, () => {
    peer.acceptLost();
    return peer.stampText();
  });
  let heard = 0;
  const calls = {
    stampText: () => probe.stampText(),
    acceptText: () => probe.acceptText(news[heard++]),
    "a flag's change": (count) => busy.set(count % 2 === 0),
    "a keyed flag's change": (count) => lock.set(keys[(count >> 1) % keys.length], count % 2 === 0),
    "a hold and its release": (count) => lock.hold(count % 1000).release(),
    "a gauge's change": (count) => level.set(count),
  };
  for (const [what, call] of Object.entries(calls).slice(0, 2)) {
    await timeCall(what, call);
  }
  news.length = 0;
  for (const [what, call] of Object.entries(calls).slice(2)) {
    await timeCall(what, call);
  }
}

function timeCall(what, call) {
  return report(what, CALLS, 1, () => {
    for (let count = 0; count < CALLS; count++) {
      call(count);
    }
  });
}

/** Both ends are in this process. */
async function timeExchanges(label) {
  const server = http.createServer((_, response) => response.end("done")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const url = `http://127.0.0.1:${server.address().port}/`;
  const clients = {
    http: async () => once((await once(http.get(url), "response"))[0].resume(), "end"),
    fetch: async () => (await fetch(url)).text(),
  };
  for (const [name, exchange] of Object.entries(clients)) {
    await report(`${name}, ${label}`, EXCHANGES, 1000, async () => {
      for (let count = 0; count < EXCHANGES; count++) {
        await exchange();
      }
    });
  }
  process.exit();
}

async function main() {
  const spool = fs.mkdtempSync(path.join(os.tmpdir(), "spool-"));
  try {
    await timeCalls(spool);
    for (const run of ["", "timed"]) {
      const env = { ...process.env, CUTWATCH_RUN: run, CUTWATCH_SPOOL: spool };
      const words = ["--require", require.resolve("../register"), __filename, run ? "stamped" : "with no run"];
      execFileSync(process.execPath, words, { env, stdio: "inherit" });
    }
  } finally {
    fs.rmSync(spool, { recursive: true });
  }
}

if (process.argv[2]) {
  timeExchanges(process.argv[2]);
} else {
  main();
}
