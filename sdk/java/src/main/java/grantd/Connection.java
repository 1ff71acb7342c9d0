package grantd;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * One HTTP/1.1 connection. The JDK's HTTP clients cannot use a Unix socket, so this implements
 * the part of the protocol that an agent uses: every response has a Content-Length.
 */
final class Connection implements Closeable {
  private static final String LENGTH_HEADER = "Content-Length:";

  private final ByteBuffer input = ByteBuffer.allocate(16 << 10).flip();
  private SocketChannel channel;
  private Selector selector;
  /** A value of System.nanoTime. */
  private long deadline;
  private boolean isSuccess;
  private boolean isReusable;

  /** Sets the deadline of the next exchange, and connects to address unless the connection is open. */
  void prepareExchange(SocketAddress address, long newDeadline) throws IOException {
    deadline = newDeadline;
    if (channel != null) {
      return;
    }
    selector = Selector.open();
    channel = address instanceof InetSocketAddress
        ? SocketChannel.open().setOption(StandardSocketOptions.TCP_NODELAY, true)
        : SocketChannel.open(StandardProtocolFamily.UNIX);
    channel.configureBlocking(false);
    // A name is resolved for each connection, because its address can change.
    channel.connect(address instanceof InetSocketAddress host ? new InetSocketAddress(host.getHostString(), host.getPort()) : address);
    while (!channel.finishConnect()) {
      waitUntilReady(SelectionKey.OP_CONNECT);
    }
  }

  /** Sends request, and returns the body of the response. */
  byte[] exchangeMessages(ByteBuffer request) throws IOException {
    for (channel.write(request); request.hasRemaining(); channel.write(request)) {
      waitUntilReady(SelectionKey.OP_WRITE);
    }
    isSuccess = readLine().startsWith("HTTP/1.1 200 ");
    isReusable = true;
    int length = -1;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      isReusable &= !line.equalsIgnoreCase("Connection: close");
      if (line.regionMatches(true, 0, LENGTH_HEADER, 0, LENGTH_HEADER.length())) {
        length = Integer.parseInt(line.substring(LENGTH_HEADER.length()).strip());
      }
    }
    if (length < 0) {
      throw new ProtocolException("the response has no Content-Length");
    }
    byte[] body = new byte[length];
    for (int offset = 0, byteCount; offset < length; offset += byteCount) {
      byteCount = Math.min(fillInput().remaining(), length - offset);
      input.get(body, offset, byteCount);
    }
    return body;
  }

  /** Returns whether the last response had the status 200. */
  boolean isSuccess() {
    return isSuccess;
  }

  boolean isReusable() {
    return isReusable && !input.hasRemaining();
  }

  /** Returns false if the server has closed this open connection. */
  boolean isIdle() {
    try {
      return channel.read(ByteBuffer.allocate(1)) == 0;
    } catch (IOException exception) {
      return false;
    }
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (byte next = fillInput().get(); next != '\n'; next = fillInput().get()) {
      line.append((char) next);
    }
    return line.toString().stripTrailing();
  }

  /** Returns input with at least one byte. */
  private ByteBuffer fillInput() throws IOException {
    while (!input.hasRemaining()) {
      waitUntilReady(SelectionKey.OP_READ);
      if (channel.read(input.clear()) < 0) {
        throw new EOFException("the server has closed the connection");
      }
      input.flip();
    }
    return input;
  }

  private void waitUntilReady(int operation) throws IOException {
    long remainingNanos = deadline - System.nanoTime();
    if (remainingNanos <= 0) {
      throw new SocketTimeoutException("the call has timed out");
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("the thread is interrupted");
    }
    channel.register(selector, operation);
    selector.select(key -> {}, TimeUnit.NANOSECONDS.toMillis(remainingNanos) + 1);
  }

  @Override
  public void close() {
    for (Closeable resource : new Closeable[] {selector, channel}) {
      try {
        if (resource != null) {
          resource.close();
        }
      } catch (IOException ignored) {
        // The file descriptor is released in any case.
      }
    }
  }
}
