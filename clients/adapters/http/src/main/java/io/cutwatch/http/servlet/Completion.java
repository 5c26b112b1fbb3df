package io.cutwatch.http.servlet;

import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/**
 * Renews the stamp when the application hands a response back to the container. A {@code complete}
 * takes effect only once the container's call into the application has returned, so the stamp is
 * renewed both times. Thread-safe.
 */
final class Completion implements AsyncListener {
  private enum State {
    SYNCHRONOUS,
    /** Any thread may be using the response, so no other may touch its headers. */
    ASYNCHRONOUS,
    /**
     * Completed, dispatched, timed out or failed: the headers leave when the container's call
     * returns.
     */
    ENDING,
    /** The container may be using the response for another request. */
    ENDED
  }

  private final StampHeader header;
  private State state = State.SYNCHRONOUS;

  Completion(StampHeader header) {
    this.header = header;
  }

  synchronized void wentAsynchronous() {
    state = header.wasErrorSent() ? State.ENDING : State.ASYNCHRONOUS;
  }

  /** Jetty sends an error when its call returns, even if the request is never completed. */
  synchronized void errorSent(int status) {
    if (status / 100 == 1) {
      return; // An interim response, such as early hints, ends nothing.
    }
    header.errorSent();
    if (state == State.ASYNCHRONOUS) {
      state = State.ENDING;
    }
  }

  synchronized void ending() {
    if (state != State.ENDED) {
      state = State.ENDING;
      header.renew();
    }
  }

  synchronized void returningToContainer() {
    if (state == State.SYNCHRONOUS || state == State.ENDING) {
      header.renew();
    }
  }

  /** Tomcat calls {@code onComplete} before it sends a response that is not yet committed. */
  synchronized void completionHeard() {
    header.renewUnlessCommitted();
  }

  synchronized void requestDestroyed() {
    if (state == State.ENDED) {
      completionHeard();
    } else {
      returningToContainer();
    }
  }

  /** Wraps a read or write listener, whose callbacks the container makes. */
  <T> T around(Class<T> type, T listener) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                return method.invoke(listener, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              } finally {
                if (method.getDeclaringClass() == type) {
                  returningToContainer();
                }
              }
            }));
  }

  @Override
  public void onTimeout(AsyncEvent event) {
    ending();
  }

  @Override
  public void onError(AsyncEvent event) {
    ending();
  }

  @Override
  public synchronized void onComplete(AsyncEvent event) {
    state = State.ENDED;
  }

  /** The dispatch that starts the next cycle has a completion of its own. */
  @Override
  public void onStartAsync(AsyncEvent event) {}
}
