package io.cutwatch.http.servlet;

import io.cutwatch.http.internal.Proxies;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;

/**
 * Tells a {@link Completion} of each {@code complete} and {@code dispatch}, and of each return from
 * a listener. It wraps the request and response that the container's own context gives out.
 */
final class StampedAsyncContext implements InvocationHandler {
  final AsyncContext context;
  final AsyncContext wrapper = Proxies.of(AsyncContext.class, this);
  private final StampedRequest stampedRequest;
  private final StampedResponse stampedResponse;

  StampedAsyncContext(AsyncContext context, StampedRequest request, StampedResponse response) {
    this.context = context;
    this.stampedRequest = request;
    this.stampedResponse = response;
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    Completion completion = stampedResponse.completion;
    switch (method.getName()) {
      case "complete", "dispatch" -> completion.ending();
      case "addListener" ->
          arguments[0] =
              completion.around(AsyncListener.class, (AsyncListener) arguments[0], this::stamped);
      case "getRequest" -> {
        return stampedRequest.stamped(context.getRequest());
      }
      case "getResponse" -> {
        return stampedResponse.stamped(context.getResponse());
      }
      default -> {}
    }
    return Proxies.forward(proxy, method, context, arguments);
  }

  /** The container's event holds the container's own context. */
  private AsyncEvent stamped(AsyncEvent event) {
    ServletRequest request = event.getSuppliedRequest();
    ServletResponse response = event.getSuppliedResponse();
    return new AsyncEvent(
        stampedRequest.stamped(event.getAsyncContext()),
        request == null ? null : stampedRequest.stamped(request),
        response == null ? null : stampedResponse.stamped(response),
        event.getThrowable());
  }
}
