package io.cutwatch.node.checking;

import io.cutwatch.checker.Findings;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries a checker's findings to the ledger. Each watch has its own queue, with one batch on its
 * way at a time: so a conclusion never overtakes a detection, and a flood holds up only its own
 * watch. For the checker's thread alone.
 */
public final class Outbox implements Findings, AutoCloseable {
  /** In entries of cuts and clocks, which are what a detection's size depends on. */
  private static final int WATCH_LIMIT = 20_000;

  private static final int TOTAL_LIMIT = 20 * WATCH_LIMIT;

  /** An entry takes about a tenth of this. */
  private static final int GRANTED_BYTES_PER_ENTRY = 640;

  /** In a flood commits are slower, and sending it all a second time would slow them further. */
  private static final int FLOOD_WEIGHT = WATCH_LIMIT / 4;

  private static final long FLOOD_PATIENCE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(200).toNanos();

  private final Ledger ledger;
  private final String run;
  private final BooleanSupplier isFirst;
  private final Function<Detection, @Nullable Runnable> timer;
  private final IdentityHashMap<Record, Runnable> timed = new IdentityHashMap<>();
  private final Runnable wake;
  private final Map<String, Waiting> byWatch = new HashMap<>();
  private final Set<Waiting> pending = new LinkedHashSet<>();
  private long totalLimit = TOTAL_LIMIT;
  private long totalWeight;

  /**
   * Makes an outbox with no watches.
   *
   * @param isFirst if not, a flood is left to another checker for as long as that gets on with it
   * @param timer given a detection, returns what to run once this outbox has committed it, if any
   * @param wake called, on any thread, when a batch has been committed or has failed
   */
  Outbox(
      Ledger ledger,
      String run,
      BooleanSupplier isFirst,
      Function<Detection, @Nullable Runnable> timer,
      Runnable wake) {
    this.timer = timer;
    this.ledger = ledger;
    this.run = run;
    this.isFirst = isFirst;
    this.wake = wake;
  }

  /** Takes no more than a small part of the checker's memory. */
  public void fitInto(long grantedBytes) {
    totalLimit = Math.min(TOTAL_LIMIT, 1 + grantedBytes / GRANTED_BYTES_PER_ENTRY);
  }

  boolean isOpen(String watch) {
    return byWatch.containsKey(watch);
  }

  public void open(String watch, long watchId) {
    byWatch.put(watch, new Waiting(watchId));
  }

  /** Drops what waits for a watch that the ledger no longer has. */
  void discard(String watch) {
    Waiting waiting = byWatch.remove(watch);
    if (waiting != null) {
      waiting.discard();
    }
  }

  public Map<String, Long> watchIds() {
    Map<String, Long> ids = new HashMap<>();
    byWatch.forEach((watch, waiting) -> ids.put(watch, waiting.watchId));
    return ids;
  }

  @Override
  public boolean hasRoom() {
    return totalWeight < totalLimit;
  }

  @Override
  public boolean hasRoom(String watch) {
    long weight = waiting(watch).weight;
    return weight == 0 || (weight < WATCH_LIMIT && hasRoom());
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    Waiting waiting = byWatch.get(watch);
    return waiting != null && ledger.view().isSettled(run, waiting.watchId, instance);
  }

  @Override
  public void detected(Detection detection) {
    detected(detection.watch(), detection);
  }

  @Override
  public void detected(String watch, Detection detection) {
    waiting(watch).add(detection);
    Runnable whenCommitted = timer.apply(detection);
    if (whenCommitted != null) {
      timed.put(detection, whenCommitted);
    }
  }

  @Override
  public void concluded(Conclusion conclusion) {
    waiting(conclusion.watch()).add(conclusion);
  }

  /** Sends what can be sent. Returns whether something was found committed, which makes room. */
  boolean pump(long nowNanos) {
    boolean committed = false;
    for (Waiting waiting : pending) {
      committed |= waiting.collect(nowNanos);
      committed |= waiting.dropWhatOthersCommitted(nowNanos);
      waiting.send(nowNanos);
    }
    pending.removeIf(waiting -> waiting.queue.isEmpty());
    return committed;
  }

