package io.cutwatch.http.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.io.IOException;

/**
 * Tells a {@link Completion} of each {@code complete} and {@code dispatch}, and of each return from
 * a listener. It wraps the request and response that the container's own context gives out.
 */
record StampedAsyncContext(
    AsyncContext context, StampedRequest stampedRequest, StampedResponse stampedResponse)
    implements AsyncContext {
  private void ending() {
    stampedResponse.completion().ending();
  }

  @Override
  public void complete() {
    ending();
    context.complete();
  }

  @Override
  public void addListener(AsyncListener listener) {
    context.addListener(new Listener(listener, this));
  }

  @Override
  public void addListener(
      AsyncListener listener, ServletRequest request, ServletResponse response) {
    context.addListener(new Listener(listener, this), request, response);
  }

  @Override
  public ServletRequest getRequest() {
    return stampedRequest.stamped(context.getRequest());
  }

  @Override
  public ServletResponse getResponse() {
    return stampedResponse.stamped(context.getResponse());
  }

  @Override
  public boolean hasOriginalRequestAndResponse() {
    return context.hasOriginalRequestAndResponse();
  }

  @Override
  public void dispatch() {
    ending();
    context.dispatch();
  }

  @Override
  public void dispatch(String path) {
    ending();
    context.dispatch(path);
  }

  @Override
  public void dispatch(ServletContext servletContext, String path) {
    ending();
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

  private record Listener(AsyncListener application, StampedAsyncContext owner)
      implements AsyncListener {
    @Override
    public void onTimeout(AsyncEvent event) throws IOException {
      try {
        application.onTimeout(stamped(event));
      } finally {
        owner.ending();
      }
    }

    @Override
    public void onError(AsyncEvent event) throws IOException {
      try {
        application.onError(stamped(event));
      } finally {
        owner.ending();
      }
    }

    @Override
    public void onComplete(AsyncEvent event) throws IOException {
      try {
        application.onComplete(stamped(event));
      } finally {
        owner.stampedResponse.completion().completionHeard();
      }
    }

    @Override
    public void onStartAsync(AsyncEvent event) throws IOException {
      application.onStartAsync(stamped(event));
    }

    /** The container's event holds the container's own context. */
    private AsyncEvent stamped(AsyncEvent event) {
      ServletRequest request = event.getSuppliedRequest();
      ServletResponse response = event.getSuppliedResponse();
      return new AsyncEvent(
          owner.stampedRequest.stamped(event.getAsyncContext()),
          request == null ? null : owner.stampedRequest.stamped(request),
          response == null ? null : owner.stampedResponse.stamped(response),
          event.getThrowable());
    }
  }
}
