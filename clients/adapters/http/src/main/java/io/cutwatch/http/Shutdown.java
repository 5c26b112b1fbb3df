package io.cutwatch.http;

import java.lang.reflect.InvocationTargetException;
import java.net.http.HttpClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Calls the methods that {@link HttpClient} has only since JDK 21. */
record Shutdown(HttpClient client) {
  @Nullable Object run(String method) {
    return call(method, new Class<?>[0]);
  }

  boolean awaitTermination(Duration limit) throws InterruptedException {
    try {
      return Boolean.TRUE.equals(call("awaitTermination", new Class<?>[] {Duration.class}, limit));
    } catch (IllegalStateException e) {
      if (e.getCause() instanceof InterruptedException interrupted) {
        throw interrupted;
      }
      throw e;
    }
  }

  private @Nullable Object call(String method, Class<?>[] types, Object... arguments) {
    try {
      return HttpClient.class.getMethod(method, types).invoke(client, arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof RuntimeException unchecked) {
        throw unchecked;
      }
      throw new IllegalStateException(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException(method + " needs JDK 21", e);
    }
  }
}
