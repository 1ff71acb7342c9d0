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

/** A servlet filter that passes a request on only if its check allows. */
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
    int status = authorizeRequest((HttpServletRequest) request);
    if (status == HttpServletResponse.SC_OK) {
      chain.doFilter(request, response);
    } else {
      ((HttpServletResponse) response).sendError(status);
    }
  }

  private int authorizeRequest(HttpServletRequest request) {
    CheckRequest check = getCheck.apply(request);
    if (check == null) {
      return HttpServletResponse.SC_UNAUTHORIZED;
    }
    try {
      request.setAttribute(DECISION_ATTRIBUTE, client.requireAccess(check));
      return HttpServletResponse.SC_OK;
    } catch (GrantdException exception) {
      if (exception instanceof DeniedException || exception.getCode().equals("INVALID_ARGUMENT")) {
        return HttpServletResponse.SC_FORBIDDEN;
      }
      LOGGER.log(System.Logger.Level.WARNING, "grantd cannot decide: {0}", exception.getMessage());
      return HttpServletResponse.SC_SERVICE_UNAVAILABLE;
    }
  }
}
