package grantd;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;

/** A response whose writes throw the refusal of a session once that has ended. */
final class GuardedResponse extends HttpServletResponseWrapper {
  /** A write can block without limit, so a large one is checked in parts. */
  private static final int MAX_CHUNK_LENGTH = 64 << 10;

  /** Writes a part of an array. */
  private interface ChunkWriter {
    void writeChunk(int offset, int length) throws IOException;
  }

  private final Session session;
  private volatile boolean isNonBlocking;

  GuardedResponse(HttpServletResponse response, Session session) {
    super(response);
    this.session = session;
  }

  private void writeChunks(int offset, int length, int maxChunkLength, ChunkWriter writer) throws IOException {
    for (int remaining = length; remaining > 0; remaining -= maxChunkLength) {
      session.requireAccess();
      writer.writeChunk(offset + length - remaining, Math.min(remaining, maxChunkLength));
    }
  }

  @Override
  public void flushBuffer() throws IOException {
    session.requireAccess();
    super.flushBuffer();
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    session.requireAccess();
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
        session.requireAccess();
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
      session.requireAccess();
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
      session.requireAccess();
      stream.print(text);
    }

    @Override
    public void flush() throws IOException {
      session.requireAccess();
      stream.flush();
    }

    @Override
    public void close() throws IOException {
      session.requireAccess();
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
      session.requireAccess();
      writer.flush();
    }

    @Override
    public void close() throws IOException {
      session.requireAccess();
      writer.close();
    }
  }
}
