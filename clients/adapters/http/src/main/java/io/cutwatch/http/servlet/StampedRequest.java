package io.cutwatch.http.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestWrapper;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.Part;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Enumeration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sees to it that a response which is finished asynchronously is stamped too. */
final class StampedRequest extends HttpServletRequestWrapper {
  private final StampedResponse response;
  private final Completion completion;
  private @Nullable StampedAsyncContext asyncContext;
  private volatile @Nullable Input input;
  private volatile @Nullable AcceptingReader reader;

  StampedRequest(HttpServletRequest request, StampedResponse response) {
    super(request);
    this.response = response;
    this.completion = response.completion;
  }

  @Override
  public AsyncContext startAsync() {
    return started(super.startAsync());
  }

  /** The container gets what it would without the filter, since it tells wrappers apart. */
  @Override
  public AsyncContext startAsync(ServletRequest asyncRequest, ServletResponse asyncResponse) {
    return started(
        super.startAsync(
            equals(asyncRequest) ? getRequest() : asyncRequest,
            response.equals(asyncResponse) ? response.getResponse() : asyncResponse));
  }

  private AsyncContext started(AsyncContext context) {
    completion.wentAsynchronous(context);
    return stamped(context);
  }

  @Override
  public AsyncContext getAsyncContext() {
    return stamped(super.getAsyncContext());
  }

  /** Gives the same wrapper for the same context. */
  synchronized AsyncContext stamped(AsyncContext context) {
    StampedAsyncContext known = asyncContext;
    if (known == null || !known.context.equals(context)) {
      known = new StampedAsyncContext(context, this, response);
      asyncContext = known;
    }
    return known.wrapper;
  }

  /** What the application is to have in place of a request that the container gives it. */
  ServletRequest stamped(ServletRequest given) {
    if (!(given instanceof HttpServletRequest http)
        || given instanceof StampedRequest
        || (given instanceof ServletRequestWrapper wrapper
            && wrapper.isWrapperFor(StampedRequest.class))) {
      return given;
    }
    return given.equals(getRequest()) ? this : new StampedRequest(http, response);
  }

  /** For a result that the container has from the body, which its sender may have streamed. */
  private <T> T parsed(T result) {
    completion.request.pieceArrived();
    return result;
  }

  @Override
  public String getParameter(String name) {
    return parsed(super.getParameter(name));
  }

  @Override
  public String[] getParameterValues(String name) {
    return parsed(super.getParameterValues(name));
  }

  @Override
  public Map<String, String[]> getParameterMap() {
    return parsed(super.getParameterMap());
  }

  @Override
  public Enumeration<String> getParameterNames() {
    return parsed(super.getParameterNames());
  }

  @Override
  public Part getPart(String name) throws IOException, ServletException {
    return parsed(super.getPart(name));
  }

  @Override
  public Collection<Part> getParts() throws IOException, ServletException {
    return parsed(super.getParts());
  }

  @Override
  public boolean isTrailerFieldsReady() {
    return parsed(super.isTrailerFieldsReady());
  }

  @Override
  public BufferedReader getReader() throws IOException {
    BufferedReader given = super.getReader();
    AcceptingReader known = reader;
    if (known == null || !known.reader.equals(given)) {
      known = new AcceptingReader(given, completion.request);
      reader = known;
    }
    return known;
  }

  @Override
  public ServletInputStream getInputStream() throws IOException {
    ServletInputStream stream = super.getInputStream();
    Input known = input;
    if (known == null || !known.stream.equals(stream)) {
      known = new Input(stream);
      input = known;
    }
    return known;
  }

  private final class Input extends ServletInputStream {
    private final ServletInputStream stream;

    Input(ServletInputStream stream) {
      this.stream = stream;
    }

    @Override
    public void setReadListener(ReadListener listener) {
      stream.setReadListener(completion.around(ReadListener.class, listener, event -> event));
    }

    @Override
    public boolean isFinished() {
      return parsed(stream.isFinished());
    }

    @Override
    public boolean isReady() {
      return parsed(stream.isReady());
    }

    @Override
    public int read() throws IOException {
      return completion.request.read(stream::read);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return completion.request.read(() -> stream.read(bytes, offset, length));
    }

    @Override
    public int read(ByteBuffer buffer) throws IOException {
      return completion.request.read(() -> stream.read(buffer));
    }

    @Override
    public int readLine(byte[] bytes, int offset, int length) throws IOException {
      return completion.request.read(() -> stream.readLine(bytes, offset, length));
    }

    @Override
    public int available() throws IOException {
      return completion.request.read(stream::available);
    }

    @Override
    public void close() throws IOException {
      completion.request.drain(stream::close);
    }
  }
}
