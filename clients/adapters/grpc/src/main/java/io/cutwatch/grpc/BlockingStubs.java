package io.cutwatch.grpc;

import io.grpc.ClientCall;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a blocking stub a {@link ResponseQueue}. This takes reflection, because a stub's iterator
 * calls nothing but its private queue when the application asks for more. The tests check the
 * private names against the oldest and the newest gRPC.
 */
final class BlockingStubs {
  private static final String API_PACKAGE = ClientCall.class.getPackageName();
  private static final String STUB_PACKAGE = API_PACKAGE + ".stub";

  /** The fields in which an interceptor's listener may keep the listener that it wraps. */
  private static final ClassValue<List<Field>> WRAPPED =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> listener) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> type = listener; type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
              if (ClientCall.Listener.class.isAssignableFrom(field.getType())
                  && !Modifier.isStatic(field.getModifiers())
                  && field.trySetAccessible()) {
                fields.add(field);
              }
            }
          }
          return fields;
        }
      };

  /** The callbacks that a listener's class handles itself, where gRPC's own only forward. */
  private static final ClassValue<Set<ListenerMethod>> OVERRIDDEN =
      new ClassValue<>() {
        @Override
        protected Set<ListenerMethod> computeValue(Class<?> listener) {
          Set<ListenerMethod> callbacks = EnumSet.noneOf(ListenerMethod.class);
          for (Method method : listener.getMethods()) {
            for (ListenerMethod callback : ListenerMethod.values()) {
              if (method.getName().equals(callback.method)
                  && !method.getDeclaringClass().getPackageName().equals(API_PACKAGE)) {
                callbacks.add(callback);
              }
            }
          }
          return callbacks;
        }
      };

  /** The callbacks of a listener that come with a stamp. */
  enum ListenerMethod {
    HEADERS("onHeaders"),
    MESSAGE("onMessage"),
    CLOSE("onClose");

    private final String method;

    ListenerMethod(String method) {
      this.method = method;
    }
  }

  /**
   * @param intercepted the callbacks that run an interceptor's code on their way to the queue
   */
  record Stub(ResponseQueue queue, Set<ListenerMethod> intercepted) {}

  private BlockingStubs() {}

  /** Call this as the call starts. Returns null if the listener leads to no blocking stub. */
  static @Nullable Stub replaceQueue(ClientCall.Listener<?> listener) {
    try {
      Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
      Object queuing = findQueuing(listener, visited);
      if (queuing == null) {
        return null;
      }
      visited.remove(queuing);
      Set<ListenerMethod> intercepted = EnumSet.noneOf(ListenerMethod.class);
      visited.forEach(wrapper -> intercepted.addAll(OVERRIDDEN.get(wrapper.getClass())));
      Object stub = accessible(queuing, "this$0").get(queuing);
      Field buffer = accessible(stub, "buffer");
      // An interceptor that retries starts a second call for a stub that is already being read.
      if (buffer.get(stub) instanceof ResponseQueue installed) {
        return new Stub(installed, intercepted);
      }
      if (!isInsideStub()) {
        return null;
      }
      ResponseQueue queue = new ResponseQueue();
      buffer.set(stub, queue);
      return new Stub(queue, intercepted);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "cutwatch: the blocking stubs of this version of gRPC are not supported", e);
    }
  }

  /**
   * An interceptor may start the call later, from another thread. By then the application may be
   * waiting on the stub's own queue, which must then stay.
   */
  private static boolean isInsideStub() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame ->
                        frame.getMethodName().startsWith("blocking")
                            && frame.getClassName().startsWith(STUB_PACKAGE)));
  }

  private static @Nullable Object findQueuing(@Nullable Object listener, Set<Object> visited)
      throws IllegalAccessException {
    if (listener == null || !visited.add(listener)) {
      return null;
    }
    Class<?> type = listener.getClass();
    if (type.getPackageName().equals(STUB_PACKAGE) && type.getName().endsWith("$QueuingListener")) {
      return listener;
    }
    for (Field field : WRAPPED.get(type)) {
      Object found = findQueuing(field.get(listener), visited);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private static Field accessible(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
