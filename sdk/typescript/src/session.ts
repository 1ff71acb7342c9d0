import type { Client } from "./client.js";
import { RefusedError } from "./errors.js";
import type { CheckRequest, CheckResponse } from "./messages.js";

const tickMs = 250;
/** An allow is checked again at the first tick after this age, and so about every 500 ms. */
const maxAllowAgeMs = 350;
/** Output waits for a new check if the last allow is older, for example because the event loop was blocked. */
const maxUsableAllowAgeMs = 900;
/** How long an allow holds while grantd cannot decide. */
const gracePeriodMs = 5_000;
/** How long after an expiry another grant can still be found to allow. A decision interval is up to 500 ms wide. */
const takeoverMs = 750;
/** A session ends without a denial only after so many ticks without an allow. The time that a blocked event loop has lost does not suffice. */
const maxMissedTickCount = 3;
/** On a blocked event loop, each iteration is a tick, and a check takes several. Output waits for that check anyway. */
const lateTickWeight = 0.1;
const maxBatchCheckCount = 1_000;

/** The access of one request. The times are values of performance.now. */
export class Session {
  sentAt = 0;
  deadline = 0;
  missedTickCount = 0;
  /** The end of the last allow, in milliseconds since 1970. */
  #expiresAt = 0;
  #waiters: { minSentAt: number; resolve: () => void }[] = [];

  constructor(
    readonly check: CheckRequest,
    readonly onEnd: () => void,
  ) {}

  /** sentAt precedes the check that gave decision. */
  acceptAllow(decision: CheckResponse, sentAt: number): void {
    this.#expiresAt = Date.parse(String(decision.expires_at));
    const remainingMs = this.#expiresAt - Date.parse(String(decision.interval?.latest));
    this.deadline = sentAt + Math.min(gracePeriodMs, remainingMs + takeoverMs);
    this.sentAt = sentAt;
    this.missedTickCount = 0;
    this.releaseWaiters(sentAt);
  }

  /** A deny rule also denies while the decision interval contains the boundary between two memberships that it excepts. */
  isFinal({ reason, interval }: CheckResponse): boolean {
    if (reason === "DENIED_BY_RULE") {
      return !(Date.parse(String(interval?.earliest)) <= this.#expiresAt && this.#expiresAt <= Date.parse(String(interval?.latest)));
    }
    return reason !== "VALIDITY_UNCERTAIN";
  }

  /** Returns undefined if the last allow is recent. Otherwise the promise resolves after a new one, or once the session has left its poller. */
  waitForRecentAllow(): Promise<void> | undefined {
    const minSentAt = performance.now() - maxUsableAllowAgeMs;
    return this.sentAt >= minSentAt ? undefined : new Promise((resolve) => this.#waiters.push({ minSentAt, resolve }));
  }

  releaseWaiters(sentAt: number): void {
    for (const waiter of this.#waiters.filter(({ minSentAt }) => minSentAt <= sentAt)) {
      waiter.resolve();
    }
    this.#waiters = this.#waiters.filter(({ minSentAt }) => minSentAt > sentAt);
  }
}

/** Repeats the checks of sessions in batches, and ends each that is denied or whose last allow has run out. */
export class SessionPoller {
  readonly #sessions = new Set<Session>();
  #timer: NodeJS.Timeout | undefined;
  #isChecking = false;
  #tickedAt = 0;

  constructor(readonly client: Client) {}

  addSession(session: Session): void {
    this.#sessions.add(session);
    this.#timer ??= setInterval(() => this.#pollSessions(), tickMs).unref();
  }

  removeSession(session: Session): void {
    this.#sessions.delete(session);
    session.releaseWaiters(Number.POSITIVE_INFINITY);
  }

  #endSession(session: Session): void {
    if (this.#sessions.has(session)) {
      this.removeSession(session);
      session.onEnd();
    }
  }

  async #pollSessions(): Promise<void> {
    if (this.#sessions.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
    const now = performance.now();
    const tickWeight = now - this.#tickedAt < 2 * tickMs ? 1 : lateTickWeight;
    this.#tickedAt = now;
    const dueSessions = [...this.#sessions].filter((session) => now - session.sentAt >= maxAllowAgeMs);
    for (const session of dueSessions) {
      session.missedTickCount += tickWeight;
      if (session.missedTickCount > maxMissedTickCount && now >= session.deadline) {
        this.#endSession(session);
      }
    }
    if (dueSessions.length > 0 && !this.#isChecking) {
      this.#isChecking = true;
      await this.#repeatChecks(dueSessions);
      this.#isChecking = false;
    }
  }

  /** Splits a batch that is too large or is refused, so that a refusal concerns only its own check. It does not reject. */
  async #repeatChecks(sessions: Session[]): Promise<void> {
    if (sessions.length <= maxBatchCheckCount) {
      try {
        const sentAt = performance.now();
        const { results } = await this.client.batchCheck({ checks: sessions.map((session) => session.check) });
        for (const [index, session] of sessions.entries()) {
          const decision = results[index];
          if (decision?.allowed === true) {
            session.acceptAllow(decision, sentAt);
          } else if (!decision || session.isFinal(decision)) {
            this.#endSession(session);
          }
        }
        return;
      } catch (error) {
        if (!(error instanceof RefusedError)) {
          return;
        }
      }
    }
    const middle = sessions.length >> 1;
    if (middle === 0) {
      this.#endSession(sessions[0] as Session);
    } else {
      await Promise.all([this.#repeatChecks(sessions.slice(0, middle)), this.#repeatChecks(sessions.slice(middle))]);
    }
  }
}
