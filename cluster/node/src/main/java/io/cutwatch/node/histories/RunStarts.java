package io.cutwatch.node.histories;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.ForgottenHistories;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Daemons;
import io.cutwatch.os.Directories;
import io.cutwatch.wire.ClusterView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * When each of a store's runs was started. The store knows a run only by its name, which a restored
 * ledger gives out again. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails is tried again.
final class RunStarts implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(RunStarts.class.getName());
  private static final long RETRY_SECONDS = 1;

  private final Path directory;
  private final Path file;
  private final Consumer<@Nullable IOException> onRefusal;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("run-starts"));
  private final Object saving = new Object();
  private volatile Stored noted;
  private Stored saved;

  /** {@code batches}: by run, how often it had forgotten histories. Before version 9, none had. */
  private record Stored(
      Map<String, Long> micros, @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> batches) {
    static final Stored NONE = new Stored(Map.of(), Map.of());
  }

  /**
   * @param onRefusal hears why the disk lacks the start of some run, and null once it has them all
   */
  RunStarts(Path store, Consumer<@Nullable IOException> onRefusal) {
    this.onRefusal = onRefusal;
    directory = store;
    file = store.resolve("runs-started");
    saved = read(file);
    noted = saved;
    writer.scheduleWithFixedDelay(this::save, RETRY_SECONDS, RETRY_SECONDS, TimeUnit.SECONDS);
  }

  private static Stored read(Path file) {
    try {
      return Files.exists(file) ? Codec.decode(CheckedFile.read(file), Stored.class) : Stored.NONE;
    } catch (IOException | UncheckedIOException e) {
      LOG.log(Level.WARNING, "Carrying on without {0}: {1}", file, e.getMessage());
      return Stored.NONE;
    }
  }

  /** False if what the store has under this name is of another run. */
  boolean mayBe(String run, long startedMicros) {
    return noted.micros().getOrDefault(run, startedMicros) == startedMicros;
  }

  /**
   * Whether what the store has of the run is so old that the ledger could not tell what it has
   * forgotten.
   */
  boolean isOutrun(String run, ForgottenHistories now) {
    return noted.micros().containsKey(run) && now.haveOutrun(noted.batches().getOrDefault(run, 0L));
  }

  /**
   * Forgets the runs that the store has set aside, or it would do the same to their namesakes after
   * a crash. It needs no room for that. Returns false if the disk fails.
   */
  boolean forgetUnlessAllAmong(Map<String, Long> startedMicros) {
    synchronized (saving) {
      try {
        if (!startedMicros.entrySet().containsAll(saved.micros().entrySet())) {
          Files.deleteIfExists(file);
          Directories.sync(directory);
          saved = Stored.NONE;
          noted = Stored.NONE;
        }
        return true;
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "The lost runs are not forgotten yet", e);
        return false;
      }
    }
  }

  Set<String> names() {
    return Set.copyOf(noted.micros().keySet());
  }

  /**
   * Waits for no disk. A run that is left out stays, since a ledger that refills lacks some.
   *
   * @param then runs once they are saved or the disk has refused them, in the order of the calls
   */
  synchronized CompletableFuture<Void> note(
      List<ClusterView.Run> runs, ToLongFunction<String> forgottenBatches, Runnable then) {
    if (writer.isShutdown()) {
      return CompletableFuture.completedFuture(null);
    }
    Map<String, Long> micros = new HashMap<>(noted.micros());
    for (ClusterView.Run run : runs) {
      if (run.state() == ClusterView.RunState.DELETED) {
        micros.remove(run.name());
      } else {
        micros.put(run.name(), run.startedMicros());
      }
    }
    Map<String, Long> batches = new HashMap<>(noted.batches());
    runs.forEach(
        run -> batches.merge(run.name(), forgottenBatches.applyAsLong(run.name()), Math::max));
    batches.entrySet().removeIf(run -> run.getValue() == 0 || !micros.containsKey(run.getKey()));
    noted = new Stored(micros, batches);
    return CompletableFuture.runAsync(
        () -> {
          save();
          then.run();
        },
        writer);
  }

  private void save() {
    synchronized (saving) {
      Stored now = noted;
      IOException refusal = null;
      try {
        if (!now.equals(saved)) {
          CheckedFile.write(file, Codec.encode(now));
          saved = now;
        }
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "The starts of the runs are not saved yet", e);
        refusal = new IOException("cannot save " + file + ": " + e.getMessage(), e);
      }
      onRefusal.accept(
          saved.micros().entrySet().containsAll(now.micros().entrySet()) ? null : refusal);
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      writer.shutdown();
    }
    save();
  }
}
