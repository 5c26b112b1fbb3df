package io.cutwatch.http.servlet;

import io.cutwatch.http.internal.Incoming;
import io.cutwatch.http.internal.Outgoing;
import io.cutwatch.probe.Probe;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.FilterConfig;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the stamp of each servlet request, and stamps its response. Register it first, with
 * support for asynchronous requests, and for every dispatcher type.
 */
public final class StampFilter implements Filter {
  private final Probe probe;
  private volatile @Nullable RequestEnd requestEnd;

  public StampFilter(Probe probe) {
    this.probe = probe;
  }

  @Override
  public void init(FilterConfig config) {
    if (probe.isEnabled()) {
      probe.board(); // Its file is made now, and not during a request.
      requestEnd = RequestEnd.listenIn(config.getServletContext());
    }
  }

  @Override
  public void destroy() {
    RequestEnd listening = requestEnd;
    if (listening != null) {
      listening.stop();
    }
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    if (!probe.isEnabled()
        || !(request instanceof HttpServletRequest httpRequest)
        || !(response instanceof HttpServletResponse httpResponse)) {
      chain.doFilter(request, response);
      return;
    }
    StampedResponse outer = StampedResponse.within(response);
    DispatcherType type = request.getDispatcherType();
    if (outer != null && (type == DispatcherType.FORWARD || type == DispatcherType.INCLUDE)) {
      chain.doFilter(request, response);
      if (type == DispatcherType.FORWARD) {
        outer.completion.returningToContainer();
      }
      return;
    }
    Completion earlier = RequestEnd.completionOf(request);
    Completion completion =
        earlier == null
            ? new Completion(
                Incoming.request(probe, httpRequest::getHeader), new Outgoing(probe), httpResponse)
            : new Completion(earlier.request, earlier.stamps, httpResponse);
    completion.header.renew(() -> false); // In case no later call can reach the headers.
    RequestEnd.tell(request, completion);
    StampedResponse stamped =
        new StampedResponse(httpResponse, completion, BodyEnd.ofAnswerTo(httpRequest));
    boolean threw = true;
    try {
      chain.doFilter(new StampedRequest(httpRequest, stamped), stamped);
      threw = false;
    } finally {
      completion.filterReturning(threw);
    }
  }
}
