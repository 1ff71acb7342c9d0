// Sends one check through the client that is generated from the OpenAPI document.
// Usage: node check.js URL CA_FILE CERT_FILE KEY_FILE SUBJECT ACTION RESOURCE
import { readFileSync } from "node:fs";
import createClient from "openapi-fetch";
import { Agent, setGlobalDispatcher } from "undici";
import type { components, paths } from "./schema.js";

const [baseUrl, caFile, certFile, keyFile, subject, action, resource] = process.argv.slice(2);
setGlobalDispatcher(new Agent({ connect: { ca: readFileSync(caFile), cert: readFileSync(certFile), key: readFileSync(keyFile) } }));

const grantd = createClient<paths>({ baseUrl });
const { data, error } = await grantd.POST("/v1/check", { body: { subject, action, resource } });
if (error) {
  throw new Error(`${error.reason}: ${error.message}`);
}
const isAllowed: boolean = data.allowed;
const index: string = data.index;
console.log(isAllowed, data.reason, data.grant_id, typeof index);

// The compiler must refuse what the schema does not have.
// @ts-expect-error
const unknownField: components["schemas"]["CheckRequest"] = { user: subject };
// @ts-expect-error
const unknownReason: typeof data.reason = "MAYBE";
