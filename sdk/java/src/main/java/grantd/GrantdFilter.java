package grantd;

import grantd.messages.CheckRequest;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import jakarta.servlet.http.HttpUpgradeHandler;
import jakarta.servlet.http.Part;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Collection;
import java.util.Enumeration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * A servlet filter that passes a request on only if its check allows, and fails its reads and writes when that access ends.
 * Only this file, TomcatResponses and WebSocketGuard need the Servlet API.
 */
public final class GrantdFilter implements Filter {
  /** The name of the request attribute in which a servlet finds the CheckResponse. */
  public static final String DECISION_ATTRIBUTE = "grantd.decision";

  private static final System.Logger LOGGER = System.getLogger("grantd");

  private final Client client;
  private final Function<HttpServletRequest, CheckRequest> getCheck;

  /** getCheck returns the check of a request, or null if its user is not authenticated. */
  public GrantdFilter(Client client, Function<HttpServletRequest, CheckRequest> getCheck) {
    this.client = client;
    this.getCheck = getCheck;
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain) throws IOException, ServletException {
    filterRequest((HttpServletRequest) request, (HttpServletResponse) response, chain);
  }

  private void filterRequest(HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    CheckRequest check = getCheck.apply(request);
    if (check == null) {
      response.sendError(HttpServletResponse.SC_UNAUTHORIZED);
      return;
    }
    Session session;
    try {
      session = new Session(client, check);
    } catch (GrantdException exception) {
      response.sendError(getStatus(exception));
      return;
    }
    if (WebSocketGuard.isUnguardableHandshake(request)) {
      LOGGER.log(System.Logger.Level.ERROR, "grantd refuses a WebSocket, because the filter can close one at a revoke only in Tomcat. "
          + "Exclude the endpoint's path from the filter, and call requireAccess at the handshake and for each message.");
      response.sendError(HttpServletResponse.SC_NOT_IMPLEMENTED);
      return;
    }
    request.setAttribute(DECISION_ATTRIBUTE, session.firstDecision);
    try {
      GuardedResponse guardedResponse = new GuardedResponse(request, response, session);
      chain.doFilter(new GuardedRequest(request, guardedResponse, session), guardedResponse);
      if (!request.isAsyncStarted()) {
        // The container has yet to send the buffered response, and its end.
        session.requireAccess();
      }
    } catch (IOException | ServletException | RuntimeException exception) {
      // After an exception, the container closes the connection of a committed response without completing it.
      if (session.getRefusal() == null || response.isCommitted()) {
        throw exception;
      }
      response.reset();
      response.sendError(getStatus(session.getRefusal()));
      if (request.isAsyncStarted()) {
        // The container would do so if it got the exception.
        request.getAsyncContext().complete();
      }
    }
  }

  /** Returns the status for the failure of a check, and logs one that is not the user's fault. */
  private static int getStatus(GrantdException exception) {
    if (exception instanceof DeniedException || exception.getCode().equals("INVALID_ARGUMENT")) {
      return HttpServletResponse.SC_FORBIDDEN;
    }
    LOGGER.log(System.Logger.Level.WARNING, "grantd cannot decide: {0}", exception.getMessage());
    return HttpServletResponse.SC_SERVICE_UNAVAILABLE;
  }

  /** A request whose reads throw the refusal of a session once that has ended. They check after the data has arrived. */
  private static final class GuardedRequest extends HttpServletRequestWrapper {
    private final GuardedResponse response;
    private final Session session;
    private BufferedReader reader;

    GuardedRequest(HttpServletRequest request, GuardedResponse response, Session session) {
      super(request);
      this.response = response;
      this.session = session;
    }

    /** The container's own method would give the AsyncContext the request and the response without their guards. */
    @Override
    public AsyncContext startAsync() {
      return startAsync(this, response);
    }

    @Override
    public <T extends HttpUpgradeHandler> T upgrade(Class<T> handlerClass) throws IOException, ServletException {
      T handler = super.upgrade(handlerClass);
      WebSocketGuard.startGuard(handler, session);
      return handler;
    }

    @Override
    public Part getPart(String name) throws IOException, ServletException {
      return checkRead(super.getPart(name));
    }

    @Override
    public Collection<Part> getParts() throws IOException, ServletException {
      return checkRead(super.getParts());
    }

    @Override
    public String getParameter(String name) {
      return checkRead(super.getParameter(name));
    }

    @Override
    public String[] getParameterValues(String name) {
      return checkRead(super.getParameterValues(name));
    }

    @Override
    public Enumeration<String> getParameterNames() {
      return checkRead(super.getParameterNames());
    }

    @Override
    public Map<String, String[]> getParameterMap() {
      return checkRead(super.getParameterMap());
    }

    private <T> T checkRead(T result) {
      response.requireAccess();
      return result;
    }

    @Override
    public BufferedReader getReader() throws IOException {
      if (reader == null) {
        reader = new BufferedReader(new FilterReader(super.getReader()) {
          @Override
          public int read(char[] text, int offset, int length) throws IOException {
            return checkRead(super.read(text, offset, length));
          }
        });
      }
      return reader;
    }

    @Override
    public ServletInputStream getInputStream() throws IOException {
      ServletInputStream stream = super.getInputStream();
      return new ServletInputStream() {
        @Override
        public int read() throws IOException {
          return checkRead(stream.read());
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          return checkRead(stream.read(bytes, offset, length));
        }

        @Override
        public int available() throws IOException {
          return stream.available();
        }

        @Override
        public void close() throws IOException {
          stream.close();
        }

        @Override
        public boolean isFinished() {
          return stream.isFinished();
        }

        @Override
        public boolean isReady() {
          return stream.isReady();
        }

        @Override
        public void setReadListener(ReadListener listener) {
          stream.setReadListener(listener);
        }
      };
    }
  }

