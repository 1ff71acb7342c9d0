package grantd;

import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import java.io.IOException;
import java.lang.reflect.Field;

/** Aborts a committed response, for which the Servlet API has no method. It calls Tomcat by reflection, because that is no dependency. */
final class TomcatResponses {
  private static final String FACADE_CLASS_NAME = "org.apache.catalina.connector.ResponseFacade";
  private static final System.Logger LOGGER = System.getLogger("grantd");

  private TomcatResponses() {}

  /** As after a failed write, Tomcat sends no further byte, and calls onError. This does nothing in another container. */
  static void abortResponse(ServletResponse response, GrantdException refusal) {
    ServletResponse facade = response;
    while (facade instanceof ServletResponseWrapper wrapper) {
      facade = wrapper.getResponse();
    }
    if (!facade.getClass().getName().equals(FACADE_CLASS_NAME)) {
      return;
    }
    try {
      Field field = facade.getClass().getDeclaredField("response");
      field.setAccessible(true);
      Object coyoteResponse = field.getType().getMethod("getCoyoteResponse").invoke(field.get(facade));
      Class<?> codeType = Class.forName("org.apache.coyote.ActionCode", true, coyoteResponse.getClass().getClassLoader());
      coyoteResponse.getClass().getMethod("action", codeType, Object.class)
          .invoke(coyoteResponse, codeType.getField("CLOSE_NOW").get(null), new IOException(refusal));
    } catch (ReflectiveOperationException | RuntimeException exception) {
      LOGGER.log(System.Logger.Level.WARNING, "grantd cannot abort an asynchronous response", exception);
    }
  }
}
