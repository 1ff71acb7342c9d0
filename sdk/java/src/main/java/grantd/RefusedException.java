package grantd;

/** The request is invalid, or the agent may not make it. A retry does not help. */
public final class RefusedException extends GrantdException {
  RefusedException(String code, String reason, String message) {
    super(code, reason, message, null);
  }
}