  /** A response whose writes throw the refusal of a session once that has ended. */
  private static final class GuardedResponse extends HttpServletResponseWrapper {
    /** A write can block without limit, so a large one is checked in parts. */
    private static final int MAX_CHUNK_LENGTH = 64 << 10;

    /** Writes a part of an array. */
    private interface ChunkWriter {
      void writeChunk(int offset, int length) throws IOException;
    }

    private final ServletRequest request;
    private final Session session;
    private final AtomicBoolean hasThrownRefusal = new AtomicBoolean();
    private volatile boolean isNonBlocking;

    GuardedResponse(ServletRequest request, HttpServletResponse response, Session session) {
      super(response);
      this.request = request;
      this.session = session;
    }

    /**
     * Throws the refusal once the access has ended. The exception of an asynchronous servlet reaches neither the filter nor the
     * container, and that servlet then completes its response. So this method first replaces or aborts such a response.
     */
    void requireAccess() {
      try {
        session.requireAccess();
      } catch (GrantdException refusal) {
        if (!hasThrownRefusal.getAndSet(true) && request.isAsyncStarted() && !replaceIfRefused()) {
          TomcatResponses.abortResponse(this, refusal);
        }
        throw refusal;
      }
    }

    /**
     * Replaces a response that has not been sent by the status of the refusal if the access has ended, and reports whether it did.
     * It does not throw, because a servlet that only sets headers expects no exception, and would not complete its response.
     */
    private boolean replaceIfRefused() {
      try {
        if (!isCommitted()) {
          session.requireAccess();
        }
        return false;
      } catch (GrantdException refusal) {
        reset();
        super.setStatus(GrantdFilter.getStatus(refusal));
        return true;
      }
    }

    private void writeChunks(int offset, int length, int maxChunkLength, ChunkWriter writer) throws IOException {
      for (int remaining = length; remaining > 0; remaining -= maxChunkLength) {
        requireAccess();
        writer.writeChunk(offset + length - remaining, Math.min(remaining, maxChunkLength));
      }
    }

    @Override
    public void flushBuffer() throws IOException {
      requireAccess();
      super.flushBuffer();
    }

    @Override
    public void setStatus(int status) {
      if (!replaceIfRefused()) {
        super.setStatus(status);
      }
    }

    @Override
    public void setHeader(String name, String value) {
      if (!replaceIfRefused()) {
        super.setHeader(name, value);
      }
    }

    @Override
    public void addHeader(String name, String value) {
      if (!replaceIfRefused()) {
        super.addHeader(name, value);
      }
    }

    @Override
    public void addCookie(Cookie cookie) {
      if (!replaceIfRefused()) {
        super.addCookie(cookie);
      }
    }

    @Override
    public void sendError(int status, String message) throws IOException {
      if (!replaceIfRefused()) {
        super.sendError(status, message);
      }
    }

    @Override
    public void sendRedirect(String location) throws IOException {
      requireAccess();
      super.sendRedirect(location);
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
      return new GuardedOutputStream(super.getOutputStream());
    }

    @Override
    public PrintWriter getWriter() throws IOException {
      PrintWriter writer = super.getWriter();
      return new PrintWriter(new GuardedWriter(writer)) {
        @Override
        public boolean checkError() {
          requireAccess();
          return writer.checkError();
        }
      };
    }

    /** The body of a GuardedResponse, as bytes. */
    private final class GuardedOutputStream extends ServletOutputStream {
      private final ServletOutputStream stream;

      GuardedOutputStream(ServletOutputStream stream) {
        this.stream = stream;
      }

      @Override
      public void write(int value) throws IOException {
        requireAccess();
        stream.write(value);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        // A stream with a WriteListener accepts only one write after each isReady.
        int maxChunkLength = isNonBlocking ? Integer.MAX_VALUE : MAX_CHUNK_LENGTH;
        writeChunks(offset, length, maxChunkLength, (start, count) -> stream.write(bytes, start, count));
      }

      /** The container's stream can use the response's encoding, whereas ServletOutputStream accepts only ISO 8859-1. */
      @Override
      public void print(String text) throws IOException {
        requireAccess();
        stream.print(text);
      }

      @Override
      public void flush() throws IOException {
        requireAccess();
        stream.flush();
      }

      @Override
      public void close() throws IOException {
        requireAccess();
        stream.close();
      }

      @Override
      public boolean isReady() {
        return stream.isReady();
      }

      @Override
      public void setWriteListener(WriteListener listener) {
        isNonBlocking = true;
        stream.setWriteListener(listener);
      }
    }

    /** The body of a GuardedResponse, as text. */
    private final class GuardedWriter extends Writer {
      private final Writer writer;

      GuardedWriter(Writer writer) {
        this.writer = writer;
      }

      @Override
      public void write(char[] text, int offset, int length) throws IOException {
        writeChunks(offset, length, MAX_CHUNK_LENGTH, (start, count) -> writer.write(text, start, count));
      }

      @Override
      public void flush() throws IOException {
        requireAccess();
        writer.flush();
      }

      @Override
      public void close() throws IOException {
        requireAccess();
        writer.close();
      }
    }
  }
}
