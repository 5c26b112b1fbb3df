package io.cutwatch.http.servlet;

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
 *
 * <p>The stamp covers what the servlet did until its response's headers left.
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
    if (request.getDispatcherType() == DispatcherType.REQUEST) {
      probe.acceptText(httpRequest.getHeader(Probe.STAMP_HEADER));
    }
    StampedResponse outer = StampedResponse.within(response);
    if (outer != null && isNested(request.getDispatcherType())) {
      try {
        chain.doFilter(request, response);
      } finally {
        outer.completion().returningToContainer();
      }
      return;
    }
    StampHeader header = new StampHeader(probe, httpResponse);
    Completion completion = new Completion(header);
    RequestEnd.tell(request, completion);
    StampedResponse stamped = new StampedResponse(httpResponse, header, completion);
    try {
      chain.doFilter(new StampedRequest(httpRequest, stamped), stamped);
    } finally {
      completion.returningToContainer();
    }
  }

  private static boolean isNested(DispatcherType type) {
    return type == DispatcherType.FORWARD || type == DispatcherType.INCLUDE;
  }
}
