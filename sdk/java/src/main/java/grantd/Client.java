package grantd;

import com.google.gson.JsonObject;
import grantd.messages.BatchWriteResponse;
import grantd.messages.CheckRequest;
import grantd.messages.CheckResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Calls an agent or a test server. One Client serves all threads. A call that fails throws a {@link GrantdException}. */
public final class Client extends Methods implements AutoCloseable {
  private static final long MIN_RETRY_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MAX_RETRY_NANOS = Duration.ofMillis(250).toNanos();

  /** Tells how to time and retry a call. */
  enum CallKind { CHECK, READ, WRITE, BATCH }

  /** The optional settings of a Client. */
  public static final class Options {
    private Duration checkTimeout = Duration.ofSeconds(4);
    private Duration callTimeout = Duration.ofSeconds(30);
    private String token;

    /** Bounds a check, with all retries. The default is 4 s. */
    public Options setCheckTimeout(Duration value) {
      checkTimeout = value;
      return this;
    }

    /** Bounds any other call, with all retries. The default is 30 s. */
    public Options setCallTimeout(Duration value) {
      callTimeout = value;
      return this;
    }

    /** Selects the caller at a test server, as in "subject=user:alice". */
    public Options setToken(String value) {
      token = value;
      return this;
    }
  }

  private final Transport transport;
  private final long checkTimeoutNanos;
  private final long callTimeoutNanos;

  /** address is the path of a Unix socket, or http://HOST:PORT. */
  public Client(String address) {
    this(address, new Options());
  }

  public Client(String address, Options options) {
    checkTimeoutNanos = options.checkTimeout.toNanos();
    callTimeoutNanos = options.callTimeout.toNanos();
    if (checkTimeoutNanos <= 0 || callTimeoutNanos <= 0) {
      throw new IllegalArgumentException(
          "checkTimeout " + options.checkTimeout + " and callTimeout " + options.callTimeout + " must be positive");
    }
    transport = new Transport(address, options.token);
  }

  /** Returns a UUIDv7. A write mints its own, so this is needed only to store an ID for a retry after the caller has crashed. */
  public static String newOperationId(Instant timestamp) {
    UUID random = UUID.randomUUID();
    return new UUID(timestamp.toEpochMilli() << 16 | 0x7000 | random.getMostSignificantBits() & 0xfff, random.getLeastSignificantBits())
        .toString();
  }

  /** Returns only if the check allows. It throws DeniedException for a denial, and UnavailableException if grantd cannot decide. */
  public CheckResponse requireAccess(CheckRequest request) {
    CheckResponse decision = check(request);
    if (!decision.getAllowed()) {
      throw new DeniedException(decision);
    }
    return decision;
  }

  /** Moves the time of a test server forward, and returns the new time. It makes one attempt. */
  public Instant advanceTime(Duration duration) {
    Map<String, String> request = Map.of("duration", Message.formatDuration(duration));
    JsonObject response = transport.postJson("/test/advance-time", request, JsonObject.class, System.nanoTime() + callTimeoutNanos);
    return Instant.parse(response.get("time").getAsString());
  }

  /** Closes the idle connections. */
  @Override
  public void close() {
    transport.closeConnections();
  }

  @Override
  <T> T callMethod(String path, CallKind kind, Object request, Class<T> responseType) {
    long deadline = System.nanoTime() + (kind == CallKind.CHECK ? checkTimeoutNanos : callTimeoutNanos);
    WriteCall write = kind == CallKind.WRITE || kind == CallKind.BATCH ? new WriteCall((Message) request, kind == CallKind.BATCH) : null;
    for (long delay = MIN_RETRY_NANOS; ; delay = Math.min(2 * delay, MAX_RETRY_NANOS)) {
      try {
        T response = transport.postJson(path, write == null ? request : write.request, responseType, deadline);
        if (kind == CallKind.BATCH) {
          write.throwForBatch((BatchWriteResponse) response);
        }
        return response;
      } catch (GrantdException exception) {
        // The agent has already tried the other replicas, so a read is repeated only if the agent has not answered.
        boolean shouldRetry = write == null ? exception instanceof TransportException : write.observeFailure(exception);
        if (!shouldRetry || deadline - System.nanoTime() <= delay || Thread.currentThread().isInterrupted()) {
          throw write == null ? exception : write.getFinalException(exception);
        }
      }
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(delay / 2, delay));
    }
  }

  @Override
  <T> Stream<T> iteratePages(String path, Message firstRequest, Class<T> pageType) {
    JsonObject request = Message.convertRequest(firstRequest);
    return Stream.iterate(callMethod(path, CallKind.READ, request, JsonObject.class), Objects::nonNull, page -> {
      String pageToken = page.get("next_page_token").getAsString();
      request.addProperty("page_token", pageToken);
      return pageToken.isEmpty() ? null : callMethod(path, CallKind.READ, request, JsonObject.class);
    }).map(page -> Message.GSON.fromJson(page, pageType));
  }
}
