// Tests of values that cannot reach the SDK through the JSON of service.ts. GRANTD_TEST_URL names a test server.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "grantd";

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
