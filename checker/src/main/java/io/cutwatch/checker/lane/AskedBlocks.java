package io.cutwatch.checker.lane;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.BlockCodec;
import io.cutwatch.checker.index.Blocks;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.letters.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The blocks of a history that another node holds. Proofs and explanations need a few of them. */
final class AskedBlocks implements Blocks {
  private final Timeline timeline;
  private final Asker asker;
  private final BlockCopies copies;
  private final boolean withHeard;

  AskedBlocks(Timeline timeline, Asker asker, BlockCopies copies, boolean withHeard) {
    this.timeline = timeline;
    this.asker = asker;
    this.copies = copies;
    this.withHeard = withHeard;
  }

  @Override
  public Block at(long time) {
    return find(Topic.BLOCK_AT, time, time, holding(time));
  }

  /** What to ask, under {@link Topic#BLOCK_AT}, to have that block at hand; null if it is. */
  @Nullable Question lacking(long time) {
    return cached(time, holding(time)) == null ? question(time, time, block -> {}) : null;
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
    List<Block> answer = new ArrayList<>();
    asker.send(topic, 0, List.of(question(argument, matters, answer::add)));
    asker.await();
    return answer.get(0);
  }

  /** The last block will do only if it was read through the time that matters. */
  private @Nullable Block cached(long matters, Predicate<Block> fits) {
    for (BlockCopies.Copy copy : copies.of(timeline)) {
      if (fits.test(copy.block())
          && (copy.withHeard() || !withHeard)
          && (!copy.block().isLast()
              || copy.readThrough() >= Math.min(matters, timeline.known()))) {
        return copy.block();
      }
    }
    return null;
  }

  private Question question(long argument, long matters, Consumer<Block> action) {
    Question.Reader reader =
        (in, translation) -> {
          long readThrough = in.nextLong();
          Block block = BlockCodec.read(in, translation);
          copies.add(timeline, new BlockCopies.Copy(block, withHeard, readThrough));
          action.accept(block);
        };
    return new Question(timeline, matters, reader, argument, withHeard ? 1 : 0);
  }
}
