package grantd;

/** No response has arrived. If isSent is false, the server has not received the request. */
final class TransportException extends UnavailableException {
  final boolean isSent;

  TransportException(String address, boolean isSent, Exception cause) {
    super("UNAVAILABLE", "UNREACHABLE", "no valid response from " + address + ": " + cause, cause);
    this.isSent = isSent;
  }
}
