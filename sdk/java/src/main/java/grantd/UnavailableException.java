package grantd;

/** grantd cannot decide now. This is neither an allow nor a denial. */
public class UnavailableException extends GrantdException {
  UnavailableException(String code, String reason, String message, Throwable cause) {
    super(code, reason, message, cause);
  }
}
