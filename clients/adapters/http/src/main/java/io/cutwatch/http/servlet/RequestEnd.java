package io.cutwatch.http.servlet;

import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestEvent;
import jakarta.servlet.ServletRequestListener;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Renews the stamp after the application's own request listeners, which run between the filters and
 * the sending of a buffered response. Only the first listener hears of the end after them all, and
 * the servlet API lets a filter add none. So this takes reflection.
 */
final class RequestEnd implements ServletRequestListener {
  private static final String ATTRIBUTE = RequestEnd.class.getName();

  /** The fields that lead from Tomcat's context, and from Jetty's, to the list. */
  private static final Set<String> OWNERS = Set.of("context", "this$0");

  private static final Set<String> LISTS =
      Set.of("applicationEventListenersList", "_servletRequestListeners");
  private static final int MOST_OWNERS = 3;

  private final List<Object> listeners;

  private RequestEnd(List<Object> listeners) {
    this.listeners = listeners;
  }

  /** In a container that is not known, the result hears nothing. */
  @SuppressWarnings("unchecked")
  static RequestEnd listenIn(ServletContext context) {
    Object owner = context;
    for (int step = 0; owner != null && step < MOST_OWNERS; step++) {
      if (fieldOf(owner, LISTS) instanceof List<?> list) {
        RequestEnd end = new RequestEnd((List<Object>) list);
        end.listeners.add(0, end);
        return end;
      }
      owner = fieldOf(owner, OWNERS);
    }
    return new RequestEnd(new ArrayList<>());
  }

  private static @Nullable Object fieldOf(Object owner, Set<String> names) {
    for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (names.contains(field.getName()) && field.trySetAccessible()) {
          try {
            return field.get(owner);
          } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
          }
        }
      }
    }
    return null;
  }

  void stop() {
    listeners.remove(this);
  }

  static void tell(ServletRequest request, Completion completion) {
    request.setAttribute(ATTRIBUTE, completion);
  }

  /** That of the request's latest dispatch. */
  static @Nullable Completion completionOf(ServletRequest request) {
    return request.getAttribute(ATTRIBUTE) instanceof Completion completion ? completion : null;
  }

  @Override
  public void requestDestroyed(ServletRequestEvent event) {
    Completion completion = completionOf(event.getServletRequest());
    if (completion != null) {
      completion.requestDestroyed();
    }
  }
}
