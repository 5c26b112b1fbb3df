package io.cutwatch.node.checking;

import io.cutwatch.checker.Findings;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.watch.KnownBindings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries a checker's findings to the ledger. Each watch has its own queue, with one piece on its
 * way at a time: so a conclusion never overtakes a detection, and a flood holds up only its own
 * watch. The first racer's findings do not wait for the end of a step: a watch's first leaves at
 * once, and each commit sends the next piece. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks handle every outcome.
public final class Outbox implements Findings, AutoCloseable {
  /** A piece is small enough for other commands to get in between. */
  static final int PIECE_BYTES = 128 << 10;

  /** What a waiting finding takes of the heap, beside its stored form. */
  private static final int OVERHEAD_BYTES = 160;

  private static final int WATCH_BYTES = 8 * PIECE_BYTES;
  private static final int TOTAL_BYTES = 16 * WATCH_BYTES;
  private static final int GRANT_DIVISOR = 10;

  /** In a flood commits are slower, and sending it all a second time would slow them further. */
  private static final int FLOOD_BYTES = WATCH_BYTES / 4;

  private static final long FLOOD_PATIENCE_NANOS = Duration.ofMillis(200).toNanos();

  private static final long RETRY_NANOS = Duration.ofMillis(200).toNanos();

  private final Ledger ledger;
  private final String run;
  private final BooleanSupplier isFirst;
  private final Function<Detection, @Nullable Runnable> timer;
  private final Runnable wake;
  private final FindingSizes sizes = new FindingSizes();
  private final Map<String, Waiting> byWatch = new ConcurrentHashMap<>();
  private final Set<Waiting> pending = new LinkedHashSet<>();
  private volatile long totalLimit = TOTAL_BYTES;
  private volatile long totalBytes;

  /** All that waits is sound under these. */
  private RunFacts facts = RunFacts.NONE;

  private long withdrawals;

  /** The checker has been told that there is no room. */
  private volatile boolean refused;

  /** Something that the checker waits for has been committed since the last {@link #pump}. */
  private boolean relieved;

  /** The finding has either a detection or a conclusion. */
  private record Finding(
      @Nullable Encoded detection, @Nullable Conclusion conclusion, @Nullable Runnable committed) {
    int bytes() {
      return OVERHEAD_BYTES + (detection == null ? 0 : detection.bytes().length);
    }
  }

  /**
   * Makes an outbox with no watches.
   *
   * @param isFirst if not, a flood is left to another checker for as long as that gets on with it
   * @param timer given a detection, returns what to run once this outbox has committed it, if any
   * @param wake called, on any thread, when the checker should step or {@link #pump}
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
    totalLimit = Math.min(TOTAL_BYTES, 1 + grantedBytes / GRANT_DIVISOR);
  }

  /**
   * The checker goes by these facts from now on. Detections that may no longer be true are
   * withdrawn, and their watches find again those that are.
   *
   * @param restarted the watches that go by the clocks, if those have changed
   * @throws ClocksChangedException if such a detection cannot be withdrawn
   */
  void factsAreNow(RunFacts latest, List<String> restarted) {
    for (String watch : doubtedUnder(latest.clocks(), restarted)) {
      long watchId = waiting(watch).watchId;
      discard(watch);
      open(watch, watchId);
      withdrawals++;
    }
    synchronized (this) {
      facts = latest;
    }
  }

  private synchronized List<String> doubtedUnder(Clocks clocks, List<String> restarted) {
    if (clocks.equals(facts.clocks())) {
      return List.of();
    }
    List<String> doubted =
        restarted.stream()
            .filter(watch -> isOpen(watch) && waiting(watch).holdsADetection())
            .toList();
    Set<Waiting> open = new HashSet<>(byWatch.values());
    if (doubted.stream().map(this::waiting).anyMatch(each -> each.done < each.marked)
        || pending.stream().anyMatch(each -> !open.contains(each) && each.holdsADetection())) {
      throw new ClocksChangedException();
    }
    return doubted;
  }

  /**
   * Rises when detections are withdrawn. A {@link #mark} then says nothing of what the checker had
   * handed over before. For the checker's thread.
   */
  long withdrawals() {
    return withdrawals;
  }

  boolean isOpen(String watch) {
    return byWatch.containsKey(watch);
  }

  public void open(String watch, long watchId) {
    Predicate<Detection> known =
        ledger.view().specOf(run, watchId).map(KnownBindings::of).orElse(ofRemovedWatch -> false);
    byWatch.put(watch, new Waiting(watchId, known));
  }