  boolean isFlooded() {
    return totalWeight > FLOOD_WEIGHT;
  }

  boolean isEmpty() {
    return totalWeight == 0;
  }

  /** A test of whether all that has been handed over by now is committed. */
  public BooleanSupplier mark() {
    List<Map.Entry<Waiting, Long>> marks =
        pending.stream()
            .map(waiting -> Map.entry(waiting, waiting.done + waiting.queue.size()))
            .toList();
    return () -> marks.stream().allMatch(mark -> mark.getKey().done >= mark.getValue());
  }

  @Override
  public void close() {
    byWatch.values().forEach(Waiting::discard);
  }

  private Waiting waiting(String watch) {
    return Objects.requireNonNull(byWatch.get(watch), watch);
  }

  private static int weigh(Record finding) {
    int weight = 1;
    if (finding instanceof Detection detection) {
      for (CutEntry entry : detection.cut()) {
        weight += 2 + entry.clock().size();
      }
    }
    return weight;
  }

  private final class Waiting {
    private final long watchId;

    /** Detections and conclusions. The first {@code sent} of them are on their way. */
    private final Queue<Record> queue = new ArrayDeque<>();

    private @Nullable CompletableFuture<Void> batch;
    private int sent;
    private long done;
    private long weight;
    private boolean leftToFirst;
    private @Nullable Long notBeforeNanos;

    Waiting(long watchId) {
      this.watchId = watchId;
    }

    void add(Record finding) {
      queue.add(finding);
      pending.add(this);
      addWeight(weigh(finding));
    }

    boolean collect(long nowNanos) {
      if (batch == null || !batch.isDone()) {
        return false;
      }
      CompletableFuture<Void> outcome = batch;
      batch = null;
      try {
        outcome.join();
      } catch (CompletionException | CancellationException e) {
        if (e.getCause() instanceof BadInputException) {
          throw new IllegalStateException("the ledger refused a finding", e);
        }
        notBeforeNanos = nowNanos + RETRY_NANOS;
        return false;
      }
      drop(sent);
      leftToFirst = false;
      return true;
    }

    /** The wait starts anew while another checker is working through the same detections. */
    boolean dropWhatOthersCommitted(long nowNanos) {
      if (batch != null) {
        return false;
      }
      long doneBefore = done;
      while (queue.peek() instanceof Detection next
          && ledger.view().isSettled(run, watchId, next.instance())) {
        drop(1);
      }
      boolean dropped = done > doneBefore;
      boolean leave = weight > FLOOD_WEIGHT && !isFirst.getAsBoolean();
      if (leave && (dropped || !leftToFirst)) {
        notBeforeNanos = nowNanos + FLOOD_PATIENCE_NANOS;
      }
      leftToFirst = leave;
      return dropped;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // collect() reads the outcome
    void send(long nowNanos) {
      boolean early = notBeforeNanos != null && nowNanos - notBeforeNanos < 0;
      if (batch != null || queue.isEmpty() || early) {
        return;
      }
      if (queue.peek() instanceof Conclusion conclusion) {
        sent = 1;
        batch = ledger.submit(new Command.Conclude(run, watchId, conclusion));
      } else {
        List<Detection> detections =
            queue.stream()
                .takeWhile(Detection.class::isInstance)
                .map(Detection.class::cast)
                .toList();
        sent = detections.size();
        batch = ledger.record(run, watchId, detections);
        detections.stream().map(timed::get).filter(Objects::nonNull).forEach(batch::thenRun);
      }
      batch.whenComplete((ignored, failure) -> wake.run());
    }

    void discard() {
      if (batch != null) {
        batch.cancel(false);
        batch = null;
      }
      drop(queue.size());
    }

    private void drop(int count) {
      for (int i = 0; i < count; i++) {
        Record finding = queue.remove();
        timed.remove(finding);
        addWeight(-weigh(finding));
      }
      done += count;
    }

    private void addWeight(int change) {
      weight += change;
      totalWeight += change;
    }
  }
}
