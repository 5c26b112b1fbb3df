package io.cutwatch.node;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.function.Function;

/** Closes the parts of a node, the latest first, also when its start fails half way. */
public final class Resources implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Resources.class.getName());

  private final ArrayDeque<AutoCloseable> open = new ArrayDeque<>();

  /** Runs {@code build}, and closes what it has added if it throws. */
  public static <T> T build(Function<Resources, T> build) {
    var resources = new Resources();
    try {
      return build.apply(resources);
    } catch (RuntimeException | Error e) {
      resources.close();
      throw e;
    }
  }

  public synchronized <T extends AutoCloseable> T add(T part) {
    open.push(part);
    return part;
  }

  @Override
  public synchronized void close() {
    while (!open.isEmpty()) {
      try {
        open.pop().close();
      } catch (Exception e) {
        LOG.log(Level.WARNING, "A part of the node did not stop cleanly", e);
      }
    }
  }
}
