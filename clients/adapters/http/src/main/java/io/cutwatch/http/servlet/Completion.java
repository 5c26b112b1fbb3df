package io.cutwatch.http.servlet;

import io.cutwatch.http.internal.Incoming;
import io.cutwatch.http.internal.Outgoing;
import io.cutwatch.http.internal.Proxies;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ReadListener;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.InvocationHandler;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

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
    ENDED,
    /** It threw while asynchronous, and nothing will tell when the container takes it back. */
    UNWATCHED
  }

  final Incoming request;
  final Outgoing stamps;
  final StampHeader header;
  private State state = State.SYNCHRONOUS;
  private @Nullable AsyncContext context;

  Completion(Incoming request, Outgoing stamps, HttpServletResponse response) {
    this.request = request;
    this.stamps = stamps;
    this.header = new StampHeader(stamps, response);
  }

  synchronized void wentAsynchronous(AsyncContext started) {
    header.renew(() -> false);
    context = started;
    state = header.errorWasSent ? State.ENDING : State.ASYNCHRONOUS;
  }

  /** Only now is a listener added, since with one Jetty would end a request that throws. */
  synchronized void filterReturning(boolean threw) {
    returningToContainer();
    if (context != null && threw) {
      state = State.UNWATCHED;
    } else if (context != null) {
      context.addListener(this);
    }
  }

  /** Jetty sends an error when its call returns, even if the request is never completed. */
  synchronized void errorSent(int status) {
    if (status / 100 == 1) {
      return; // An interim response, such as early hints, ends nothing.
    }
    header.errorWasSent = true;
    if (state == State.ASYNCHRONOUS) {
      state = State.ENDING;
    }
  }

  synchronized void ending() {
    state = state == State.ENDED || state == State.UNWATCHED ? state : State.ENDING;
    returningToContainer();
  }

  synchronized void returningToContainer() {
    if (state == State.SYNCHRONOUS || state == State.ENDING) {
      header.renew(() -> true);
    } else {
      stamps.post();
    }
  }

  /** Tomcat calls {@code onComplete} before it sends a response that is not yet committed. */
  synchronized void completionHeard() {
    header.renew(() -> true);
  }

  synchronized void requestDestroyed() {
    if (state == State.ENDED) {
      completionHeard();
    } else {
      returningToContainer();
    }
  }

  /** Wraps an application's listener, whose callbacks the container makes. */
  <T> T around(Class<T> type, T listener, UnaryOperator<AsyncEvent> events) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          String callback = method.getName();
          if (arguments != null && arguments[0] instanceof AsyncEvent event) {
            arguments[0] = events.apply(event);
          }
          if (callback.equals("onError")) {
            request.brokeOff();
          } else if (type == ReadListener.class) {
            request.pieceArrived();
          }
          try {
            return Proxies.forward(proxy, method, listener, arguments);
          } finally {
            switch (callback) {
              case "onTimeout", "onError" -> ending();
              case "onComplete" -> completionHeard();
              case "onDataAvailable", "onAllDataRead", "onWritePossible" -> returningToContainer();
              default -> {}
            }
          }
        };
    return Proxies.of(type, handler);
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
