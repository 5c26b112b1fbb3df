package io.cutwatch.http.servlet;

import io.cutwatch.probe.Probe;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.Set;

/**
 * The stamp in a response's headers. Containers call a response committed well before its headers
 * leave, as after {@code sendError}, and the stamp must stay fresh until they do.
 */
final class StampHeader {
  /**
   * Tomcat's facade ignores headers from the moment that it calls the response committed. The
   * response behind it takes them until they leave.
   */
  private static final ClassValue<Optional<Field>> BEHIND_FACADE =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          if (!type.getName().equals("org.apache.catalina.connector.ResponseFacade")) {
            return Optional.empty();
          }
          try {
            Field response = type.getDeclaredField("response");
            response.setAccessible(true);
            return Optional.of(response);
          } catch (NoSuchFieldException e) {
            throw new IllegalStateException("cutwatch: this Tomcat is not supported", e);
          }
        }
      };

  /**
   * Jetty's responses for Servlet 5 ignore headers after {@code sendError} and in an include. Their
   * fields take them until they leave.
   */
  private static final Set<String> JETTY_RESPONSES =
      Set.of("org.eclipse.jetty.server.Response", "org.eclipse.jetty.ee9.nested.Response");

  private record JettyFields(Method get, Method put) {}

  private static final ClassValue<Optional<JettyFields>> JETTY_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<JettyFields> computeValue(Class<?> type) {
          if (!JETTY_RESPONSES.contains(type.getName())) {
            return Optional.empty();
          }
          try {
            Method get = type.getMethod("getHttpFields");
            return Optional.of(
                new JettyFields(
                    get, get.getReturnType().getMethod("put", String.class, String.class)));
          } catch (NoSuchMethodException e) {
            throw new IllegalStateException("cutwatch: this Jetty is not supported", e);
          }
        }
      };

  private final Probe probe;
  private final HttpServletResponse unwrapped;
  private volatile boolean errorWasSent;

  StampHeader(Probe probe, HttpServletResponse response) {
    this.probe = probe;
    // A wrapper may drop headers, as that of an include does.
    ServletResponse inner = response;
    while (inner instanceof ServletResponseWrapper wrapper) {
      inner = wrapper.getResponse();
    }
    this.unwrapped = (HttpServletResponse) inner;
  }

  /** Jetty calls the response committed from now on, though a write may yet send the headers. */
  void errorSent() {
    errorWasSent = true;
  }

  boolean wasErrorSent() {
    return errorWasSent;
  }

  /** For a call that may send the headers. It costs little once they have left. */
  void renewUnlessCommitted() {
    try {
      if (errorWasSent || !target().isCommitted()) {
        renew();
      }
    } catch (RuntimeException recycled) {
      // The container has taken the response back, and answers the application's call itself.
    }
  }

  /** For when the container takes over. */
  void renew() {
    Optional<JettyFields> jetty = JETTY_FIELDS.get(unwrapped.getClass());
    if (jetty.isEmpty()) {
      target().setHeader(Probe.STAMP_HEADER, probe.stampText());
      return;
    }
    try {
      Object fields = jetty.get().get().invoke(unwrapped);
      jetty.get().put().invoke(fields, Probe.STAMP_HEADER, probe.stampText());
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof UnsupportedOperationException) {
        return; // Jetty 12.0 makes the fields read-only once they have left.
      }
      throw new IllegalStateException("cutwatch: this Jetty is not supported", e);
    }
  }

  /** Not kept, because Tomcat gives the response behind a facade to a later request. */
  private HttpServletResponse target() {
    Optional<Field> field = BEHIND_FACADE.get(unwrapped.getClass());
    try {
      return field.isPresent() && field.get().get(unwrapped) instanceof HttpServletResponse behind
          ? behind
          : unwrapped;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
