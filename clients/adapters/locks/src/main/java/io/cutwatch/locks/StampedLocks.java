package io.cutwatch.locks;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ownership.OwnedFlag;
import java.nio.ByteBuffer;
import java.text.Normalizer;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a hold of a flag for each exclusive lock that a thread has in a database, and passes a
 * stamp from each holder to the next. Thread-safe: make one for each flag in a process.
 *
 * <pre>{@code
 * var locks = new StampedLocks(probe, "lock", RedisStamps.threadSafe(jedisPooled::eval));
 * locks.run(account, lock::lock, lock::unlock, () -> settle(account));
 * // two-holders: AT LEAST 2 HOLDS lock[$account]@* WHILE ALIVE
 * }</pre>
 */
public final class StampedLocks {
  /** The program's own code. */
  public interface Action<E extends Exception> {
    void run() throws E;
  }

  /** The program's own code, with a result. */
  public interface Work<T extends @Nullable Object, E extends Exception> {
    T call() throws E;
  }

  /** One acquire that has yet to be released. Any thread may close it. */
  public static final class Held<E extends Exception> implements AutoCloseable {
    private final Consumer<@Nullable String> leave;
    private final Action<E> release;
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private volatile @Nullable String note;

    private Held(Consumer<@Nullable String> leave, Action<E> release) {
      this.leave = leave;
      this.release = release;
    }

    /** Notes an error on the flag's fall, since it may say that the server took the lock away. */
    public void failed(Throwable error) {
      note = error.toString();
    }

    /** Ends the hold, stores the stamp, and then runs the release. A repeat does nothing. */
    @Override
    public void close() throws E {
      if (isClosed.compareAndSet(false, true)) {
        try {
          leave.accept(note);
        } finally {
          release.run();
        }
      }
    }
  }

  private final Probe probe;
  private final String flagName;
  private final KeyedFlag flag;
  private final StoreCalls store;

  public StampedLocks(Probe probe, String flag, StampStore store) {
    this.probe = probe;
    this.flagName = flag;
    this.flag = probe.keyedFlag(flag);
    this.store = new StoreCalls(store);
    probe.board(); // The first call creates a file, which no acquire should wait for.
  }

  /** Runs the work under the lock, and releases that however the work ends. */
  public <E extends Exception> void run(
      String key, Action<E> acquire, Action<E> release, Action<E> work) throws E {
    call(
        key,
        acquire,
        release,
        () -> {
          work.run();
          return true;
        });
  }

  /** As {@link #run}, and returns the work's result. */
  public <T extends @Nullable Object, E extends Exception> T call(
      String key, Action<E> acquire, Action<E> release, Work<T, E> work) throws E {
    acquire.run();
    try (Held<E> lock = enter(key, release, /* isScoped= */ true)) {
      try {
        return work.call();
      } catch (Throwable error) {
        lock.failed(error);
        throw error;
      }
    }
  }

  /** For a lock that the program has just taken by itself, as with {@code tryLock}. */
  public <E extends Exception> Held<E> acquired(String key, Action<E> release) {
    return enter(key, release, /* isScoped= */ false);
  }

  private <E extends Exception> Held<E> enter(String key, Action<E> release, boolean isScoped) {
    if (!probe.isEnabled()) {
      return new Held<>(note -> {}, release);
    }
    Nesting.Acquire acquire =
        Nesting.enter(
            new OwnedFlag(flag, key), isScoped, () -> Turn.begin(probe, store, nameInStore(key)));
    return new Held<>(acquire::leave, release);
  }

  /** A digest, so that a key of any length and alphabet suits any store. Each run has its own. */
  private UUID nameInStore(String key) {
    String name = Normalizer.normalize(flagName + '\0' + key, Normalizer.Form.NFC);
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + Character.BYTES * name.length());
    // A charset would replace the lone surrogates that stand for a binary key's bytes.
    bytes.putLong(probe.runId()).asCharBuffer().put(name);
    return UUID.nameUUIDFromBytes(bytes.array());
  }
}
