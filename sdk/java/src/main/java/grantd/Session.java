package grantd;

import grantd.messages.CheckRequest;
import grantd.messages.CheckResponse;
import java.time.Duration;
import java.time.Instant;

/** The access of one request. It repeats the request's check when the last allow is too old. */
final class Session {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
  /** How long an allow holds while grantd cannot decide. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);
  /** How long after an expiry another grant can still be found to allow. A decision interval is up to 500 ms wide. */
  private static final Duration TAKEOVER_PERIOD = Duration.ofMillis(750);

  final CheckResponse firstDecision;
  private final Client client;
  private final CheckRequest check;
  /** These two are values of System.nanoTime. */
  private long nextCheckAt;
  private long deadline;
  private Instant expiresAt;
  private GrantdException refusal;

  /** Throws a GrantdException unless check allows. */
  Session(Client client, CheckRequest check) {
    this.client = client;
    this.check = check;
    firstDecision = renewAllow();
  }

  private CheckResponse renewAllow() {
    long sentAt = System.nanoTime();
    CheckResponse decision = client.requireAccess(check);
    expiresAt = decision.getExpiresAt();
    Duration remaining = Duration.between(decision.getInterval().getLatest(), expiresAt).plus(TAKEOVER_PERIOD);
    deadline = sentAt + (remaining.compareTo(GRACE_PERIOD) < 0 ? remaining : GRACE_PERIOD).toNanos();
    nextCheckAt = sentAt + CHECK_INTERVAL_NANOS;
    return decision;
  }

  /** Throws the refusal once the access has ended, and then at every later call. */
  synchronized void requireAccess() {
    if (refusal == null && System.nanoTime() - nextCheckAt >= 0) {
      repeatCheck();
    }
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Returns null unless requireAccess has thrown. */
  synchronized GrantdException getRefusal() {
    return refusal;
  }

  synchronized long getNanosUntilNextCheck() {
    return nextCheckAt - System.nanoTime();
  }

  /** Returns how long the last allow still holds if grantd cannot decide. */
  synchronized long getNanosUntilDeadline() {
    return deadline - System.nanoTime();
  }

  /** A deny rule also denies while the decision interval contains the boundary between two memberships that it excepts. */
  private boolean isFinal(GrantdException exception) {
    if (exception instanceof DeniedException denial && denial.getReason().equals("DENIED_BY_RULE")) {
      CheckResponse decision = denial.getDecision();
      return expiresAt.isBefore(decision.getInterval().getEarliest()) || expiresAt.isAfter(decision.getInterval().getLatest());
    }
    return !(exception instanceof UnavailableException || exception.getReason().equals("VALIDITY_UNCERTAIN"));
  }

  private void repeatCheck() {
    try {
      renewAllow();
    } catch (GrantdException exception) {
      long now = System.nanoTime();
      if (!isFinal(exception) && deadline - now > 0) {
        nextCheckAt = now + Math.min(RETRY_NANOS, deadline - now);
      } else {
        refusal = exception;
      }
    }
  }
}
