package io.cutwatch.http.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Sees to it that a response which is finished asynchronously is stamped too. */
final class StampedRequest extends HttpServletRequestWrapper {
  private final StampedResponse response;
  private boolean wentAsynchronous;

  StampedRequest(HttpServletRequest request, StampedResponse response) {
    super(request);
    this.response = response;
  }

  boolean wentAsynchronous() {
    return wentAsynchronous;
  }

  /** The container's own would give the servlet the unwrapped response. */
  @Override
  public AsyncContext startAsync() {
    return startAsync(this, response);
  }

  @Override
  public AsyncContext startAsync(ServletRequest asyncRequest, ServletResponse asyncResponse) {
    AsyncContext context = super.startAsync(asyncRequest, asyncResponse);
    wentAsynchronous = true;
    return restampingOnComplete(context);
  }

  @Override
  public AsyncContext getAsyncContext() {
    return restampingOnComplete(super.getAsyncContext());
  }

  private AsyncContext restampingOnComplete(AsyncContext context) {
    return (AsyncContext)
        Proxy.newProxyInstance(
            AsyncContext.class.getClassLoader(),
            new Class<?>[] {AsyncContext.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("complete")) {
                response.restamp();
              }
              try {
                return method.invoke(context, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
