import static java.nio.charset.StandardCharsets.UTF_8;

import grantd.Client;
import grantd.GrantdException;
import grantd.messages.CheckRequest;
import grantd.messages.GrantRequest;
import grantd.messages.ListResourcesRequest;
import grantd.messages.PutConditionRequest;
import grantd.messages.RevokeSubjectRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What is particular to Java. test/sdk runs this with the URL of a test server in GRANTD_TEST_URL. */
public final class ClientTest {
  private static final String TEST_URL = System.getenv("GRANTD_TEST_URL");
  private static final Path HOSTS_FILE = Path.of("hosts");

  private ClientTest() {}

  public static void main(String[] arguments) throws IOException {
    Files.writeString(HOSTS_FILE, "");
    System.setProperty("jdk.net.hosts.file", HOSTS_FILE.toString());
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    try (Client client = new Client(TEST_URL, new Client.Options().setCheckTimeout(Duration.ofMinutes(1)))) {
      testTimesInAContext(client);
      testIteratorKeepsNullValues(client);
    }
    testNameIsResolvedForEachConnection();
    testWriteIsNotSentOnAClosedConnection();
  }

  private static void requireEqual(String description, Object actual, Object expected) {
    if (!expected.equals(actual)) {
      throw new AssertionError(description + " is " + actual + ", expected " + expected);
    }
  }

  private static String getFailureReason(Runnable call) {
    try {
      call.run();
      return "no failure";
    } catch (GrantdException exception) {
      return exception.getReason();
    }
  }

  private static CheckRequest grantUnderCondition(Client client, String name, String expression) {
    client.putCondition(new PutConditionRequest().setName(name).setExpression(expression));
    client.grant(
        new GrantRequest().setSubject(name).setActions(List.of("read")).setResource(name).setTtl(Duration.ofHours(1)).setCondition(name));
    return new CheckRequest().setSubject(name).setAction("read").setResource(name);
  }

  private static void testTimesInAContext(Client client) {
    CheckRequest check = grantUnderCondition(client, "times", "now.isWithin(duration(\"15m\"), context.at)");
    Instant time = client.advanceTime(Duration.ofSeconds(1)).minusSeconds(60);
    ZoneOffset offset = ZoneOffset.ofHours(9);
    for (Object value : List.of(time, Date.from(time), java.sql.Timestamp.from(time), time.atOffset(offset), time.atZone(offset),
        GregorianCalendar.from(time.atZone(offset)))) {
      requireEqual("the decision for a " + value.getClass(), client.check(check.setContext(Map.of("at", value))).getAllowed(), true);
    }
    for (Object value : List.of(LocalDateTime.now(), Double.NaN)) {
      check.setContext(Map.of("at", value));
      requireEqual("the reason for " + value, getFailureReason(() -> client.check(check)), "INVALID_ARGUMENT");
    }
  }

  private static void testIteratorKeepsNullValues(Client client) {
    grantUnderCondition(client, "nulls", "context.owner == null");
    ListResourcesRequest request =
        new ListResourcesRequest().setSubject("nulls").setAction("read").setContext(Collections.singletonMap("owner", null));
    requireEqual("the number of resources", client.iterateResources(request).count(), 1L);
  }

  private static void testNameIsResolvedForEachConnection() throws IOException {
    String address = "http://agent.test:" + URI.create(TEST_URL).getPort();
    try (Client client = new Client(address, new Client.Options().setCheckTimeout(Duration.ofMillis(100)))) {
      CheckRequest check = new CheckRequest().setSubject("a").setAction("read").setResource("a");
      requireEqual("the reason before the name resolves", getFailureReason(() -> client.check(check)), "UNREACHABLE");
      Files.writeString(HOSTS_FILE, "127.0.0.1 agent.test\n");
      client.revokeSubject(new RevokeSubjectRequest().setSubject("a"));
    }
  }

  private static void testWriteIsNotSentOnAClosedConnection() throws IOException {
    ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    Client.Options options = new Client.Options().setCheckTimeout(Duration.ofMinutes(1)).setCallTimeout(Duration.ofMillis(100));
    try (Client client = new Client("http://127.0.0.1:" + server.getLocalPort(), options)) {
      CompletableFuture<?> answer = CompletableFuture.runAsync(() -> client.check(new CheckRequest()));
      try (server; Socket connection = server.accept()) {
        connection.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}".getBytes(UTF_8));
        answer.join();
      }
      requireEqual("the reason", getFailureReason(() -> client.revokeSubject(new RevokeSubjectRequest().setSubject("a"))), "UNREACHABLE");
    }
  }
}
