package io.cutwatch.harness;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampBoard;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** Stands for a process on a host of its own, as far as an adapter can tell. */
public final class Boardless {
  private Boardless() {}

  /** The same probe, but it shares no board with any other. Null stays null. */
  public static @Nullable Probe of(@Nullable Probe probe) {
    if (probe == null) {
      return null;
    }
    return (Probe)
        Proxy.newProxyInstance(
            Probe.class.getClassLoader(),
            new Class<?>[] {Probe.class},
            (proxy, method, arguments) ->
                method.getName().equals("board")
                    ? StampBoard.NONE
                    : method.invoke(probe, arguments));
  }
}
