package grantd;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import grantd.messages.BatchWriteResponse;
import grantd.messages.WriteResult;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A copy of a write or a batch with its operation IDs, and what its attempts have shown. */
final class WriteCall {
  /** One correction by cluster_time can be followed by one by min_operation_time. */
  private static final int MAX_CORRECTION_COUNT = 2;
  /** An ID with these last digits tells the cluster that its caller replaces it if its timestamp is refused. */
  private static final String REPLACEABLE_SUFFIX = "4e57";
  private static final String ID_FIELD = "operation_id";

  final JsonObject request;
  private final List<JsonObject> operations = new ArrayList<>();
  private final List<JsonObject> mintedOperations;
  private boolean mayHaveRun;
  private int correctionCount;

  WriteCall(Message original, boolean isBatch) {
    request = Message.convertRequest(original);
    if (!isBatch) {
      operations.add(request);
    } else if (request.has("writes")) {
      for (JsonElement write : request.getAsJsonArray("writes")) {
        write.getAsJsonObject().entrySet().forEach(member -> operations.add(member.getValue().getAsJsonObject()));
      }
    }
    mintedOperations = operations.stream().filter(operation -> getId(operation).isEmpty()).toList();
    mintIds(Instant.now());
  }

  private static String getId(JsonObject operation) {
    return operation.has(ID_FIELD) ? operation.get(ID_FIELD).getAsString() : "";
  }

  private void mintIds(Instant timestamp) {
    for (JsonObject operation : mintedOperations) {
      String id = Client.newOperationId(timestamp);
      operation.addProperty(ID_FIELD, id.substring(0, id.length() - REPLACEABLE_SUFFIX.length()) + REPLACEABLE_SUFFIX);
    }
  }

  /** Returns the timestamp that a new operation ID needs if exception refuses the timestamp of one, and otherwise null. */
  private static String findAdmittedTime(GrantdException exception) {
    return exception.getMetadata().getOrDefault("min_operation_time", exception.getMetadata().get("cluster_time"));
  }

  /** Throws an exception for the whole batch unless each result is final. */
  void throwForBatch(BatchWriteResponse response) {
    List<GrantdException> failures =
        response.getResults().stream().map(WriteResult::getError).filter(Objects::nonNull).map(GrantdException::convertError).toList();
    for (GrantdException failure : failures) {
      if (failure.getCode().equals("UNAVAILABLE")) {
        throw new UnavailableException("UNAVAILABLE", "OUTCOME_UNKNOWN", failure.getMessage(), null);
      }
    }
    for (GrantdException failure : failures) {
      if (findAdmittedTime(failure) != null && failures.size() == response.getResults().size() || !isFinal(failure)) {
        throw failure;
      }
    }
  }

  /** Returns whether another attempt can succeed. It replaces IDs whose timestamp is refused, unless they may have run. */
  boolean observeFailure(GrantdException exception) {
    if (exception instanceof TransportException) {
      mayHaveRun |= ((TransportException) exception).isSent;
      return true;
    }
    if (exception instanceof UnavailableException) {
      mayHaveRun |= exception.getReason().equals("OUTCOME_UNKNOWN") || !exception.getCode().equals("UNAVAILABLE");
      return mayHaveRun;
    }
    String admittedTime = findAdmittedTime(exception);
    if (admittedTime == null || mayHaveRun || mintedOperations.isEmpty() || correctionCount == MAX_CORRECTION_COUNT) {
      return false;
    }
    correctionCount++;
    mintIds(Instant.parse(admittedTime));
    return true;
  }

  /** Returns whether exception is the outcome of the earlier attempts too. */
  private boolean isFinal(GrantdException exception) {
    return !mayHaveRun || exception.isRecorded()
        || List.of("INVALID_ARGUMENT", "LIMIT_EXCEEDED", "OPERATION_ID_REUSED").contains(exception.getReason());
  }

  GrantdException getFinalException(GrantdException lastException) {
    if (operations.isEmpty() || isFinal(lastException)) {
      return lastException;
    }
    return new OutcomeUnknownException(operations.stream().map(WriteCall::getId).toList(), lastException);
  }
}
