import { setTimeout as sleep } from "node:timers/promises";
import { DeniedError, GrantdError, TransportError } from "./errors.js";
import type { BatchWriteResponse, CheckRequest, CheckResponse } from "./messages.js";
import { Methods } from "./methods.js";
import { Transport } from "./transport.js";
import { WriteCall } from "./writes.js";

const minRetryDelayMs = 5;
const maxRetryDelayMs = 250;
const maxTimerDelayMs = 2 ** 31 - 1;

/** A replacer that throws for a value that JSON.stringify would turn into null or {}, which the server would take as unset. */
function rejectLossyValue(this: Record<string, unknown>, key: string, value: unknown): unknown {
  const original = this[key];
  const isNumeric = original instanceof Date || typeof original === "number";
  if (isNumeric ? !Number.isFinite(Number(original)) : value instanceof Map || value instanceof Set || value instanceof Promise) {
    throw new TypeError(`${key} is ${original}; expected a valid Date, a finite number, a plain object or an array`);
  }
  return value;
}

export interface ClientOptions {
  /** Bounds a check, with all retries. The default is 4,000. */
  checkTimeoutMs?: number;
  /** Bounds any other call, with all retries. The default is 30,000. */
  callTimeoutMs?: number;
  /** Selects the caller at a test server, as in "subject=user:alice". */
  token?: string;
}

/** Calls an agent or a test server. Share one Client in a process. */
export class Client extends Methods {
  readonly #transport: Transport;
  readonly #checkTimeoutMs: number;
  readonly #callTimeoutMs: number;

  /** address is the path of a Unix socket, or http://HOST:PORT. */
  constructor(address: string, { checkTimeoutMs = 4_000, callTimeoutMs = 30_000, token }: ClientOptions = {}) {
    super();
    if (![checkTimeoutMs, callTimeoutMs].every((timeoutMs) => timeoutMs > 0 && timeoutMs <= maxTimerDelayMs)) {
      throw new RangeError(
        `checkTimeoutMs ${checkTimeoutMs} and callTimeoutMs ${callTimeoutMs} must be positive and at most ${maxTimerDelayMs}`,
      );
    }
    this.#transport = new Transport(address, token);
    this.#checkTimeoutMs = checkTimeoutMs;
    this.#callTimeoutMs = callTimeoutMs;
  }

  /** Resolves only if the check allows. It rejects with DeniedError for a denial, and with UnavailableError if grantd cannot decide. */
  async requireAccess(request: CheckRequest): Promise<CheckResponse> {
    const decision = await this.check(request);
    if (decision.allowed !== true) {
      throw new DeniedError(decision);
    }
    return decision;
  }

  /** Moves the time of a test server forward by a duration such as "900s" or "2h", and returns the new time. It makes one attempt. */
  async advanceTime(duration: string): Promise<Date> {
    const deadline = performance.now() + this.#callTimeoutMs;
    const { time } = await this.#transport.postJson<{ time: string }>("/test/advance-time", JSON.stringify({ duration }), deadline);
    return new Date(time);
  }

  /** Closes the connections. Idle ones do not keep the process alive. */
  close(): void {
    this.#transport.closeConnections();
  }

  protected async callMethod<Response>(path: string, kind: string, request: object): Promise<Response> {
    const deadline = performance.now() + (kind === "check" ? this.#checkTimeoutMs : this.#callTimeoutMs);
    const body = JSON.stringify(request, rejectLossyValue);
    const write = kind === "write" || kind === "batch" ? new WriteCall(body, kind === "batch") : undefined;
    for (let delayMs = minRetryDelayMs; ; delayMs = Math.min(2 * delayMs, maxRetryDelayMs)) {
      try {
        const response = await this.#transport.postJson<Response>(path, write ? JSON.stringify(write.request) : body, deadline);
        if (kind === "batch") {
          write?.throwForBatch(response as BatchWriteResponse);
        }
        return response;
      } catch (error) {
        if (!(error instanceof GrantdError)) {
          throw error;
        }
        // The agent has already tried the other replicas, so a read is repeated only if the agent has not answered.
        const shouldRetry = write ? write.observeFailure(error) : error instanceof TransportError;
        if (!shouldRetry || performance.now() + delayMs >= deadline) {
          throw write ? write.getFinalError(error) : error;
        }
      }
      await sleep((delayMs * (1 + Math.random())) / 2);
    }
  }

  protected async *iteratePages<Page>(path: string, firstRequest: object): AsyncGenerator<Page> {
    for (let request = firstRequest; ;) {
      const page = await this.callMethod<Page & { next_page_token: string }>(path, "read", request);
      yield page as Page;
      if (!page.next_page_token) {
        return;
      }
      request = { ...request, page_token: page.next_page_token };
    }
  }
}
