package grantd;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpUpgradeHandler;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Closes a WebSocket when its access ends. The Servlet API gives a filter only the connection's upgrade handler, so this class
 * takes the WebSocket from that handler's field. It calls the WebSocket API by reflection, because a container need not have it.
 */
final class WebSocketGuard {
  private static final int POLICY_VIOLATION_CODE = 1008;
  private static final int TRY_AGAIN_LATER_CODE = 1013;
  /** How long the container can take to open the WebSocket after the handshake. */
  private static final long OPEN_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long OPEN_POLL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_CHECK_LATENESS_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LATE_CHECK_TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();
  /** How long the client has to receive the close frame. Closing a connection with unread input resets it, which can discard that frame. */
  private static final long CLOSE_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final String SERVER_CONTAINER_ATTRIBUTE = "jakarta.websocket.server.ServerContainer";
  private static final String TOMCAT_PACKAGE_PREFIX = "org.apache.tomcat.websocket.";

  private static final System.Logger LOGGER = System.getLogger("grantd");
  /** A check and a close can both block, so the number of threads has no limit. */
  private static final Executor EXECUTOR = Executors.newCachedThreadPool(task -> {
    Thread thread = new Thread(task, "grantd-websocket-guard");
    thread.setDaemon(true);
    return thread;
  });

  /** A task that calls the WebSocket API. */
  private interface ReflectiveTask {
    void runTask() throws ReflectiveOperationException;
  }

  private final HttpUpgradeHandler handler;
  private final Field socketField;
  private final Session session;
  private final long openDeadline = System.nanoTime() + OPEN_TIMEOUT_NANOS;

  private WebSocketGuard(HttpUpgradeHandler handler, Field socketField, Session session) {
    this.handler = handler;
    this.socketField = socketField;
    this.session = session;
  }

  /** Reports whether request opens a WebSocket that no upgrade handler will show to the filter. HTTP/2 opens one with CONNECT. */
  static boolean isUnguardableHandshake(HttpServletRequest request) {
    boolean isHandshake = request.getMethod().equals("CONNECT")
        || Collections.list(request.getHeaders("Upgrade")).stream().anyMatch(value -> value.toLowerCase(Locale.ROOT).contains("websocket"));
    return isHandshake && !isTomcatObject(request.getServletContext().getAttribute(SERVER_CONTAINER_ATTRIBUTE));
  }

  private static boolean isTomcatObject(Object object) {
    return object != null && object.getClass().getName().startsWith(TOMCAT_PACKAGE_PREFIX);
  }

  /** Does nothing if handler has no field for a WebSocket. */
  static void startGuard(HttpUpgradeHandler handler, Session session) {
    for (Class<?> type = handler.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (isWebSocketType(field.getType())) {
          field.setAccessible(true);
          new WebSocketGuard(handler, field, session).scheduleCheck(session.getNanosUntilNextCheck());
          return;
        }
      }
    }
  }

  private static boolean isWebSocketType(Class<?> type) {
    try {
      return Class.forName("jakarta.websocket.Session", false, type.getClassLoader()).isAssignableFrom(type);
    } catch (ClassNotFoundException exception) {
      return false;
    }
  }

  private void scheduleCheck(long delayNanos) {
    scheduleTask(delayNanos, this::checkSocket);
  }

  private static void scheduleTask(long delayNanos, ReflectiveTask task) {
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, EXECUTOR).execute(() -> {
      try {
        task.runTask();
      } catch (ReflectiveOperationException exception) {
        LOGGER.log(System.Logger.Level.WARNING, "grantd cannot close a WebSocket", exception);
      }
    });
  }

  private void checkSocket() throws ReflectiveOperationException {
    Object socket = socketField.get(handler);
    if (socket == null) {
      if (openDeadline - System.nanoTime() > 0) {
        scheduleCheck(OPEN_POLL_NANOS);
      }
      return;
    }
    if (!(boolean) loadApiClass("Session").getMethod("isOpen").invoke(socket)) {
      return;
    }
    try {
      // After a pause of the process, the last allow has run out although no check was tried.
      long minTimeoutNanos = session.getNanosUntilNextCheck() < -MAX_CHECK_LATENESS_NANOS ? LATE_CHECK_TIMEOUT_NANOS : 0;
      // Messages continue during the check, so a check that hangs must not extend the last allow.
      long timeoutNanos = Math.max(session.getNanosUntilDeadline(), minTimeoutNanos);
      CompletableFuture.runAsync(session::requireAccess, EXECUTOR).orTimeout(timeoutNanos, TimeUnit.NANOSECONDS).join();
      scheduleCheck(session.getNanosUntilNextCheck());
    } catch (CompletionException exception) {
      closeSocket(socket, exception.getCause() instanceof DeniedException ? POLICY_VIOLATION_CODE : TRY_AGAIN_LATER_CODE);
    }
  }

  private void closeSocket(Object socket, int code) throws ReflectiveOperationException {
    Class<?> socketType = loadApiClass("Session");
    // A client can ignore the close frame, and go on sending.
    for (Object messageHandler : List.copyOf((Collection<?>) socketType.getMethod("getMessageHandlers").invoke(socket))) {
      socketType.getMethod("removeMessageHandler", loadApiClass("MessageHandler")).invoke(socket, messageHandler);
    }
    Object closeCode = loadApiClass("CloseReason$CloseCodes").getMethod("getCloseCode", int.class).invoke(null, code);
    Class<?> reasonType = loadApiClass("CloseReason");
    Object reason = reasonType.getConstructor(loadApiClass("CloseReason$CloseCode"), String.class).newInstance(closeCode, "");
    if (isTomcatObject(socket)) {
      // Tomcat keeps the handler of a message that has begun, so it must stop reading. It then cannot read the client's close frame.
      socket.getClass().getMethod("suspend").invoke(socket);
      scheduleTask(CLOSE_DELAY_NANOS, () -> socket.getClass().getMethod("onClose", reasonType).invoke(socket, reason));
    }
    socketType.getMethod("close", reasonType).invoke(socket, reason);
  }

  private Class<?> loadApiClass(String name) throws ClassNotFoundException {
    return Class.forName("jakarta.websocket." + name, true, socketField.getType().getClassLoader());
  }
}
