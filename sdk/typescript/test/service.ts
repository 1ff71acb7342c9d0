// The service that test/sdk drives. Usage: service.js PORT ADDRESS

import express from "express";
import { Client, createMiddleware, GrantdError, OutcomeUnknownError, UnavailableError } from "grantd";

const [port, address = ""] = process.argv.slice(2);
const app = express();

const requireReader = createMiddleware(new Client(address), (request: express.Request) => {
  const subject = request.get("X-Subject");
  return subject === undefined ? undefined : { subject, action: "read", resource: decodeURIComponent(request.path.slice(1)) };
});

app.get("/reports/stream", requireReader, (_request, response) => {
  const timer = setInterval(() => response.write("line\n"), 20);
  response.once("close", () => clearInterval(timer));
});

app.get("/reports/*name", requireReader, (_request, response) => {
  response.send(response.locals.grantdDecision.grant_id);
});

async function callMethod(client: Client, snakeName: string, request: { duration?: string }): Promise<unknown> {
  const name = snakeName.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  const result = Reflect.get(client, name).call(client, name === "advanceTime" ? request.duration : request);
  if (!name.startsWith("iterate")) {
    return result;
  }
  const items = [];
  for await (const item of result) {
    items.push(item);
  }
  return items;
}

app.post("/call", express.json({ limit: "32mb" }), async ({ body: call }, response) => {
  const client = new Client(call.address, { checkTimeoutMs: call.timeout * 1000, callTimeoutMs: call.timeout * 1000, token: call.token });
  try {
    response.json({ result: await callMethod(client, call.method, call.request) });
  } catch (error) {
    if (error instanceof OutcomeUnknownError) {
      response.json({ error: "OutcomeUnknown", reason: error.reason, operation_ids: error.operationIds });
    } else if (error instanceof GrantdError) {
      response.json({ error: error instanceof UnavailableError ? "Unavailable" : error.name.replace("Error", ""), reason: error.reason });
    } else {
      throw error;
    }
  } finally {
    client.close();
  }
});

app.listen(Number(port), "127.0.0.1");
