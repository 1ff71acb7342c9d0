package grantd;

import grantd.messages.CheckRequest;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.function.Function;

/** A servlet filter that passes a request on only if its check allows, and fails its reads and writes when that access ends. */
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
    request.setAttribute(DECISION_ATTRIBUTE, session.firstDecision);
    try {
      GuardedResponse guardedResponse = new GuardedResponse(response, session);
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
}
