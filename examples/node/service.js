// A back end that does one step of each order. Its arguments are its name and its flag.

const { createServer } = require("node:http");
const { setTimeout: sleep } = require("node:timers/promises");
const cutwatch = require("cutwatch");

const [name, step] = process.argv.slice(2);
const working = cutwatch.open(name).keyedFlag(step);

const server = createServer(async (request, response) => {
  const hold = working.hold(request.url.slice(1));
  await sleep(5);
  hold.release();
  response.end();
});
server.listen(0, "127.0.0.1", () => process.send(`http://127.0.0.1:${server.address().port}`));
process.on("disconnect", () => process.exit());
