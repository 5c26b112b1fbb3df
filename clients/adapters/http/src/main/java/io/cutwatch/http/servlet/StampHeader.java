package io.cutwatch.http.servlet;

import io.cutwatch.http.internal.Outgoing;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.Method;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The stamp in a response's headers. Containers call a response committed well before its headers
 * leave, as after {@code sendError}, and the stamp must stay fresh until they do.
 */
final class StampHeader {
  static final String LENGTH = "Content-Length";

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
    renew(isLast, headers -> stamps.stampHeaders(headers, true));
  }

  private void renew(BooleanSupplier isLast, Consumer<BiConsumer<String, String>> stampAsLast) {
    stamps.post();
    try {
      HttpServletResponse target =
          TomcatFacade.of(unwrapped).map(tomcat -> tomcat.behind(unwrapped)).orElse(unwrapped);
      if (errorWasSent || !target.isCommitted()) {
        BiConsumer<String, String> headers = (name, value) -> set(target, name, value);
        if (isLast.getAsBoolean() && target.getTrailerFields() == null) {
          stampAsLast.accept(headers);
        } else {
          stamps.stampHeaders(headers, false);
        }
      }
    } catch (RuntimeException refused) {
      // The headers have left, or the container has taken the response back.
    }
  }

  /** For a call that sends a body that the container may compress. */
  void renewForCompressible(BooleanSupplier sendsWholeBody, int length) {
    renew(sendsWholeBody, headers -> stamps.stampHeadersAsLastIfLengthStays(headers, length));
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

  boolean closesConnection() {
    try {
      return unwrapped.getHeaders("Connection").stream()
          .anyMatch(value -> value.toLowerCase(Locale.ROOT).contains("close"));
    } catch (RuntimeException takenBack) {
      return false; // No headers can be set then either.
    }
  }

  boolean isTomcats() {
    return TomcatFacade.of(unwrapped).isPresent();
  }

  /** Only the container knows, since it ignores some lengths, such as that of an included file. */
  boolean declaresLength(int length) {
    String declared =
        TomcatFacade.of(unwrapped)
            .map(tomcat -> tomcat.declaredLength(unwrapped))
            .orElseGet(() -> unwrapped.getHeader(LENGTH));
    return Integer.toString(length).equals(declared);
  }
}
