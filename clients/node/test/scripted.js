// Plays the operations of the test vectors in docs/formats.md. As a program, it plays one process's script.

const fs = require("node:fs");
const { keyOf } = require("..");
const { StampCodec } = require("../src/format/stamp");
const { textOfBytes } = require("../src/format/text");
const { Recorder } = require("../src/history/recorder");
const { RecordingProbe } = require("../src/probe");

class MemorySink {
  unrecorded = new Uint8Array(1);
  isFull = false;
  written = "";
  rewind = () => ({ time: 0, position: 0, wallMicros: 0, peers: 0, flags: 0, inGap: false, tainted: false });
  hasRoom = () => !this.isFull;
  hasRecovered = () => !this.isFull;
  wasStampLost = () => false;
  markUnrecorded = () => this.unrecorded.fill(1);
  append({ bytes, length }) {
    this.written += bytes.toString("hex", 0, length);
  }
  commit() {}
  markTiming() {}
  markEnding() {}
  markHeardLate() {}
  close() {}
}

/** A process whose history is in memory, and whose clock stands still. */
class Scripted {
  sink = new MemorySink();
  #holds = new Map();

  constructor(process, context) {
    this.process = process;
    this.context = context;
  }

  /** Gives the stamp that the operation makes, or else what it adds to the history. */
  play(operation, ...words) {
    const stamp = this.#operations[operation](...words);
    return operation.endsWith("stamp") ? stamp : this.takeWritten();
  }

  takeWritten() {
    const { written } = this.sink;
    this.sink.written = "";
    return written;
  }

  #operations = {
    open: (run, _kind, id, wall) => {
      Object.assign(this, { run, wall: Number(wall) });
      this.recorder = new Recorder(run, Number.parseInt(id, 16), this.sink, () => this.wall);
      this.recorder.open({ process: this.process, host: "h", provenance: [] }, false);
      this.probe = new RecordingProbe(true, this.recorder, this.context);
    },
    wall: (micros) => Object.assign(this, { wall: Number(micros) }),
    stamp: () => this.probe.stamp().toString("hex"),
    "text-stamp": () => this.probe.stampText(),
    accept: (hex = "") => this.probe.accept(Buffer.from(hex, "hex")),
    "text-accept": (text) => this.probe.acceptText(text),
    "accept-lost": () => this.probe.acceptLost(),
    set: (term, value, note) => {
      const [name, key] = nameAndKey(term);
      return key
        ? this.probe.keyedFlag(name).set(key, value === "true", note)
        : this.probe.flag(name).set(value === "true", note);
    },
    hold: (term, label) => this.#holds.set(label, this.probe.keyedFlag(nameAndKey(term)[0]).hold(nameAndKey(term)[1])),
    release: (label, note) => this.#holds.get(label).release(note),
    mark: (name) => this.probe.flag(name).mark(),
    gauge: (term, value, note) => {
      const [name, key] = nameAndKey(term);
      const [gauge, ...keys] = key ? [this.probe.keyedGauge(name), keyOf(...key.split("|"))] : [this.probe.gauge(name)];
      return value === "null" ? gauge.clear(...keys) : gauge.set(...keys, BigInt(value), note);
    },
    "space-out": () => {
      this.sink.isFull = true;
      this.probe.accept(Buffer.from(new StampCodec(this.run).write(1, 0))); // Only a PEER, which finds no room.
    },
    "space-back": () => {
      this.sink.isFull = false;
      this.recorder.tend();
    },
    restart: () => this.recorder.restart(false),
    close: () => this.probe.close(),
  };
}

function nameAndKey(term) {
  return term.replace(/\]$/, "").split("[");
}

if (require.main === module) {
  const scripted = new Scripted("a");
  for (const line of textOfBytes(fs.readFileSync(process.argv[2])).split("\n")) {
    console.log(scripted.play(...line.split(" ").slice(1)));
  }
}

module.exports = { Scripted };
