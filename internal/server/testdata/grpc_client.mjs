// Makes unary checks on two connections. The second also makes a call that moves it from its event loop to grpc-go.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import http2 from "node:http2";

const [address, servername, ...files] = process.argv.slice(2);
const [ca, cert, key] = files.map((file) => readFileSync(file));

async function callMethod(session, method, resource, requestId) {
  const fields = ["user:a", "read", resource].flatMap((text, index) => [((index + 1) << 3) | 2, text.length, ...Buffer.from(text)]);
  const stream = session.request({
    ":method": "POST",
    ":path": `/grantd.v1.PermissionService/${method}`,
    "content-type": "application/grpc",
    "grpc-timeout": "30S",
    "x-request-id": requestId,
    te: "trailers",
  });
  const headers = {};
  const chunks = [];
  stream.on("response", (received) => Object.assign(headers, received));
  stream.on("trailers", (received) => Object.assign(headers, received));
  stream.on("data", (chunk) => chunks.push(chunk));
  stream.end(Buffer.from([0, 0, 0, 0, fields.length, ...fields]));
  await once(stream, "close");
  return { status: headers["grpc-status"], allowed: Buffer.concat(chunks).toString("hex", 5, 7) === "0801" };
}

const cases = [
  ["allowed/x", { status: "0", allowed: true }],
  ["denied/x", { status: "0", allowed: false }],
  ["failing/x", { status: "14", allowed: false }],
];

for (const handOverRound of [-1, 12]) {
  const session = http2.connect(`https://${address}`, { servername, ca, cert, key });
  for (let round = 0; round < 25; round++) {
    const calls = Array.from({ length: 200 }, async (_, index) => {
      const isHandOver = round === handOverRound && index === 100;
      const [resource, expected] = cases[index % cases.length];
      const actual = await callMethod(session, isHandOver ? "Unknown" : "Check", resource, `${round}-${index % 50}`);
      assert.deepEqual(actual, isHandOver ? { status: "12", allowed: false } : expected);
    });
    await Promise.all(calls);
  }
  session.close();
}
