// Tests of values that cannot reach the SDK through the JSON of service.ts. GRANTD_TEST_URL names a test server.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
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
