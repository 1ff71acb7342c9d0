// Tests of values that cannot reach the SDK through the JSON of service.ts. GRANTD_TEST_URL names a test server.

import assert from "node:assert/strict";
import { once } from "node:events";
import { IncomingMessage, ServerResponse } from "node:http";
import { type AddressInfo, Socket } from "node:net";
import { test } from "node:test";
import express from "express";
import { Client, createMiddleware } from "grantd";

test("a value without a JSON form is rejected instead of omitted", async () => {
  const client = new Client(process.env.GRANTD_TEST_URL ?? "");
  const query = { subject: "user:lossy", action: "read", resource: "lossy" };
  const grant = { subject: query.subject, actions: [query.action], resource: query.resource, ttl: "60s" as const };
  await assert.rejects(client.grant({ ...grant, not_before: new Date("soon") }), /not_before is Invalid Date/);
  for (const risk of [Number.NaN, new Map([["score", 9]]), new Set([9]), Promise.resolve(9)]) {
    await assert.rejects(client.check({ ...query, context: { risk } }), TypeError);
  }
  assert.equal((await client.check({ ...query, context: { at: new Date(), risk: 9 } })).reason, "NO_GRANT");
  client.close();
});

// Express 4 ignores the promise of a middleware, so Node.js exits if that rejects.
test("a refusal after another middleware's response does not reject", async (context) => {
  const client = new Client(process.env.GRANTD_TEST_URL ?? "");
  const results: Promise<void>[] = [];
  const app = express().use((request, response, next) => {
    for (const check of [undefined, { subject: "user:late", action: "read", resource: "late" }]) {
      results.push(createMiddleware(client, () => check)(request, response, next));
    }
    response.sendStatus(504);
  });
  const server = app.listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const response = await fetch(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  assert.equal(response.status, 504);
  assert.deepEqual(await Promise.all(results), [undefined, undefined]);
  client.close();
});

test("a blocked event loop ends no request", async (context) => {
  const client = new Client(process.env.GRANTD_TEST_URL ?? "", { checkTimeoutMs: 60_000 });
  const check = { subject: "user:blocked", action: "read", resource: "blocked" };
  await client.grant({ subject: check.subject, actions: [check.action], resource: check.resource, ttl: "3600s" });
  const requireReader = createMiddleware(client, () => check);
  const app = express().use(requireReader, (_request, response) => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5_500);
    setTimeout(() => response.send("complete"), 1_000);
  });
  const server = app.listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const response = await fetch(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  assert.equal(await response.text(), "complete");
  client.close();
});

test("output after a blocked event loop waits for a check", async (context) => {
  const client = new Client(process.env.GRANTD_TEST_URL ?? "", { checkTimeoutMs: 60_000 });
  const check = { subject: "user:stale", action: "read", resource: "stale" };
  await client.grant({ subject: check.subject, actions: [check.action], resource: check.resource, ttl: "3600s" });
  const requireReader = createMiddleware(client, () => check);
  const app = express().use(requireReader, async (request, response) => {
    if (request.path === "/revoke") {
      await client.revokeSubject({ subject: check.subject });
    }
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1_000);
    response.send("complete");
  });
  const server = app.listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  assert.equal(await (await fetch(url)).text(), "complete");
  await assert.rejects(fetch(`${url}/revoke`), TypeError);
  client.close();
});

// On a saturated event loop, each iteration is a tick of the poller, and a check takes several.
test("late ticks do not end a request whose check is in progress", async (context) => {
  let now = 0;
  let runTick = () => {};
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "setInterval", (callback: () => void) => {
    runTick = callback;
    return { unref: () => 1 };
  });
  const allow = { allowed: true, expires_at: "2030-01-01T01:00:00Z", interval: { latest: "2030-01-01T00:00:00Z" } };
  const client = { requireAccess: async () => allow, batchCheck: () => new Promise(() => {}) } as unknown as Client;
  const request = new IncomingMessage(new Socket());
  const response = Object.assign(new ServerResponse(request), { locals: {}, sendStatus: () => assert.fail("the request is refused") });
  await createMiddleware(client, () => ({ subject: "user:saturated", action: "read", resource: "a" }))(request, response, assert.ifError);
  const runTicks = (count: number, periodMs: number) => {
    for (let index = 0; index < count; index++) {
      now += periodMs;
      runTick();
    }
  };
  runTicks(8, 1_000);
  assert.equal(request.socket.destroyed, false);
  runTicks(4, 250);
  assert.equal(request.socket.destroyed, true);
});
