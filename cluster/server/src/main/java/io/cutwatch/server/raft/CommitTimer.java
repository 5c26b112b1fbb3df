package io.cutwatch.server.raft;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.StopSignal;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures this node's <b>commit time</b>, which is what a commit would take if it led: a sync, and
 * a round trip to the nearer half of the voters. It has the ledger mark the node while that is
 * {@linkplain Slowness far above} most voters'.
 */
final class CommitTimer implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitTimer.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration PAUSE_IF_SUSPECTED = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final long UNKNOWN_NANOS = Duration.ofDays(1).toNanos();

  private final Address self;
  private final Path file;
  private final Ledger ledger;
  private final Supplier<LedgerStatus> status;
  private final Rpc rpc;
  private final StopSignal stop;
  private final Slowness slowness = new Slowness();
  private CompletableFuture<Void> marking = CompletableFuture.completedFuture(null);
  private volatile long latestNanos = UNKNOWN_NANOS;

  private record Answer(long roundTripNanos, long commitNanos) {}

  CommitTimer(
      Address self,
      Path file,
      Ledger ledger,
      Supplier<LedgerStatus> status,
      Rpc rpc,
      StopSignal stop) {
    this.self = self;
    this.file = file;
    this.ledger = ledger;
    this.status = status;
    this.rpc = rpc;
    this.stop = stop;
  }

  long latestNanos() {
    return latestNanos;
  }

  @Override
  public void run() {
    try {
      for (long applied = -1; ; ) {
        long startNanos = System.nanoTime();
        LedgerStatus now = status.get();
        boolean idle =
            now.applied() == applied && ledger.view().slow().isEmpty() && !slowness.isSuspected();
        applied = now.applied();
        if (!idle && now.voters().size() > 2) {
          sample(now.voters());
        }
        Duration pause = slowness.isSuspected() ? PAUSE_IF_SUSPECTED : PAUSE;
        stop.sleep(pause.minusNanos(System.nanoTime() - startNanos));
      }
    } catch (InterruptedException e) {
      LOG.debug("The timer of commits stops");
    }
  }

  private void sample(List<Address> voters) {
    List<CompletableFuture<Answer>> calls =
        voters.stream().filter(voter -> !voter.equals(self)).map(this::ask).toList();
    long syncNanos = timeSync();
    List<Answer> answers = calls.stream().map(CompletableFuture::join).toList();
    List<Long> roundTrips = answers.stream().map(Answer::roundTripNanos).sorted().toList();
    long ownNanos = syncNanos + roundTrips.get(voters.size() / 2 - 1);
    latestNanos = ownNanos;
    // One that is cut off, or whose disk fails, is not slow but down.
    if (ownNanos < UNKNOWN_NANOS) {
      List<Long> all = new ArrayList<>(answers.stream().map(Answer::commitNanos).toList());
      if (voters.contains(self)) {
        all.add(ownNanos);
      }
      judge(ownNanos, all);
    }
  }

  private void judge(long ownNanos, List<Long> votersNanos) {
    boolean marked = ledger.view().slow().contains(self.toString());
    boolean slow = slowness.judge(marked, ownNanos, votersNanos);
    if (slow != marked && marking.isDone()) {
      LOG.warn(
          "This node is {}: a sync and a round trip take it {} ms",
          slow ? "slow" : "no longer slow",
          Duration.ofNanos(ownNanos).toMillis());
      marking = ledger.submit(new Command.MarkSlow(self.toString(), slow));
    }
  }

  private CompletableFuture<Answer> ask(Address voter) {
    long startNanos = System.nanoTime();
    return rpc.call(voter, new Request.CommitTime(), Long.class, PATIENCE)
        .thenApply(nanos -> new Answer(System.nanoTime() - startNanos, nanos))
        .exceptionally(silence -> new Answer(UNKNOWN_NANOS, UNKNOWN_NANOS));
  }

  private long timeSync() {
    try (var channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      long startNanos = System.nanoTime();
      channel.write(ByteBuffer.allocate(1));
      channel.force(false);
      return System.nanoTime() - startNanos;
    } catch (IOException e) {
      LOG.debug("Cannot sync {}", file, e);
      return UNKNOWN_NANOS;
    }
  }
}
