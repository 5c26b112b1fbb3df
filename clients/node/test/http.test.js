const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { channel } = require("node:diagnostics_channel");
const { EventEmitter, once } = require("node:events");
const http = require("node:http");
const http2 = require("node:http2");
const https = require("node:https");
const net = require("node:net");
const { Readable } = require("node:stream");
const { beforeEach, test } = require("node:test");
const { setImmediate: nextTurn } = require("node:timers/promises");
const undici5 = require("undici5");
const undici6 = require("undici6");
const { UNREADABLE } = require("../src/format/stamp");
const { stampFetch } = require("../src/http/fetch");
const { stampNodeHttp } = require("../src/http/node-http");

/** What both ends have accepted, in order. The probe's stamp is whatever `state` says. */
let heard;
let state;
const probe = {
  stampText: () => state,
  acceptText: (text) => heard.push(text || "unstamped"),
  acceptLost: () => heard.push("doubt"),
};
stampNodeHttp(() => probe);
stampFetch(() => probe);

beforeEach(() => {
  heard = [];
  state = "asking";
});

async function listen(t, server) {
  const sockets = [];
  server.on("connection", (socket) => sockets.push(socket));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(async () => {
    const closed = sockets.filter((socket) => !socket.closed).map((socket) => once(socket.destroy(), "close"));
    await Promise.all([...closed, new Promise((resolve) => server.close(resolve))]);
  });
  return `http://127.0.0.1:${server.address().port}/`;
}

const serve = (t, handler) => listen(t, http.createServer(handler));
/** A server of some other kind, whose bytes are given. */
const serveRaw = (t, reply) =>
  listen(
    t,
    net.createServer((socket) => socket.on("error", () => {}).once("data", () => reply(socket))),
  );

async function answerAfterTheBody(request, response) {
  const body = Buffer.concat(await request.toArray());
  heard.push("handled");
  state = "answering";
  response.end(body);
}

const clients = {
  fetch: async (url, options) => (await fetch(url, options)).text(),
  async http(url, { body, ...options } = {}) {
    const [response] = await once(http.request(url, { agent: false, ...options }).end(body), "response");
    return Buffer.concat(await response.toArray()).toString();
  },
};

for (const [name, call] of Object.entries(clients)) {
  test(`${name}: a request and its reply each have one stamp, which covers the body`, async (t) => {
    assert.equal(await call(await serve(t, answerAfterTheBody), { method: "POST", body: "é" }), "é");
    assert.deepEqual(heard, ["asking", "handled", "answering"]);
  });

  test(`${name}: a reply's stamp follows what happens between its head and its end`, async (t) => {
    const url = await serve(t, (_, response) => {
      response.writeHead(503, ["X-Raw", "1"]);
      state = "released";
      response.end("busy");
    });
    await call(url);
    assert.deepEqual(heard, ["asking", "released"]);
  });

  test(`${name}: one write of a declared length is covered`, async (t) => {
    const url = await serve(t, (_, response) => {
      response.setHeader("Content-Length", 2).write("é");
      response.end();
    });
    await call(url);
    assert.deepEqual(heard, ["asking", "asking"]);
  });

  test(`${name}: headers that a proxy has copied are replaced`, async (t) => {
    const stale = { "Cutwatch-Stamp": "stale~", "Cutwatch-Body": "0", "Cutwatch-Target": "elsewhere" };
    await call(await serve(t, (_, response) => response.writeHead(200, stale).end()), { headers: stale });
    assert.deepEqual(heard, ["asking", "asking"]);
  });

  test(`${name}: a refused connection is a doubt`, async () => {
    const server = net.createServer().listen(0, "127.0.0.1");
    await once(server, "listening");
    const { port } = server.address();
    await once(server.close(), "close");
    await assert.rejects(call(`http://127.0.0.1:${port}/`));
    assert.deepEqual(heard, ["doubt"]);
  });

  test(`${name}: a connection that closes within a covered body is a doubt`, async (t) => {
    const head = "HTTP/1.1 200 OK\r\ncutwatch-stamp: raw\r\ncutwatch-body: covered\r\nContent-Length: 9\r\n\r\n";
    await assert.rejects(call(await serveRaw(t, (socket) => socket.end(`${head}half`))));
    assert.deepEqual([...new Set(heard)], ["raw", "doubt"]);
  });

  test(`${name}: a cancellation is a doubt only to the server`, async (t) => {
    const cancelling = new AbortController();
    let left;
    const url = await serve(t, (_, response) => {
      left = once(response, "close");
      cancelling.abort();
    });
    await assert.rejects(call(url, { signal: cancelling.signal }));
    assert.deepEqual(heard, ["asking"]);
    await left;
    assert.deepEqual([...new Set(heard)], ["asking", "doubt"]);
  });

  test(`${name}: a reply with no stamp is a doubt`, async (t) => {
    await call(await serveRaw(t, (socket) => socket.end("HTTP/1.1 204 No Content\r\n\r\n")));
    assert.deepEqual([...new Set(heard)], ["unstamped", "doubt"]);
  });

  test(`${name}: a servlet's flushed page is covered only with the length that it was given`, async (t) => {
    for (const [declared, wanted] of [
      [2, ["stamp12345678"]],
      [3, ["stamp12345678", "doubt"]],
    ]) {
      heard = [];
      const fields = `cutwatch-stamp: stamp12345678~\r\ncutwatch-body: 5;${declared};2345678~\r\nContent-Length: 2`;
      await call(await serveRaw(t, (socket) => socket.end(`HTTP/1.1 200 OK\r\n${fields}\r\n\r\nok`)));
      assert.deepEqual([...new Set(heard)], wanted);
    }
  });
}

