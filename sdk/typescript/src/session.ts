import type { Client } from "./client.js";
import { DeniedError, UnavailableError } from "./errors.js";
import type { CheckRequest, CheckResponse } from "./messages.js";

const checkIntervalMs = 500;
const retryDelayMs = 100;
/** How long an allow holds while grantd cannot decide. */
const gracePeriodMs = 5_000;
/** How long after an expiry another grant can still be found to allow. A decision interval is up to 500 ms wide. */
const takeoverMs = 750;

/** Repeats a check that has allowed, and calls onEnd once if it denies or the last allow runs out. */
export class Session {
  #checkTimer: NodeJS.Timeout | undefined;
  #endTimer: NodeJS.Timeout | undefined;
  #isStopped = false;

  constructor(
    readonly client: Client,
    readonly check: CheckRequest,
    readonly onEnd: () => void,
  ) {}

  /** sentAt is the value of performance.now before the check that gave decision. */
  acceptAllow(decision: CheckResponse, sentAt: number): void {
    const remainingMs = Date.parse(String(decision.expires_at)) - Date.parse(String(decision.interval?.latest));
    const ageMs = performance.now() - sentAt;
    clearTimeout(this.#endTimer);
    if (!this.#isStopped) {
      this.#endTimer = setTimeout(() => this.#endSession(), Math.max(Math.min(gracePeriodMs, remainingMs + takeoverMs) - ageMs, 0));
    }
    this.#scheduleCheck(checkIntervalMs - ageMs);
  }

  stopChecks(): void {
    this.#isStopped = true;
    clearTimeout(this.#checkTimer);
    clearTimeout(this.#endTimer);
  }

  #scheduleCheck(delayMs: number): void {
    if (!this.#isStopped) {
      this.#checkTimer = setTimeout(() => this.#repeatCheck(), Math.max(delayMs, 0));
    }
  }

  async #repeatCheck(): Promise<void> {
    const sentAt = performance.now();
    try {
      this.acceptAllow(await this.client.requireAccess(this.check), sentAt);
    } catch (error) {
      if (error instanceof UnavailableError || (error instanceof DeniedError && error.reason === "VALIDITY_UNCERTAIN")) {
        this.#scheduleCheck(retryDelayMs);
      } else {
        this.#endSession();
      }
    }
  }

  #endSession(): void {
    if (!this.#isStopped) {
      this.stopChecks();
      this.onEnd();
    }
  }
}
