package io.cutwatch.http.servlet;

import io.cutwatch.http.internal.Outgoing;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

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
            Method put = get.getReturnType().getMethod("put", String.class, String.class);
            return Optional.of(new JettyFields(get, put));
          } catch (NoSuchMethodException e) {
            return Optional.empty();
          }
        }
      };

  private final Outgoing stamps;
  private final HttpServletResponse unwrapped;

  /** Jetty calls the response committed from then on, though a write may yet send the headers. */
  volatile boolean errorWasSent;

  StampHeader(Outgoing stamps, HttpServletResponse response) {
    this.stamps = stamps;
    // A wrapper may drop headers, as that of an include does.
    ServletResponse inner = response;
    while (inner instanceof ServletResponseWrapper wrapper) {
      inner = wrapper.getResponse();
    }
    this.unwrapped = (HttpServletResponse) inner;
  }

  /** For a call that may send the headers or a piece of the body. */
  void renew(BooleanSupplier isLast) {
    stamps.post();
    try {
      HttpServletResponse target = target();
      if (errorWasSent || !target.isCommitted()) {
        stamps.stampHeaders((name, value) -> set(target, name, value), isLast.getAsBoolean());
      }
    } catch (RuntimeException refused) {
      // The headers have left, or the container has taken the response back.
    }
  }

  private static void set(HttpServletResponse target, String name, String value) {
    JettyFields fields = JETTY_FIELDS.get(target.getClass()).orElse(null);
    try {
      if (fields == null) {
        target.setHeader(name, value);
      } else {
        fields.put().invoke(fields.get().invoke(target), name, value);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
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
