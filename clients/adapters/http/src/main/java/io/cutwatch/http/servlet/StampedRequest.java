package io.cutwatch.http.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Sees to it that a response which is finished asynchronously is stamped too. */
final class StampedRequest extends HttpServletRequestWrapper {
  private final StampedResponse response;
  private final Completion completion;

  StampedRequest(HttpServletRequest request, StampedResponse response, Completion completion) {
    super(request);
    this.response = response;
    this.completion = completion;
  }

  /** The container's own would give the servlet the unwrapped response. */
  @Override
  public AsyncContext startAsync() {
    return startAsync(this, response);
  }

  @Override
  public AsyncContext startAsync(ServletRequest asyncRequest, ServletResponse asyncResponse) {
    AsyncContext context = super.startAsync(asyncRequest, asyncResponse);
    completion.wentAsynchronous();
    context.addListener(completion);
    return new StampedAsyncContext(context, completion);
  }

  @Override
  public AsyncContext getAsyncContext() {
    return new StampedAsyncContext(super.getAsyncContext(), completion);
  }

  @Override
  public ServletInputStream getInputStream() throws IOException {
    return new Input(super.getInputStream(), completion);
  }

  private static final class Input extends ServletInputStream {
    private final ServletInputStream stream;
    private final Completion completion;

    Input(ServletInputStream stream, Completion completion) {
      this.stream = stream;
      this.completion = completion;
    }

    @Override
    public void setReadListener(ReadListener listener) {
      stream.setReadListener(completion.around(ReadListener.class, listener));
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
    public int read() throws IOException {
      return stream.read();
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return stream.read(bytes, offset, length);
    }

    @Override
    public int read(ByteBuffer buffer) throws IOException {
      return stream.read(buffer);
    }

    @Override
    public int readLine(byte[] bytes, int offset, int length) throws IOException {
      return stream.readLine(bytes, offset, length);
    }

    @Override
    public int available() throws IOException {
      return stream.available();
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }
  }
}
