package io.cutwatch.http.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.io.IOException;

/** Tells a {@link Completion} of each {@code complete}, and of each return from a listener. */
record StampedAsyncContext(AsyncContext context, Completion completion) implements AsyncContext {
  @Override
  public void complete() {
    completion.ending();
    context.complete();
  }

  @Override
  public void addListener(AsyncListener listener) {
    context.addListener(new Listener(listener, completion));
  }

  @Override
  public void addListener(
      AsyncListener listener, ServletRequest request, ServletResponse response) {
    context.addListener(new Listener(listener, completion), request, response);
  }

  @Override
  public ServletRequest getRequest() {
    return context.getRequest();
  }

  @Override
  public ServletResponse getResponse() {
    return context.getResponse();
  }

  @Override
  public boolean hasOriginalRequestAndResponse() {
    return context.hasOriginalRequestAndResponse();
  }

  @Override
  public void dispatch() {
    context.dispatch();
  }

  @Override
  public void dispatch(String path) {
    context.dispatch(path);
  }

  @Override
  public void dispatch(ServletContext servletContext, String path) {
    context.dispatch(servletContext, path);
  }

  @Override
  public void start(Runnable task) {
    context.start(task);
  }

  @Override
  public <T extends AsyncListener> T createListener(Class<T> type) throws ServletException {
    return context.createListener(type);
  }

  @Override
  public void setTimeout(long millis) {
    context.setTimeout(millis);
  }

  @Override
  public long getTimeout() {
    return context.getTimeout();
  }

  private record Listener(AsyncListener application, Completion completion)
      implements AsyncListener {
    @Override
    public void onTimeout(AsyncEvent event) throws IOException {
      try {
        application.onTimeout(stamped(event));
      } finally {
        completion.ending();
      }
    }

    @Override
    public void onError(AsyncEvent event) throws IOException {
      try {
        application.onError(stamped(event));
      } finally {
        completion.ending();
      }
    }

    @Override
    public void onComplete(AsyncEvent event) throws IOException {
      application.onComplete(stamped(event));
    }

    @Override
    public void onStartAsync(AsyncEvent event) throws IOException {
      application.onStartAsync(stamped(event));
    }

    /** The container's event holds the container's own context. */
    private AsyncEvent stamped(AsyncEvent event) {
      return new AsyncEvent(
          new StampedAsyncContext(event.getAsyncContext(), completion),
          event.getSuppliedRequest(),
          event.getSuppliedResponse(),
          event.getThrowable());
    }
  }
}