const streamsOf = {
  fetch: async (url) => (await fetch(url)).body,
  http: async (url) => (await once(http.get(url, { agent: false }), "response"))[0],
};

for (const [name, streamOf] of Object.entries(streamsOf)) {
  test(`${name}: each piece of a streamed reply, and its end, follows a doubt`, async (t) => {
    let streaming;
    const url = await serve(t, (_, response) => {
      streaming = response;
      response.flushHeaders();
    });
    const pieces = (await streamOf(url))[Symbol.asyncIterator]();
    for (const send of [() => streaming.write("one"), () => streaming.write("two"), () => streaming.end()]) {
      heard = [];
      send();
      await pieces.next();
      assert.deepEqual([...new Set(heard)], ["doubt"]);
    }
  });
}

test("a streamed request is not covered, even with a declared length", async (t) => {
  const url = await serve(t, answerAfterTheBody);
  const pieces = () => Readable.from(slowly());
  async function* slowly() {
    yield Buffer.from("a");
    await nextTurn();
    yield Buffer.from("b");
  }
  for (const headers of [{}, { "content-length": "2" }]) {
    for (const send of [
      () => fetch(url, { method: "POST", headers, body: pieces(), duplex: "half" }),
      () => once(pieces().pipe(http.request(url, { method: "POST", headers })), "response"),
    ]) {
      heard = [];
      await send();
      assert.deepEqual(heard.slice(-3), ["doubt", "handled", "answering"]);
    }
  }
});

test("a request that waits for a connection follows the reply that freed it", async (t) => {
  const url = await serve(t, (request, response) => {
    state = `after ${request.url}`;
    response.end();
  });
  const agent = new http.Agent({ maxSockets: 1, keepAlive: true });
  const clients = [undici5, undici6].map(({ Client }) => new Client(url));
  const calls = [
    async (path) => (await once(http.get(url + path, { agent }), "response"))[0].toArray(),
    ...clients.map((client) => async (path) => (await client.request({ method: "GET", path: `/${path}` })).body.text()),
  ];
  for (const call of calls) {
    [heard, state] = [[], "asking"];
    await Promise.all([call("one"), call("two")]);
    assert.deepEqual(heard, ["asking", "after /one", "after /one", "after /two"]);
  }
});

test("a request that is written and ended in one turn is covered", async (t) => {
  const request = http.request(await serve(t, answerAfterTheBody), { method: "POST" });
  request.write("whole");
  await once(request.end(), "response");
  assert.deepEqual(heard, ["asking", "handled", "answering"]);
});

