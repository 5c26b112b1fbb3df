package io.cutwatch.checker.lane;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.BlockCodec;
import io.cutwatch.checker.index.Blocks;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.letters.Topic;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The blocks of a history that another node holds. Proofs and explanations need a few of them. */
final class AskedBlocks implements Blocks {
  /** A block, and how far its history had been read when it was sent. */
  private record Copy(Block block, long readThrough) {}

  /** The last few blocks of the histories that were last asked about. */
  static final class Cache {
    private static final int COPIES_PER_TIMELINE = 3;
    private static final int BYTES_PER_TIMELINE = 32 << 10;

    private final Map<Timeline, Deque<Copy>> copies = new LinkedHashMap<>(16, 0.75f, true);
    private final long mostTimelines;

    Cache(long bytes) {
      mostTimelines = 1 + bytes / BYTES_PER_TIMELINE;
    }

    long capacity() {
      return mostTimelines;
    }

    private Deque<Copy> of(Timeline timeline) {
      Deque<Copy> own = copies.computeIfAbsent(timeline, any -> new ArrayDeque<>());
      if (copies.size() > mostTimelines) {
        copies.remove(copies.keySet().iterator().next());
      }
      if (own.size() > COPIES_PER_TIMELINE) {
        own.removeLast();
      }
      return own;
    }
  }

  private final Timeline timeline;
  private final Asker asker;
  private final Cache cache;

  AskedBlocks(Timeline timeline, Asker asker, Cache cache) {
    this.timeline = timeline;
    this.asker = asker;
    this.cache = cache;
  }

  @Override
  public Block at(long time) {
    return find(Topic.BLOCK_AT, time, time, holding(time));
  }

  /** Sends for the block, without waiting. */
  void expect(long time) {
    if (cached(time, holding(time)) == null) {
      send(Topic.BLOCK_AT, time, time);
    }
  }

  private static Predicate<Block> holding(long time) {
    return block -> (time > block.startTime() || block.number() == 0) && time <= block.endTime();
  }

  @Override
  public Block after(long position) {
    return find(
        Topic.BLOCK_AFTER,
        position,
        Long.MAX_VALUE,
        block ->
            position >= block.startPosition()
                && (block.isLast() || position < block.startPosition() + block.eventCount()));
  }

  @Override
  public Block get(long number) {
    return find(Topic.BLOCK, number, Long.MAX_VALUE, block -> block.number() == number);
  }

  @Override
  public long endPosition(Block block) {
    return get(block.number() + 1).startPosition();
  }

  @Override
  public boolean readSummary(Block block, LongConsumer action) {
    boolean[] any = {false};
    Question.Reader reader = (in, translation) -> any[0] = in.nextBoolean();
    var question = new Question(timeline, block.startTime() + 1, reader, block.number());
    asker.send(Topic.SUMMARY, 0, List.of(question), (word, direct) -> action.accept(word));
    asker.await();
    return any[0];
  }

  private Block find(Topic topic, long argument, long matters, Predicate<Block> fits) {
    Block block = cached(matters, fits);
    if (block != null) {
      return block;
    }
    Deque<Copy> copies = send(topic, argument, matters);
    asker.await();
    return copies.getFirst().block;
  }

  /** The last block will do only if it was read through the time that matters. */
  private @Nullable Block cached(long matters, Predicate<Block> fits) {
    for (Copy copy : cache.of(timeline)) {
      if (fits.test(copy.block)
          && (!copy.block.isLast() || copy.readThrough >= Math.min(matters, timeline.known()))) {
        return copy.block;
      }
    }
    return null;
  }

  /** Returns where the block will be put, at the front. */
  private Deque<Copy> send(Topic topic, long argument, long matters) {
    Deque<Copy> copies = cache.of(timeline);
    Question.Reader reader =
        (in, translation) -> {
          long readThrough = in.nextLong();
          copies.addFirst(new Copy(BlockCodec.read(in, translation), readThrough));
        };
    asker.send(topic, 0, List.of(new Question(timeline, matters, reader, argument)));
    return copies;
  }
}
