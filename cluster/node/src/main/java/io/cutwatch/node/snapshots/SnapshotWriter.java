package io.cutwatch.node.snapshots;

import io.cutwatch.checker.PageFile;
import io.cutwatch.checker.scratch.Snapshot;
import io.cutwatch.node.waiting.Threads;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores snapshots without holding up the checker. Its thread writes a few pages between steps, and
 * another waits for the disk. For the checker's thread alone.
 */
public final class SnapshotWriter implements AutoCloseable {
  /** One sync of everything would hold up the store's syncs, on the same disk. */
  private static final int WRITES_PER_SYNC = 8;

  /**
   * A snapshot that has been begun.
   *
   * @param ledger asked once {@code mayStore} is true
   * @param mayStore whether all that was found before the snapshot has been committed
   * @param stored called on the checker's thread
   */
  public record Order(
      Supplier<LedgerMark> ledger,
      long pages,
      long generation,
      Map<String, Long> watchIds,
      Snapshot snapshot,
      BooleanSupplier mayStore,
      Runnable stored) {}

  private final Consumer<Manifest> store;
  private final PageFile pages;
  private final Executor background;
  private final Runnable wake;
  private @Nullable Order order;
  private int writes;
  private boolean storing;
  private CompletableFuture<Void> disk = CompletableFuture.completedFuture(null);

  /** {@code wake} is called, on any thread, when {@link #step} has something to do again. */
  public SnapshotWriter(
      Consumer<Manifest> store, PageFile pages, Executor background, Runnable wake) {
    this.store = store;
    this.background = background;
    this.pages = pages;
    this.wake = wake;
  }

  /** Take no snapshot unless this is true. */
  public boolean isIdle() {
    return order == null;
  }

  public void begin(Order begun) {
    order = begun;
    storing = false;
  }

  /** Returns whether there is more to do at once. Throws if the disk has failed. */
  public boolean step() {
    Order current = order;
    if (current == null || !disk.isDone()) {
      return false;
    }
    Threads.join(disk);
    if (storing) {
      current.stored().run();
      order = null;
    } else if (current.snapshot().writeSome()) {
      if (++writes % WRITES_PER_SYNC == 0) {
        inBackground(pages::sync);
      }
      return true;
    } else if (current.mayStore().getAsBoolean()) {
      storing = true;
      byte[] state = current.snapshot().finish();
      inBackground(
          () ->
              store(
                  new Manifest(
                      current.ledger().get(),
                      current.watchIds(),
                      state,
                      current.pages(),
                      current.generation())));
    }
    return false;
  }

  private void store(Manifest manifest) {
    pages.sync();
    store.accept(manifest);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // step() reads the outcome
  private void inBackground(Runnable task) {
    disk = CompletableFuture.runAsync(task, background);
    disk.whenComplete((ignored, failure) -> wake.run());
  }

  /** Afterwards nothing touches the workspace. An unfinished snapshot is no loss. */
  @Override
  public void close() {
    disk.exceptionally(failure -> null).join();
  }
}