  /** Drops what waits for a watch that the ledger no longer has. */
  void discard(String watch) {
    Waiting waiting = byWatch.remove(watch);
    if (waiting != null) {
      waiting.discard();
    }
  }

  /** Takes no more for a watch, but still sends what waits: a snapshot may count on that. */
  void retire(String watch) {
    byWatch.remove(watch);
  }

  public Map<String, Long> watchIds() {
    Map<String, Long> ids = new HashMap<>();
    byWatch.forEach((watch, waiting) -> ids.put(watch, waiting.watchId));
    return ids;
  }

  @Override
  public boolean hasRoom() {
    return totalBytes < totalLimit || refuse();
  }

  @Override
  public boolean hasRoom(String watch) {
    long bytes = waiting(watch).bytes;
    return bytes == 0 || (bytes < WATCH_BYTES ? hasRoom() : refuse());
  }

  private boolean refuse() {
    refused = true;
    return false;
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    Waiting waiting = byWatch.get(watch);
    return waiting != null && waiting.isSettled(instance);
  }

  @Override
  public List<Gap> gapsOfCommitted(String watch, String instance) {
    return Optional.ofNullable(byWatch.get(watch))
        .flatMap(waiting -> ledger.view().detectionOf(run, waiting.watchId, instance))
        .map(stored -> stored.detection().afterGaps())
        .orElse(List.of());
  }

  @Override
  public boolean fits(Detection detection) {
    return FindingSizes.fits(detection);
  }

  @Override
  public void detected(Detection detection) {
    detected(detection.watch(), detection);
  }

  @Override
  public void detected(String watch, Detection detection) {
    Waiting waiting = waiting(watch);
    Encoded encoded = Encoded.of(detection, waiting.known.test(detection));
    boolean due;
    synchronized (this) {
      boolean quiet = !pending.contains(waiting);
      waiting.add(new Finding(encoded, null, timer.apply(detection)));
      due = quiet || waiting.bytes >= PIECE_BYTES;
    }
    if (due && isFirst.getAsBoolean()) {
      waiting.send();
    }
  }

  @Override
  public void concluded(Conclusion conclusion) {
    var finding = new Finding(null, sizes.fitted(conclusion), null);
    synchronized (this) {
      waiting(conclusion.watch()).add(finding);
    }
  }

  /** Sends what can be sent. Returns whether something that the checker waits for was committed. */
  boolean pump(long nowNanos) {
    List<Waiting> all;
    synchronized (this) {
      all = List.copyOf(pending);
      all.forEach(waiting -> waiting.review(nowNanos));
    }
    all.forEach(Waiting::send);
    synchronized (this) {
      pending.removeIf(waiting -> waiting.queue.isEmpty());
      boolean result = relieved;
      relieved = false;
      return result;
    }
  }

  boolean isFlooded() {
    return totalBytes > FLOOD_BYTES;
  }

  boolean isEmpty() {
    return totalBytes == 0;
  }

  /** A test of whether all that has been handed over by now is committed. */
  public synchronized BooleanSupplier mark() {
    List<Map.Entry<Waiting, Long>> marks = new ArrayList<>();
    for (Waiting waiting : pending) {
      waiting.marked = waiting.done + waiting.queue.size();
      marks.add(Map.entry(waiting, waiting.marked));
    }
    return () -> marks.stream().allMatch(mark -> mark.getKey().done >= mark.getValue());
  }

  @Override
  public void close() {
    List<Waiting> all;
    synchronized (this) {
      all = List.copyOf(pending);
    }
    all.forEach(Waiting::discard);
  }

  private Waiting waiting(String watch) {
    return Objects.requireNonNull(byWatch.get(watch), watch);
  }

  /** The outbox's lock guards it, and is never held while the ledger takes a command. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the lock's holder writes.
  private final class Waiting {
    private final long watchId;
    final Predicate<Detection> known;

    /** The first {@code sent} of them are on their way. */
    private final Queue<Finding> queue = new ArrayDeque<>();

    private int sent;
    private long sentFactsVersion;
    private boolean outdated;
    private @Nullable CompletableFuture<Void> piece;
    private @Nullable Throwable failure;
    private volatile long done;
    private volatile long bytes;
    private long marked;
    private boolean leftToFirst;
    private @Nullable Long heldUntilNanos;

    Waiting(long watchId, Predicate<Detection> known) {
      this.known = known;
      this.watchId = watchId;
    }

    void add(Finding finding) {
      queue.add(finding);
      pending.add(this);
      bytes += finding.bytes();
      totalBytes += finding.bytes();
    }

    boolean holdsADetection() {
      return queue.stream()
          .anyMatch(each -> each.detection() != null && !isSettled(each.detection().instance()));
    }

