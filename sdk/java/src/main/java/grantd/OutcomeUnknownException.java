package grantd;

import java.util.List;

/** A write may have taken effect. Repeat it with the same operation IDs. */
public final class OutcomeUnknownException extends UnavailableException {
  private final List<String> operationIds;

  OutcomeUnknownException(List<String> operationIds, GrantdException cause) {
    super("UNAVAILABLE", "OUTCOME_UNKNOWN",
        "the request with operation ID " + operationIds.get(0) + " may have taken effect; repeat it with the same IDs", cause);
    this.operationIds = operationIds;
  }

  /** Returns one ID for each write of the request. */
  public List<String> getOperationIds() {
    return operationIds;
  }
}
