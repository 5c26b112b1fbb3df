const assert = require("node:assert/strict");
const fs = require("node:fs");
const path = require("node:path");
const { test } = require("node:test");
const { hash, hex } = require("../src/format/hash");
const { Scripted } = require("./scripted");

test("every vector of a direct probe gives its bytes", () => {
  const page = fs.readFileSync(path.join(__dirname, "../../../docs/formats.md"), "utf8");
  let played = 0;
  for (const [, script] of page.matchAll(/```vectors\n(.*?)\n```/gs)) {
    const processes = new Map();
    for (const line of script.split("\n")) {
      const [operation, wanted = ""] = line.split(" = ");
      const [name, ...words] = operation.trim().split(" ");
      if (words[0] === "open" && words[2] === "direct") {
        processes.set(name, new Scripted(name));
      }
      if (name === "hash") {
        assert.equal(hex(hash(BigInt(words[0]), Buffer.from(words[1] ?? "")), 16), wanted);
      } else if (processes.has(name)) {
        assert.equal(processes.get(name).play(...words), wanted, line);
        played++;
      }
    }
  }
  assert.ok(played > 70, `found only ${played} vectors`);
});
