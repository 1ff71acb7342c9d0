import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonDeserializer;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import grantd.Client;
import grantd.GrantdException;
import grantd.GrantdFilter;
import grantd.OutcomeUnknownException;
import grantd.UnavailableException;
import grantd.messages.CheckRequest;
import grantd.messages.CheckResponse;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.FilterRegistration;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRegistration;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.websocket.OnMessage;
import jakarta.websocket.server.ServerEndpoint;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.catalina.Context;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.websocket.server.WsSci;

/** The service that test/sdk drives. Usage: Service PORT ADDRESS */
public final class Service extends HttpServlet {
  private static final Gson GSON = new GsonBuilder()
      .registerTypeAdapter(Instant.class, (JsonDeserializer<Instant>) (json, type, context) -> Instant.parse(json.getAsString()))
      .registerTypeAdapter(Duration.class, (JsonDeserializer<Duration>) (json, type, context) -> Duration.parse("PT" + json.getAsString()))
      .create();

  private static final AtomicInteger MESSAGE_COUNT = new AtomicInteger();

  /** A WebSocket that accepts every handshake that reaches it, and counts and echoes its messages. */
  @ServerEndpoint("/reports/live")
  public static final class LiveReport {
    @OnMessage
    public String echoMessage(String message) {
      MESSAGE_COUNT.incrementAndGet();
      return message;
    }
  }

  /** A WebSocket that counts and echoes the fragments of its messages. */
  @ServerEndpoint("/reports/upload")
  public static final class ReportUpload {
    @OnMessage
    public String echoFragment(String fragment, boolean isLast) {
      MESSAGE_COUNT.incrementAndGet();
      return fragment;
    }
  }

  public static void main(String[] arguments) throws LifecycleException {
    Tomcat tomcat = new Tomcat();
    tomcat.setPort(Integer.parseInt(arguments[0]));
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    Context root = tomcat.addContext("", null);
    root.setIgnoreAnnotations(true);
    // A standalone Tomcat also adds its filter for WebSockets before the application's filters.
    root.addServletContainerInitializer(new WsSci(), Set.of(LiveReport.class, ReportUpload.class));
    // Like an application in another container, this one lacks Tomcat's implementation of WebSockets.
    Context foreign = tomcat.addContext("/foreign", null);
    foreign.setIgnoreAnnotations(true);
    for (Context application : List.of(root, foreign)) {
      application.addServletContainerInitializer((classes, context) -> new Service().addRoutes(context, new Client(arguments[1])), null);
    }
    tomcat.start();
    tomcat.getServer().await();
  }

  private void addRoutes(ServletContext context, Client client) {
    context.setRequestCharacterEncoding("UTF-8");
    context.setResponseCharacterEncoding("UTF-8");
    ServletRegistration.Dynamic servlet = context.addServlet("service", this);
    servlet.addMapping("/");
    servlet.setAsyncSupported(true);
    FilterRegistration.Dynamic asyncFilter = context.addFilter("async", new GrantdFilter(client, this::getCheck));
    asyncFilter.addMappingForUrlPatterns(null, false, "/async/*");
    asyncFilter.setAsyncSupported(true);
    context.addFilter("grantd", new GrantdFilter(client, this::getCheck)).addMappingForUrlPatterns(null, false, "/reports/*");
  }

  private CheckRequest getCheck(HttpServletRequest request) {
    String subject = request.getHeader("X-Subject");
    String resource = request.getServletPath().substring(1).replace("async/", "reports/");
    return subject == null ? null : new CheckRequest().setSubject(subject).setAction("read").setResource(resource);
  }

  private static void streamLines(ServletResponse response) {
    try {
      while (true) {
        response.getOutputStream().println("line");
        response.flushBuffer();
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  protected void doGet(HttpServletRequest request, HttpServletResponse response) throws IOException {
    if (request.getServletPath().equals("/message-count")) {
      response.getWriter().print(MESSAGE_COUNT);
      return;
    }
    if (request.getServletPath().equals("/async/redirect")) {
      AsyncContext context = request.startAsync();
      if (!context.equals(request.getAsyncContext())) {
        throw new IllegalStateException("the request has another AsyncContext than startAsync has returned");
      }
      CompletableFuture.runAsync(() -> {
        response.setStatus(HttpServletResponse.SC_SEE_OTHER);
        response.setHeader("Location", "/message-count");
      }, CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS)).whenComplete((result, failure) -> context.complete());
      return;
    }
    if (request.getServletPath().equals("/async/buffered")) {
      AsyncContext context = request.startAsync();
      PrintWriter writer = response.getWriter();
      writer.println("first line");
      CompletableFuture.runAsync(() -> writer.println("last line"), CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS))
          .whenComplete((result, failure) -> context.complete());
      return;
    }
    if (request.getServletPath().equals("/async/blocking")) {
      request.startAsync().setTimeout(0);
      CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS)).join();
      response.getWriter().println("first line");
      return;
    }
    if (request.getServletPath().equals("/async/stream")) {
      AsyncContext context = request.startAsync();
      context.setTimeout(0);
      CompletableFuture.runAsync(() -> streamLines(context.getResponse())).whenComplete((result, failure) -> context.complete());
      return;
    }
    if (request.getServletPath().equals("/reports/stream")) {
      streamLines(response);
    }
    response.getWriter().write(((CheckResponse) request.getAttribute(GrantdFilter.DECISION_ATTRIBUTE)).getGrantId());
  }

  @Override
  protected void doPost(HttpServletRequest request, HttpServletResponse response) throws IOException, ServletException {
    JsonObject call = GSON.fromJson(request.getReader(), JsonObject.class);
    Duration timeout = Duration.ofSeconds(call.get("timeout").getAsLong());
    Client.Options options = new Client.Options().setCheckTimeout(timeout).setCallTimeout(timeout);
    if (call.has("token")) {
      options.setToken(call.get("token").getAsString());
    }
    try (Client client = new Client(call.get("address").getAsString(), options)) {
      GSON.toJson(callMethod(client, call), response.getWriter());
    } catch (IllegalAccessException exception) {
      throw new ServletException(exception);
    }
  }

  private static Map<String, Object> callMethod(Client client, JsonObject call) throws IllegalAccessException {
    String name = call.get("method").getAsString().replace("_", "");
    Method method = Stream.of(Client.class.getMethods()).filter(found -> found.getName().equalsIgnoreCase(name)).findAny().orElseThrow();
    JsonObject request = call.getAsJsonObject("request");
    try {
      if (name.equals("advancetime")) {
        return Map.of("result", client.advanceTime(GSON.fromJson(request.get("duration"), Duration.class)).toString());
      }
      Object result = method.invoke(client, new Object[] {GSON.fromJson(request, method.getParameterTypes()[0])});
      return Map.of("result", JsonParser.parseString((result instanceof Stream ? ((Stream<?>) result).toList() : result).toString()));
    } catch (InvocationTargetException wrapper) {
      GrantdException exception = (GrantdException) wrapper.getCause();
      if (exception instanceof OutcomeUnknownException) {
        Object operationIds = ((OutcomeUnknownException) exception).getOperationIds();
        return Map.of("error", "OutcomeUnknown", "reason", exception.getReason(), "operation_ids", operationIds);
      }
      Class<?> type = exception instanceof UnavailableException ? UnavailableException.class : exception.getClass();
      return Map.of("error", type.getSimpleName().replace("Exception", ""), "reason", exception.getReason());
    }
  }
}
