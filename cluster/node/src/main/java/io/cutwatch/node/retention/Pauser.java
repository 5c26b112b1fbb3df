package io.cutwatch.node.retention;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Retention;
import io.cutwatch.model.Pause;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.os.Headroom;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Begins and ends the {@link Pause} of one run, by this node's disk. */
final class Pauser {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A pause begins once the store has this many times its remaining room, and so is 90% full. */
  private static final int STORED_PER_ROOM = 9;

  /** Only a run with at least such a part of the store is paused. */
  private static final int PART_OF_STORE = 8;

  /** It ends once either measure is this many times below its limit. */
  private static final int SLACK = 2;

  private final Retainer.Parts parts;
  private final Executor background;
  private final AtomicBoolean busy = new AtomicBoolean();

  Pauser(Retainer.Parts parts, Executor background) {
    this.parts = parts;
    this.background = background;
  }

  /** {@code starts}: by history, the first byte that is kept. */
  void review(String run, @Nullable Pause pause, Map<Long, Long> starts) {
    boolean changes = pause == null ? isFilling(run, starts, 1) : !isFilling(run, starts, SLACK);
    if (changes && busy.compareAndSet(false, true)) {
      background.execute(
          () -> {
            try {
              change(run, pause);
            } finally {
              busy.set(false);
            }
          });
    }
  }

  private void change(String run, @Nullable Pause pause) {
    String self = parts.peers().self().toString();
    if (pause == null) {
      submit(run, new Pause(self, AwayHosts.of(parts, run)));
    } else if (pause.node().equals(self) || isSilent(pause.node())) {
      submit(run, null);
    }
  }

  /** For the status. */
  static Stream<Needs.Hold> hold(Retention retention) {
    return Stream.ofNullable(retention.pause())
        .map(
            pause ->
                new Needs.Hold(
                    "its new history waits in the spools, since the disk of "
                        + pause.node()
                        + " is nearly full",
                    retention.oldest().madeMicros()));
  }

  private boolean isFilling(String run, Map<Long, Long> starts, int slack) {
    NodeHealth own = parts.peers().local().health();
    long stored = own.store().diskBytes();
    if (slack * stored / STORED_PER_ROOM < own.diskFreeBytes() - Headroom.BYTES) {
      return false;
    }
    var kept = new AtomicLong();
    parts
        .store()
        .listKept(
            run,
            (same, history, length, alive) ->
                kept.addAndGet(Math.max(0, length - starts.getOrDefault(history, 0L))));
    return slack * kept.get() > stored / PART_OF_STORE;
  }

  private boolean isSilent(String node) {
    return parts.peers().ask(List.of(Address.parse(node)), Peer::health).isEmpty();
  }

  private void submit(String run, @Nullable Pause pause) {
    Threads.await(parts.ledger().submit(new Command.SetPause(run, pause)), PATIENCE);
  }
}
