package grantd;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonParseException;
import grantd.messages.ErrorDetail;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;

/** Sends single attempts over a pool of HTTP connections. */
final class Transport {
  private static final int MAX_IDLE_CONNECTION_COUNT = 64;

  private final Deque<Connection> pool = new LinkedBlockingDeque<>(MAX_IDLE_CONNECTION_COUNT);
  private final String address;
  private final SocketAddress socketAddress;
  private final String headers;

  Transport(String address, String token) {
    if (token != null && !token.matches("\\p{Print}+")) {
      throw new IllegalArgumentException("token must consist of printable ASCII characters");
    }
    this.address = address;
    socketAddress = parseAddress(address);
    headers = "Host: localhost\r\nContent-Type: application/json\r\n" + (token == null ? "" : "Authorization: Bearer " + token + "\r\n");
  }

  private static SocketAddress parseAddress(String address) {
    if (address.matches("http://[^/]+/?")) {
      URI url = URI.create(address);
      return InetSocketAddress.createUnresolved(url.getHost(), url.getPort() < 0 ? 80 : url.getPort());
    }
    if (address.isEmpty() || address.contains("://") || address.contains(":") && !address.contains("/")) {
      throw new IllegalArgumentException("address is \"" + address + "\", expected the path of a Unix socket or http://HOST:PORT");
    }
    return UnixDomainSocketAddress.of(address);
  }

  /** Returns the body of a successful response. deadline is a value of System.nanoTime. */
  <T> T postJson(String path, Object request, Class<T> responseType, long deadline) {
    ByteBuffer encoded = encodeRequest(path, request);
    Connection connection = takeConnection();
    boolean isSent = false;
    boolean isReusable = false;
    try {
      connection.prepareExchange(socketAddress, deadline);
      isSent = true;
      String content = new String(connection.exchangeMessages(encoded), UTF_8);
      isReusable = connection.isReusable();
      if (connection.isSuccess()) {
        return Message.GSON.getAdapter(responseType).fromJson(content);
      }
      ErrorDetail detail = Message.GSON.fromJson(content, ErrorDetail.class);
      if (detail == null || detail.getReason().isEmpty()) {
        throw new ProtocolException("the response is not an error of the API");
      }
      throw GrantdException.convertError(detail);
    } catch (IOException | JsonParseException | IllegalArgumentException exception) {
      // After a restart of the agent, the idle connections are broken too.
      closeConnections();
      throw new TransportException(address, isSent, exception);
    } finally {
      if (!isReusable || !pool.offerFirst(connection)) {
        connection.close();
      }
    }
  }

  /** Skips the connections that the server has closed. A write that was sent on one would have an unknown outcome. */
  private Connection takeConnection() {
    for (Connection pooled = pool.pollFirst(); pooled != null; pooled = pool.pollFirst()) {
      if (pooled.isIdle()) {
        return pooled;
      }
      pooled.close();
    }
    return new Connection();
  }

  private ByteBuffer encodeRequest(String path, Object request) {
    try {
      // String.getBytes would turn an unpaired surrogate into "?", and so check another name.
      ByteBuffer body = UTF_8.newEncoder().encode(CharBuffer.wrap(Message.convertRequest(request).toString().toCharArray()));
      byte[] head = ("POST " + path + " HTTP/1.1\r\n" + headers + "Content-Length: " + body.remaining() + "\r\n\r\n").getBytes(UTF_8);
      return ByteBuffer.allocate(head.length + body.remaining()).put(head).put(body).flip();
    } catch (CharacterCodingException exception) {
      throw new RefusedException("INVALID_ARGUMENT", "INVALID_ARGUMENT", "a string of the request has an unpaired surrogate");
    }
  }

  void closeConnections() {
    for (Connection connection = pool.pollFirst(); connection != null; connection = pool.pollFirst()) {
      connection.close();
    }
  }
}
