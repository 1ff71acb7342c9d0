// Prints the median microseconds of a bare HTTP check and of one through the SDK. Usage: benchmark.js PORT SUBJECT

import assert from "node:assert";
import http from "node:http";
import { type CheckResponse, Client } from "grantd";

const [port, subject] = process.argv.slice(2);
const check = { subject, action: "read", resource: "reports/q1" };
const client = new Client(`http://127.0.0.1:${port}`);
const agent = new http.Agent({ keepAlive: true });
const options = { host: "127.0.0.1", port, path: "/v1/check", method: "POST", agent, headers: { "Content-Type": "application/json" } };

function checkBare(): Promise<CheckResponse> {
  return new Promise((resolve) => {
    const request = http.request(options, (response) => {
      const chunks: Buffer[] = [];
      response.on("data", (chunk) => chunks.push(chunk)).on("end", () => resolve(JSON.parse(Buffer.concat(chunks).toString())));
    });
    request.end(JSON.stringify(check));
  });
}

const durations: [number[], number[]] = [[], []];
for (let iteration = 0; iteration < 40_000; iteration++) {
  const variant = iteration % 200 < 100 ? 0 : 1;
  const start = performance.now();
  assert((await (variant === 0 ? checkBare() : client.check(check))).allowed);
  durations[variant].push((performance.now() - start) * 1000);
}
console.log(durations.map((samples) => samples.slice(10_000).sort((a, b) => a - b)[5_000]).join(" "));
