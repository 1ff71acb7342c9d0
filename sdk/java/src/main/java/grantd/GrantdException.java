package grantd;

import grantd.messages.ErrorDetail;
import java.util.Map;
import java.util.Set;

/** The base of the exceptions of a call. Its properties are those of the API's error. */
public class GrantdException extends RuntimeException {
  private static final Set<String> UNAVAILABLE_CODES = Set.of("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL", "UNKNOWN");

  private final String code;
  private final String reason;
  private Map<String, String> metadata = Map.of();
  private boolean isRecorded;

  GrantdException(String code, String reason, String message, Throwable cause) {
    super(reason + ": " + message, cause);
    this.code = code;
    this.reason = reason;
  }

  static GrantdException convertError(ErrorDetail detail) {
    GrantdException exception = UNAVAILABLE_CODES.contains(detail.getCode())
        ? new UnavailableException(detail.getCode(), detail.getReason(), detail.getMessage(), null)
        : new RefusedException(detail.getCode(), detail.getReason(), detail.getMessage());
    exception.metadata = Map.copyOf(detail.getMetadata());
    exception.isRecorded = detail.getRecorded();
    return exception;
  }

  public String getCode() {
    return code;
  }

  public String getReason() {
    return reason;
  }

  public Map<String, String> getMetadata() {
    return metadata;
  }

  /** Returns whether this refusal is the recorded outcome of its operation ID. */
  public boolean isRecorded() {
    return isRecorded;
  }
}
