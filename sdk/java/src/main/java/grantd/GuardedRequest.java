package grantd;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;

/** A request whose reads throw the refusal of a session once that has ended. They check after the data has arrived. */
final class GuardedRequest extends HttpServletRequestWrapper {
  private final ServletResponse response;
  private final Session session;
  private BufferedReader reader;

  GuardedRequest(HttpServletRequest request, ServletResponse response, Session session) {
    super(request);
    this.response = response;
    this.session = session;
  }

  /** The container's own method would give the AsyncContext the request and the response without their guards. */
  @Override
  public AsyncContext startAsync() {
    return startAsync(this, response);
  }

  private int checkRead(int result) {
    session.requireAccess();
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
