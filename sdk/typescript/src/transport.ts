import http from "node:http";
import { urlToHttpOptions } from "node:url";
import { convertError, TransportError } from "./errors.js";

/** Sends single attempts over a pool of HTTP connections. */
export class Transport {
  readonly #address: string;
  readonly #agent = new http.Agent({ keepAlive: true, maxFreeSockets: 64 });
  readonly #target: http.RequestOptions;
  readonly #headers: http.OutgoingHttpHeaders = { "Content-Type": "application/json" };

  constructor(address: string, token: string | undefined) {
    this.#address = address;
    this.#target = parseAddress(address);
    if (token !== undefined) {
      this.#headers.Authorization = `Bearer ${token}`;
    }
  }

  /** Returns the body of a successful response. deadline is a value of performance.now. */
  postJson<Response>(path: string, body: string, deadline: number): Promise<Response> {
    return new Promise((resolve, reject) => {
      const fail = (cause: unknown) => {
        clearTimeout(timer);
        reject(new TransportError(this.#address, (cause as NodeJS.ErrnoException).syscall !== "connect", cause));
      };
      const { hostname, port, socketPath } = this.#target;
      const request = http.request({ hostname, port, socketPath, path, method: "POST", agent: this.#agent, headers: this.#headers });
      const timer = setTimeout(() => request.destroy(new Error("the call has timed out")), Math.ceil(deadline - performance.now()));
      request.on("error", fail).on("response", (response) => {
        const chunks: Buffer[] = [];
        response.on("error", fail).on("data", (chunk) => chunks.push(chunk));
        response.on("end", () => {
          clearTimeout(timer);
          try {
            const content = JSON.parse(Buffer.concat(chunks).toString());
            if (response.statusCode === 200) {
              resolve(content);
            } else if (content.reason) {
              reject(convertError(content));
            } else {
              fail(new Error(`the HTTP status is ${response.statusCode}`));
            }
          } catch (error) {
            fail(error);
          }
        });
      });
      request.end(body);
    });
  }

  closeConnections(): void {
    this.#agent.destroy();
  }
}

function parseAddress(address: string): http.RequestOptions {
  if (/^http:\/\/[^/]+\/?$/.test(address)) {
    return urlToHttpOptions(new URL(address));
  }
  if (!address || address.includes("://") || (address.includes(":") && !address.includes("/"))) {
    throw new TypeError(`address is ${JSON.stringify(address)}, expected the path of a Unix socket or http://HOST:PORT`);
  }
  return { socketPath: address };
}
