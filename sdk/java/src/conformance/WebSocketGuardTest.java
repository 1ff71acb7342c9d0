package grantd;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import grantd.messages.CheckRequest;
import jakarta.servlet.http.HttpUpgradeHandler;
import jakarta.servlet.http.WebConnection;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tests that a check gets time to finish if it starts after the last allow has run out, as it does after a pause of the JVM. */
public final class WebSocketGuardTest {
  /** This allow holds for 750 ms, the time in which another grant can take over. */
  private static final byte[] EXPIRING_ALLOW = ("{\"allowed\": true, \"reason\": \"ALLOWED\", \"expires_at\": \"2030-01-01T00:00:00Z\", "
      + "\"interval\": {\"earliest\": \"2030-01-01T00:00:00Z\", \"latest\": \"2030-01-01T00:00:00Z\"}}").getBytes(UTF_8);
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(1);
  private static final Duration MIN_CHECK_TIMEOUT = Duration.ofMillis(750);

  /** The upgrade handler of a WebSocket that records the value of System.nanoTime at its close. */
  private static final class RecordingHandler implements HttpUpgradeHandler {
    private final CompletableFuture<Long> closedAt = new CompletableFuture<>();
    private final jakarta.websocket.Session socket;

    RecordingHandler() {
      InvocationHandler methods = (proxy, method, arguments) -> switch (method.getName()) {
        case "isOpen" -> true;
        case "getMessageHandlers" -> Set.of();
        case "close" -> closedAt.complete(System.nanoTime());
        default -> throw new UnsupportedOperationException(method.getName());
      };
      Class<?>[] types = {jakarta.websocket.Session.class};
      socket = (jakarta.websocket.Session) Proxy.newProxyInstance(getClass().getClassLoader(), types, methods);
    }

    @Override
    public void init(WebConnection connection) {}

    @Override
    public void destroy() {}
  }

  private WebSocketGuardTest() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    HttpServer agent = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    CompletableFuture<Void> firstCheck = new CompletableFuture<>();
    // Only the first check gets an answer, so the close shows the timeout of the second.
    agent.createContext("/", exchange -> {
      if (firstCheck.complete(null)) {
        exchange.sendResponseHeaders(200, EXPIRING_ALLOW.length);
        exchange.getResponseBody().write(EXPIRING_ALLOW);
        exchange.close();
      }
    });
    agent.start();
    Client.Options options = new Client.Options().setCheckTimeout(Duration.ofMinutes(10));
    try (Client client = new Client("http://127.0.0.1:" + agent.getAddress().getPort(), options)) {
      Session session = new Session(client, new CheckRequest());
      RecordingHandler handler = new RecordingHandler();
      Thread.sleep(PAUSE_DURATION.toMillis());
      long resumedAt = System.nanoTime();
      WebSocketGuard.startGuard(handler, session);
      Duration openDuration = Duration.ofNanos(handler.closedAt.orTimeout(1, TimeUnit.MINUTES).join() - resumedAt);
      if (openDuration.compareTo(MIN_CHECK_TIMEOUT) < 0) {
        throw new AssertionError("the WebSocket was closed " + openDuration + " after the pause, expected at least " + MIN_CHECK_TIMEOUT);
      }
    } finally {
      agent.stop(0);
    }
  }
}
