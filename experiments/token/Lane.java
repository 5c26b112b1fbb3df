package io.cutwatch.benchmarks.checker;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Indexer;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.Post;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;

/** Enters the product's lane in a race, with an indexer for each shard, on threads of their own. */
final class Lane implements Post {
  private final Track track;
  private final List<String> names;
  private final List<Node> nodes = new ArrayList<>();
  private final Inbox inbox;
  private final Queue<Letter> arrived = new ArrayDeque<>();
  private final Referee referee;

  Lane(Track track, int shards) {
    this.track = track;
    inbox = new Inbox(track);
    names = IntStream.range(0, shards).mapToObj(Integer::toString).toList();
    IntStream.range(0, shards).forEach(shard -> nodes.add(new Node(shard)));
    referee =
        new Referee(
            track, found -> Checker.lane(this, new MemoryPageFile(), Referee.MEMORY_BYTES, found));
    track.enter(this::step);
  }

  private void step() {
    if (!referee.step(track.shipped()) && arrived.isEmpty()) {
      inbox.deliver(Referee.IDLE_NANOS);
    }
  }

  /** A lane of the race has a machine of its own. */
  @Override
  public String self() {
    return "lane";
  }

  @Override
  public List<String> nodes() {
    return names;
  }

  @Override
  public List<String> holders(long history) {
    return List.of(names.get(Shard.of((int) history - 1, names.size())));
  }

  @Override
  public void send(String name, byte[] letter) {
    Node node = nodes.get(Integer.parseInt(name));
    node.inbox.post(() -> node.indexer.asked(0, letter));
  }

  @Override
  public Letter receive(long waitNanos) {
    if (track.isFinished()) {
      throw new CancellationException();
    }
    inbox.deliver(arrived.isEmpty() ? waitNanos : 0);
    return arrived.poll();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  private final class Node {
    private final int shard;
    private final Inbox inbox = new Inbox(track);
    private final Indexer indexer;
    private int shipmentsTold;

    Node(int shard) {
      this.shard = shard;
      indexer =
          new Indexer(track.histories::read, new MemoryPageFile(), Referee.MEMORY_BYTES, this::reply);
      track.enter(this::step);
    }

    private void reply(long asker, byte[] bytes) {
      Lane.this.inbox.post(() -> arrived.add(new Letter(names.get(shard), bytes)));
    }

    private void step() {
      int shipped = track.shipped();
      if (shipped > shipmentsTold) {
        shipmentsTold = shipped;
        int[] lengths = track.recording.lengths().get(shipped - 1);
        for (int process = shard; process < lengths.length; process += names.size()) {
          indexer.historyGrew(process + 1, lengths[process], 0);
        }
      }
      boolean busy = indexer.step(track.now());
      inbox.deliver(busy ? 0 : Math.min(Referee.IDLE_NANOS, track.nanosToNextShipment()));
    }
  }
}
