package io.cutwatch.node.histories;

import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.bytes.GrowthListener;
import java.util.ArrayList;
import java.util.List;

/** The confirmed history that this node can read. Thread-safe. */
public interface Histories extends AutoCloseable {
  /** Whether this node reads a run as it comes, and so must hear of all its histories. */
  void mirror(String run, boolean wanted);

  /** Tells the listener, on this thread, how much of each history of the run can be read. */
  void list(String run, GrowthListener into);

  /** As {@link #list}, but without the bytes that would be fetched from other nodes. */
  default void listKept(String run, GrowthListener into) {
    list(run, into);
  }

  /** As {@link #confirmedCopies}, with what may have been confirmed before the node's start. */
  default List<Copy> copies(String run) {
    return confirmedCopies(run);
  }

  /** What this node keeps of the run's histories, the bytes behind a hole included. */
  default List<Copy> confirmedCopies(String run) {
    List<Copy> copies = new ArrayList<>();
    listKept(
        run, (same, history, length, alive) -> copies.add(new Copy(history, length, List.of())));
    return copies;
  }

  /** Throws an {@link java.io.UncheckedIOException} if the bytes are not here just now. */
  void read(String run, long history, long offset, byte[] into, int length);

  /** Says that this read is coming. Does not block. */
  default void prefetch(String run, long history, long offset, int length) {}

  StoreStatus status();

  @Override
  void close();
}
