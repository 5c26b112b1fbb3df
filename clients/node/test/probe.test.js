const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const { test } = require("node:test");
const { keyOf, open } = require("..");
const { Scripted } = require("./scripted");

/** The bytes that the calls add to a new history. */
function bytesOf(calls, context) {
  const scripted = new Scripted("a", context);
  scripted.play("open", "demo", "direct", "1", "0");
  calls(scripted.probe, scripted);
  return scripted.takeWritten();
}

function runNode(t, options, script, variables) {
  const spool = fs.mkdtempSync(path.join(os.tmpdir(), "spool-"));
  t.after(() => fs.rmSync(spool, { recursive: true }));
  const env = { ...process.env, CUTWATCH_RUN: "demo", CUTWATCH_SPOOL: spool, ...variables };
  const settings = { cwd: path.join(__dirname, ".."), env, encoding: "utf8", stdio: "pipe" };
  return execFileSync(process.execPath, [...options, "-e", script], settings).trim();
}

test("a key is the same as a number, a bigint, text or bytes", () => {
  for (const number of [0, 17, -1, 2 ** 53 - 1, 10 ** 17]) {
    const raised = (key) => bytesOf((probe) => probe.keyedFlag("k").set(key, true));
    const forms = [number, BigInt(number), String(number), Buffer.from(String(number))];
    assert.equal(new Set(forms.map(raised)).size, 1, `${number}`);
  }
});

test("a key that is undefined is not the flag with no key", () => {
  const raised = (key) => bytesOf((probe) => probe.keyedFlag("k").set(key, true));
  assert.equal(raised(undefined), raised("undefined"));
});

test("the parts of a key keep their commas and their bytes", () => {
  assert.equal(keyOf(Buffer.from([0x61, 0x2c, 0xff]), 17, "%2C"), "a%2C\udcff,17,%252C");
});

test("a gauge's value is the same as a number or a bigint", () => {
  for (const value of [7, -(2 ** 53) + 1, 2 ** 60]) {
    const setTwice = (second) =>
      bytesOf((probe) => [BigInt(value), ...second].map((each) => probe.gauge("g").set(each)));
    assert.equal(setTwice([value]), setTwice([]));
  }
});

test("a value that is no whole number of 64 bits clears the gauge, and is a gap", () => {
  const cleared = bytesOf((probe) => [probe.gauge("g").set(1), probe.gauge("g").clear()]);
  for (const value of [0.5, Number.NaN, 2n ** 63n, "3", undefined]) {
    const given = bytesOf((probe, { sink }) => {
      probe.gauge("g").set(1);
      probe.gauge("g").set(value);
      assert.equal(sink.unrecorded[0], 1);
    });
    assert.equal(given, cleared);
  }
});

test("disposing of a hold releases it once", () => {
  const disposed = bytesOf((probe) => {
    const hold = probe.flag("f").hold();
    hold[Symbol.dispose]();
    hold.release();
  });
  assert.equal(
    disposed,
    bytesOf((probe) => probe.flag("f").mark()),
  );
});

test("the context comes before a note, and one that throws loses no change", () => {
  const noted = (note, context) => bytesOf((probe) => probe.flag("f").set(true, note), context);
  assert.equal(
    noted("why", () => "trace"),
    noted("trace: why"),
  );
  assert.equal(
    noted(undefined, () => assert.fail(new RangeError("none"))),
    noted("no context: RangeError: none"),
  );
});

test("text that is no stamp is a doubt, though nothing of it can be decoded", () => {
  const accepted = (text) => bytesOf((probe) => probe.acceptText(text));
  for (const text of ["!", "a", "=", "é é"]) {
    assert.equal(accepted(text), accepted("_w"), text);
  }
  assert.notEqual(accepted(undefined), accepted("_w"));
});

test("a bad setting is named", () => {
  assert.throws(() => open("", { run: "demo" }), /cutwatch: a process's name must be 1 to 1024 bytes/);
  assert.throws(() => open("a", { run: "demo", spoolLimit: 100 }), /at least 16384 bytes, not 100/);
  assert.throws(() => open("a", { run: "demo", spool: "/dev/null/spool" }), /cutwatch: ENOTDIR.*dev\/null\/spool/);
});

test("with no run it does nothing, hooks nothing and loads no native code", (t) => {
  const script = `
    const probe = require("cutwatch").open("a");
    probe.keyedFlag("k").hold(1).release();
    const isLoaded = (part) => Object.keys(require.cache).some((file) => file.includes(part));
    console.log(probe.enabled, probe.stampText().length, isLoaded("koffi"), isLoaded("node-http"));`;
  assert.equal(runNode(t, ["--require", "cutwatch/register"], script, { CUTWATCH_RUN: "" }), "false 0 false false");
});

test("a run with vector stamps is refused as the program starts", (t) => {
  assert.throws(() => runNode(t, ["--require", "cutwatch/register"], "", { CUTWATCH_STAMPS: "vector" }), /only direct/);
});

test("a program whose HTTP is stamped has one probe, also as a module", (t) => {
  const script = `
    import { open } from "cutwatch";
    console.log(open("a") === open() && open("a") === open("a"));
    try { open("b") } catch (error) { console.log(error.message) }`;
  const output = runNode(t, ["--import", "cutwatch/register", "--input-type=module"], script);
  assert.match(output, /^true\ncutwatch: this program's HTTP is stamped by the probe a, so it cannot open b too/);
});

test("a run that only the program names has its HTTP stamped too", (t) => {
  const script = `
    require("cutwatch").open("a", { run: "demo" });
    const server = require("http").createServer((_, response) => response.end()).listen(0, "127.0.0.1", async () => {
      console.log((await fetch("http://127.0.0.1:" + server.address().port)).headers.get("cutwatch-stamp"));
      process.exit();
    });`;
  assert.match(runNode(t, ["--require", "cutwatch/register"], script, { CUTWATCH_RUN: "" }), /^[\w-]{22}$/);
});

test("a program whose spool cannot be made still answers, with stamps that are doubts", (t) => {
  const script = `
    const server = require("http").createServer((_, response) => response.end()).listen(0, "127.0.0.1", async () => {
      console.log((await fetch("http://127.0.0.1:" + server.address().port)).headers.get("cutwatch-stamp"));
      process.exit();
    });`;
  assert.equal(runNode(t, ["--require", "cutwatch/register"], script, { CUTWATCH_SPOOL: "/dev/null/spool" }), "_w");
});
