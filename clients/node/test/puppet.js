// The process named a in the Java tests that hold this probe's spools to the shipper's reader.
// It runs each argument as a command, and then each line of its input, which it answers with its stamp.

const fs = require("node:fs");
const path = require("node:path");
const readline = require("node:readline");
const { setImmediate: nextTurn } = require("node:timers/promises");
const cutwatch = require("..");
const { storable } = require("../src/format/text");

const probe = cutwatch.open("a");
const busy = probe.flag("busy");
const racers = [];

function repeat(times, action) {
  for (let count = 0; count < Number(times); count++) {
    action(count);
  }
}

async function race(peer, key, rounds) {
  const lock = probe.keyedFlag("lock");
  for (let round = 0; round < rounds; round++) {
    const hold = lock.hold(key);
    await nextTurn();
    peer.accept(probe.stamp());
    probe.accept(peer.stamp());
    hold.release();
  }
}

function toggleAtEveryDepth() {
  try {
    toggleAtEveryDepth();
  } catch {
    busy.set(true);
    busy.set(false);
  }
}

const commands = {
  toggle: (times) => repeat(times, (count) => busy.set(count % 2 === 0)),
  raise(escaped) {
    const pieces = escaped.split("\\xff").flatMap((text) => [Buffer.of(0xff), Buffer.from(text)]);
    probe.keyedFlag("k").set(Buffer.concat(pieces.slice(1)), true);
  },
  "raise-many": (keys, digits) => repeat(keys, (key) => probe.keyedFlag("k").set(`${key}`.padStart(digits, "0"), true)),
  "hold-and-release": (key) => probe.keyedFlag("k").mark(key),
  race(tasks, rounds) {
    const peer = cutwatch.open("b");
    repeat(tasks, (task) => racers.push(race(peer, `racer-${task}`, Number(rounds))));
  },
  "await-racers": () => Promise.all(racers),
  accept: (text) => probe.acceptText(text),
  close: () => probe.close(),
  normalise: (file) => fs.writeFileSync(file, fs.readFileSync(file, "utf8").split(" ").map(storable).join(" ")),
  overflow: toggleAtEveryDepth,
  "read-spool"() {
    for (const entry of fs.readdirSync(process.env.CUTWATCH_SPOOL, { recursive: true, withFileTypes: true })) {
      if (entry.isFile()) {
        fs.readFileSync(path.join(entry.parentPath, entry.name));
      }
    }
  },
  async ready() {
    console.log("ready");
    await process.stdin.toArray();
  },
};

function run(line) {
  const [command, ...words] = line.split(" ");
  return commands[command](...words);
}

async function main() {
  for (const line of process.argv.slice(2)) {
    await run(line);
  }
  for await (const line of process.stdin.readableEnded ? [] : readline.createInterface({ input: process.stdin })) {
    await run(line);
    console.log(probe.stampText());
  }
  process.exit();
}

main();
