package io.cutwatch.http.servlet;

import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;

/** What the servlet API does not give of the response that Tomcat hands to an application. */
final class TomcatFacade {
  private static final ClassValue<Optional<TomcatFacade>> OF_TYPE =
      new ClassValue<>() {
        @Override
        protected Optional<TomcatFacade> computeValue(Class<?> type) {
          return type.getName().equals("org.apache.catalina.connector.ResponseFacade")
              ? Optional.of(reflect(() -> new TomcatFacade(type)))
              : Optional.empty();
        }
      };

  private interface Reflection<T> {
    T run() throws ReflectiveOperationException;
  }

  private final Field response;
  private final Method finish;
  private final Method getContentLength;

  private TomcatFacade(Class<?> type) throws ReflectiveOperationException {
    response = type.getDeclaredField("response");
    response.setAccessible(true);
    finish = type.getMethod("finish");
    getContentLength = response.getType().getMethod("getContentLength");
  }

  /** Empty for a wrapper, and in another container. */
  static Optional<TomcatFacade> of(ServletResponse response) {
    return OF_TYPE.get(response.getClass());
  }

  /**
   * The facade ignores headers from the moment that it calls the response committed. The result
   * takes them until they leave. It must not be kept, because Tomcat gives it to a later request.
   */
  HttpServletResponse behind(HttpServletResponse facade) {
    return reflect(() -> response.get(facade)) instanceof HttpServletResponse behind
        ? behind
        : facade;
  }

  String declaredLength(HttpServletResponse facade) {
    return reflect(() -> getContentLength.invoke(behind(facade))).toString();
  }

  /** Discards further output, and sends nothing. */
  void suspend(ServletResponse facade) {
    reflect(() -> finish.invoke(facade));
  }

  private static <T> T reflect(Reflection<T> reflection) {
    try {
      return reflection.run();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cutwatch: this Tomcat is not supported", e);
    }
  }
}
