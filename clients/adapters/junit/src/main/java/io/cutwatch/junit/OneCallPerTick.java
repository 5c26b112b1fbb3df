package io.cutwatch.junit;

import io.cutwatch.probe.Probe;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/**
 * Has each call of a probe, or of its flags, holds and gauges, outlast the microsecond that it
 * recorded. One thread of a test can act for two processes within one, and equal times overlap.
 */
record OneCallPerTick(Object target) implements InvocationHandler {
  private static final long TICK_NANOS = 1_000;

  static Probe around(Probe probe) {
    return (Probe) around(Probe.class, probe);
  }

  private static Object around(Class<?> type, Object target) {
    return Proxy.newProxyInstance(
        type.getClassLoader(), new Class<?>[] {type}, new OneCallPerTick(target));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("equals")) {
      Object other = arguments[0];
      return other instanceof Proxy && equals(Proxy.getInvocationHandler(other));
    }
    Object result;
    try {
      result = method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
    long endNs = System.nanoTime();
    while (System.nanoTime() - endNs <= TICK_NANOS) {
      Thread.onSpinWait();
    }
    Class<?> type = method.getReturnType();
    boolean isPartOfProbe =
        type.isInterface() && type.getPackageName().equals(Probe.class.getPackageName());
    return isPartOfProbe ? around(type, result) : result;
  }
}