test("a handler that watches its socket learns of a cancellation after a doubt", async (t) => {
  const ended = new EventEmitter();
  const url = await serve(t, (request) => {
    request.socket.on("end", () => ended.emit("seen", [...heard]));
    client.destroy();
  });
  const client = http.get(url).on("error", () => {});
  assert.deepEqual(await once(ended, "seen"), [["asking", "doubt"]]);
});

test("a Request with a whole body is covered, and keeps its headers", async (t) => {
  const url = await serve(t, (request, response) => response.end(request.headers["x-own"]));
  const reply = await fetch(new Request(url, { method: "PUT", body: "whole", headers: { "x-own": "kept" } }));
  assert.equal(await reply.text(), "kept");
  assert.deepEqual(heard, ["asking", "asking"]);
});

test("each hop of a redirect has a stamp of its own", async (t) => {
  const url = await serve(t, (request, response) => {
    state = request.url;
    response.writeHead(request.url === "/" ? 307 : 200, { location: "/next" }).end();
  });
  await fetch(url, { method: "POST", body: "again" });
  assert.deepEqual(heard, ["asking", "/", "/", "/next"]);
});

test("a request that a Java client may have repeated is a doubt", async (t) => {
  const { port } = new URL(await serve(t, (_, response) => response.end()));
  const fields =
    "Host: a\r\nConnection: close\r\nCutwatch-Stamp: java~\r\nCutwatch-Body: covered\r\nCutwatch-Target: a";
  const socket = net.connect(port, "127.0.0.1");
  socket.write(`GET / HTTP/1.1\r\n${fields}\r\n\r\n`);
  await socket.toArray();
  assert.deepEqual(heard, ["doubt", "java"]);
});

const CERTIFICATE_REQUEST =
  "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout -";
const pem = execFileSync("openssl", CERTIFICATE_REQUEST.split(" "), { stdio: "pipe" });

test("https is stamped at both ends", async (t) => {
  const url = await listen(t, https.createServer({ key: pem, cert: pem }, answerAfterTheBody));
  await once(https.get(url.replace("http", "https"), { ca: pem, servername: "localhost", agent: false }), "response");
  assert.deepEqual(heard, ["asking", "handled", "answering"]);
});

/** Its server answers with the stamp that it got, and stamps each reply with its path. */
async function clientOverHttp2(t, settings) {
  const server = http2.createSecureServer({ key: pem, cert: pem, settings }).on("stream", (stream, headers) => {
    stream.respond({ "cutwatch-stamp": `after ${headers[":path"]}`, "cutwatch-body": "covered" });
    stream.end(headers["cutwatch-stamp"]);
  });
  const url = (await listen(t, server)).replace("http", "https");
  const client = new undici6.Client(url, { allowH2: true, pipelining: 2, connect: { rejectUnauthorized: false } });
  return {
    close: () => client.close(),
    stampSeenAt: async (path) => (await client.request({ method: "GET", path })).body.text(),
  };
}

test("over HTTP/2, a request is stamped once it has its connection", async (t) => {
  const client = await clientOverHttp2(t, {});
  const seen = client.stampSeenAt("/one");
  state = "connecting";
  assert.equal(await seen, "connecting");
  assert.deepEqual(heard, ["after /one"]);
  await client.close();
});

test("over HTTP/2, a request that waits for a stream is a doubt", async (t) => {
  const client = await clientOverHttp2(t, { maxConcurrentStreams: 1 });
  await client.stampSeenAt("/settings");
  const [, second] = await Promise.all([client.stampSeenAt("/one"), client.stampSeenAt("/two")]);
  assert.equal(second, Buffer.of(UNREADABLE).toString("base64url"));
  await client.close();
});

test("a reply's headers may be an object, as undici 8 gives them over HTTP/2", () => {
  const headers = { __proto__: null, "cutwatch-stamp": "answering", "cutwatch-body": "covered" };
  channel("undici:request:headers").publish({ request: {}, response: { statusCode: 200, headers } });
  assert.deepEqual(heard, ["answering"]);
});