    /** Decides how long the queue is held: after a failure, or while a rival works through it. */
    void review(long nowNanos) {
      if (failure instanceof BadInputException) {
        throw new IllegalStateException("the ledger refused a finding", failure);
      } else if (failure != null) {
        failure = null;
        heldUntilNanos = nowNanos + RETRY_NANOS;
      }
      boolean dropped = sent == 0 && dropWhatOthersCommitted();
      boolean leave = bytes > FLOOD_BYTES && !isFirst.getAsBoolean();
      if (leave && (dropped || !leftToFirst)) {
        heldUntilNanos = nowNanos + FLOOD_PATIENCE_NANOS;
      } else if (heldUntilNanos != null && nowNanos - heldUntilNanos >= 0) {
        heldUntilNanos = null;
      }
      leftToFirst = leave;
    }

    /** Racers go in much the same order, so it stops at the first that is new. */
    private boolean dropWhatOthersCommitted() {
      long doneBefore = done;
      for (Finding next; (next = queue.peek()) != null; drop()) {
        if (next.detection() == null || !isSettled(next.detection().instance())) {
          break;
        }
      }
      return done > doneBefore;
    }

    /** The call needs no lock. */
    boolean isSettled(String instance) {
      return ledger.view().isSettled(run, watchId, instance);
    }

    void send() {
      for (Command next; (next = takePiece()) != null; ) {
        CompletableFuture<Void> outcome =
            next instanceof Command.RecordDetections found
                ? ledger.record(found, timersOfPiece())
                : ledger.submit(next);
        if (!outcome.isDone()) {
          keep(outcome);
          outcome.whenComplete((ignored, cause) -> sendAfter(cause));
          return;
        }
        ended(outcome.<@Nullable Throwable>handle((ignored, cause) -> cause).join());
      }
    }

    private Runnable timersOfPiece() {
      synchronized (Outbox.this) {
        List<Runnable> timers =
            queue.stream().limit(sent).map(Finding::committed).filter(Objects::nonNull).toList();
        return () -> timers.forEach(Runnable::run);
      }
    }

    private void keep(CompletableFuture<Void> outcome) {
      synchronized (Outbox.this) {
        piece = outcome;
      }
    }

    private void sendAfter(@Nullable Throwable cause) {
      boolean awaited = ended(cause);
      if (isFirst.getAsBoolean()) {
        send();
      } else {
        awaited |= bytes > 0;
      }
      if (awaited) {
        wake.run();
      }
    }

    private @Nullable Command takePiece() {
      synchronized (Outbox.this) {
        if (sent > 0 || failure != null || heldUntilNanos != null || awaitsNews()) {
          return null;
        }
        dropWhatOthersCommitted();
        sentFactsVersion = facts.version();
        List<Encoded> detections = new ArrayList<>();
        int pieceBytes = 0;
        for (Finding next : queue) {
          if (next.conclusion() != null && detections.isEmpty()) {
            sent = 1;
            return new Command.Conclude(run, watchId, next.conclusion());
          } else if (next.detection() == null
              || pieceBytes >= PIECE_BYTES
              || (pieceBytes > 0 && next.bytes() > PIECE_BYTES)) {
            break;
          }
          detections.add(next.detection());
          pieceBytes += next.bytes();
        }
        sent = detections.size();
        return sent == 0
            ? null
            : new Command.RecordDetections(run, watchId, detections, sentFactsVersion);
      }
    }

    /** Takes the outcome of the piece, and returns whether the checker should hear of it. */
    private boolean ended(@Nullable Throwable cause) {
      synchronized (Outbox.this) {
        outdated = cause == null && sentFactsVersion < ledger.view().clocksVersion(run);
        boolean taken = cause == null && !outdated;
        if (cause != null) {
          failure = cause instanceof CompletionException ? cause.getCause() : cause;
        }
        for (int left = taken ? sent : 0; left > 0; left--) {
          drop();
        }
        sent = 0;
        piece = null;
        return relieved || !taken;
      }
    }

    /** The ledger takes no detection from a checker that has yet to hear news of the clocks. */
    private boolean awaitsNews() {
      return outdated && sentFactsVersion == facts.version();
    }

    void discard() {
      CompletableFuture<Void> open;
      synchronized (Outbox.this) {
        while (!queue.isEmpty()) {
          drop();
        }
        sent = 0;
        open = piece;
      }
      if (open != null) {
        open.cancel(false);
      }
    }

    private Finding drop() {
      Finding finding = queue.remove();
      bytes -= finding.bytes();
      totalBytes -= finding.bytes();
      relieved |= ++done <= marked || refused;
      refused = false;
      return finding;
    }
  }
}
