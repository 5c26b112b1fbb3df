package io.cutwatch.store;

/** Hears which confirmed bytes a store can serve. */
@FunctionalInterface
public interface GrowthListener {
  /**
   * The first {@code length} bytes of a history are confirmed and can be read here. Called on the
   * store's thread, so it must not block.
   *
   * @param aliveMicros a wall time at which the process was alive with a history no longer than
   *     this, or 0 if none is known
   */
  void historyGrew(String run, long history, long length, long aliveMicros);
}
