package grantd;

import grantd.messages.CheckResponse;

/** The check of {@link Client#requireAccess} was decided, and denies. */
public final class DeniedException extends GrantdException {
  private final transient CheckResponse decision;

  DeniedException(CheckResponse decision) {
    super("PERMISSION_DENIED", String.valueOf(decision.getReason()), "access is denied", null);
    this.decision = decision;
  }

  public CheckResponse getDecision() {
    return decision;
  }
}
