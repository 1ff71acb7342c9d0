import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import grantd.Client;
import grantd.messages.CheckRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.util.Arrays;
import java.util.Map;

/** Prints the median microseconds of a bare HTTP check and of one through the SDK. Usage: Benchmark PORT SUBJECT */
public final class Benchmark {
  private static final Gson GSON = new Gson();
  private static final int SAMPLE_COUNT = 50_000;

  public static void main(String[] arguments) throws IOException {
    String address = "http://127.0.0.1:" + arguments[0];
    URL url = URI.create(address + "/v1/check").toURL();
    Client client = new Client(address);
    long[][] durations = new long[2][SAMPLE_COUNT];
    for (int iteration = 0; iteration < 2 * SAMPLE_COUNT; iteration++) {
      int variant = iteration / 100 % 2;
      long start = System.nanoTime();
      boolean isAllowed = variant == 0
          ? checkBare(url, arguments[1])
          : client.check(new CheckRequest().setSubject(arguments[1]).setAction("read").setResource("reports/q1")).getAllowed();
      durations[variant][iteration / 200 * 100 + iteration % 100] = System.nanoTime() - start;
      if (!isAllowed) {
        throw new AssertionError("the check denies");
      }
    }
    for (long[] samples : durations) {
      Arrays.sort(samples, SAMPLE_COUNT / 2, SAMPLE_COUNT);
      System.out.print(samples[SAMPLE_COUNT * 3 / 4] / 1000.0 + " ");
    }
  }

  private static boolean checkBare(URL url, String subject) throws IOException {
    URLConnection connection = url.openConnection();
    connection.setDoOutput(true);
    connection.setRequestProperty("Content-Type", "application/json");
    connection.getOutputStream().write(GSON.toJson(Map.of("subject", subject, "action", "read", "resource", "reports/q1")).getBytes(UTF_8));
    try (InputStream body = connection.getInputStream()) {
      return GSON.fromJson(new String(body.readAllBytes(), UTF_8), JsonObject.class).get("allowed").getAsBoolean();
    }
  }
}
