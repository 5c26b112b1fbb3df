// A front end with no probe calls. With the argument "hasty", it lacks an await.

const { fork } = require("node:child_process");
const { once } = require("node:events");

async function start(...settings) {
  const [address] = await once(fork(`${__dirname}/service.js`, settings), "message");
  return address;
}

async function main() {
  const [payments, depot] = [await start("payments", "charging"), await start("depot", "shipping")];
  const charged = fetch(`${payments}/order-1`);
  if (process.argv[2] !== "hasty") {
    await charged;
  }
  await Promise.all([fetch(`${depot}/order-1`), charged]);
  process.exit();
}

main();
