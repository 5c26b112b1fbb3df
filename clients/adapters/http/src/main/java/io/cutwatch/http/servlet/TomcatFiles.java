package io.cutwatch.http.servlet;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.Registration;
import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpServletRequest;
import java.io.File;
import java.util.Objects;
import java.util.Set;

/** Tomcat serves a large file by sendfile, which it does not compress, unless it is wrapped. */
final class TomcatFiles {
  private static final String HAS_SENDFILE = "org.apache.tomcat.sendfile.support";
  private static final String SERVLET = "org.apache.catalina.servlets.DefaultServlet";

  /** The default of that servlet's {@code sendfileSize}. */
  private static final long LARGE_BYTES = 48 << 10;

  private static final Set<String> FILTERS_WITH_NO_FLAGS =
      Set.of(StampFilter.class.getName(), "org.apache.tomcat.websocket.server.WsFilter");

  private TomcatFiles() {}

  /** Whether the request is for such a file, and none of the program's code can answer it. */
  static boolean areServedByTomcatAlone(HttpServletRequest request) {
    if (!Boolean.TRUE.equals(request.getAttribute(HAS_SENDFILE))
        || request.getDispatcherType() != DispatcherType.REQUEST
        || !request.getMethod().equals("GET")) {
      return false;
    }
    ServletContext context = request.getServletContext();
    String name = request.getHttpServletMapping().getServletName();
    Registration servlet = name == null ? null : context.getServletRegistration(name);
    return servlet != null
        && SERVLET.equals(servlet.getClassName())
        && context.getFilterRegistrations().values().stream()
            .allMatch(
                filter -> FILTERS_WITH_NO_FLAGS.contains(String.valueOf(filter.getClassName())))
        && isLarge(request, context);
  }

  private static boolean isLarge(HttpServletRequest request, ServletContext context) {
    String path = request.getServletPath() + Objects.requireNonNullElse(request.getPathInfo(), "");
    String file = path.startsWith("/") ? context.getRealPath(path) : null;
    return file != null && new File(file).length() > LARGE_BYTES;
  }
}
