package io.cutwatch.checker.index;

import static io.cutwatch.checker.scratch.Scratch.NULL;
import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.NOTE;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.RESUME;

import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.probe.internal.HistoryFormat;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Random access to what has been read of one history. Only the place and state at which each block
 * starts is kept; an old block is decoded again from the store when it is needed.
 *
 * <p>Every so often a block also has a {@link Summaries summary} of all earlier blocks. A search
 * therefore never goes further back than the nearest summary, however old the thing that it seeks.
 */
public final class Blocks {
  /** Keeps summaries to a quarter of a byte for each record. */
  private static final int RECORDS_PER_SUMMARY_ENTRY = 32;

  private static final int INTS_PER_LINE = 16;

  private static final int TIME = 0;
  private static final int POSITION = 1;
  private static final int OFFSET = 2;
  private static final int WALL = 3;
  private static final int SUMMARY = 4;
  private static final int START_WORDS = 5;

  private final RunIndex run;
  private final Scratch scratch;
  private final Lists lists;
  private final long history;
  private final int timeline;
  private long starts = NULL;
  private boolean direct;

  private int peerCount;
  private int[] peers = {};
  private int flagCount;
  private int[] flags = {};
  private long recordsSinceSummary;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private int prefetched;

  private Block tail =
      new Block(0, new Block.Start(0, 0, 0, HistoryFormat.NO_WALL, NULL), Block.NO_WORDS);

  /** The finished block that was last asked for. */
  private Block recent = tail;

  Blocks(RunIndex run, long history, int timeline) {
    this.run = run;
    this.scratch = run.scratch();
    this.lists = new Lists(scratch, Arena.INDEX, START_WORDS);
    this.history = history;
    this.timeline = timeline;
  }

  void open(long offset, HistoryDecoder state) {
    direct = state.direct();
    starts = lists.create();
    tail = begin(0, offset, state, run.summaries().write());
    recent = tail;
  }

  void addPeer(int sender) {
    if (peerCount == peers.length) {
      peers = Arrays.copyOf(peers, peerCount + peerCount / 4 + 4);
    }
    peers[peerCount++] = sender;
  }

  boolean hasFlag(int flag) {
    return Arrays.stream(flags, 0, flagCount).anyMatch(own -> own == flag);
  }

  void addFlag(int flag) {
    if (flagCount == flags.length) {
      flags = Arrays.copyOf(flags, 2 * flagCount + 2);
    }
    flags[flagCount++] = flag;
  }

  /** As {@link Timeline#touch}. */
  long touch() {
    return peers.length + flags.length + tail.touchEnds();
  }

  /** Loads the peer table into the processor's cache in one sweep, not one miss at a time. */
  void prefetch(int comingBytes) {
    int sum = 0;
    for (int i = 0; i < peerCount && peerCount <= INTS_PER_LINE * comingBytes; i += INTS_PER_LINE) {
      sum += peers[i];
    }
    prefetched = sum;
  }

  /** Adds the ordinary receives that come next, as far as the tail has room. */
  void addReceives(HistoryDecoder record, Frontier frontier) {
    int from = tail.heardCount();
    tail.addReceives(record, peers, peerCount);
    frontier.heard(tail, from, timeline);
  }

  /** Adds a HEARD record, and returns its sender. */
  int addHeard(HistoryDecoder record) {
    return addHeardTo(tail, record);
  }

  private int addHeardTo(Block block, HistoryDecoder record) {
    int sender = peers[checked(record.argument(), peerCount)];
    block.addHeard(record.heardAt(), Heard.of(sender, record.sentAt()));
    return sender;
  }

  /** Adds any other record, and returns the flag that it changes. */
  int add(int type, HistoryDecoder record, long wallBefore) {
    return addTo(tail, type, record, wallBefore);
  }

  private int addTo(Block block, int type, HistoryDecoder record, long wallBefore) {
    int flag = FlagNames.NONE;
    switch (type) {
      case NOTE -> block.addNote(record.text());
      case DAMAGE, GAP, RESUME, RESTART -> block.addEvent(type, flag, record, wallBefore);
      case RAISE, LOWER, RAISE_KEY, LOWER_KEY -> {
        flag = flags[checked(record.argument(), flagCount)] + (type >= RAISE_KEY ? 1 : 0);
        boolean raised = type == RAISE || type == RAISE_KEY;
        block.addEvent(raised ? RAISE : LOWER, flag, record, wallBefore);
      }
      default -> {
        // The rest describe the history as a whole.
      }
    }
    return flag;
  }

  private static int checked(long number, int count) {
    if (number >= count) {
      throw new CorruptHistoryException("a record uses a peer or flag that was never declared");
    }
    return (int) number;
  }

  boolean tailIsFull() {
    return tail.isFull();
  }

  void startBlock(long offset, HistoryDecoder state) {
    recordsSinceSummary += tail.heardCount() + tail.eventCount();
    long summary = tail.heardCount() == 0 ? tail.summary() : NULL;
    if (summary == NULL && recordsSinceSummary >= (long) RECORDS_PER_SUMMARY_ENTRY * peerCount) {
      summary = summarise();
    }
    tail.endTime = state.time();
    run.cache().add(timeline, tail);
    recent = tail;
    tail = begin(tail.number + 1, offset, state, summary);
  }

  private Block begin(long number, long offset, HistoryDecoder state, long summary) {
    long entry = lists.append(starts, state.time());
    scratch.set(entry + POSITION, state.position());
    scratch.set(entry + OFFSET, offset);
    scratch.set(entry + WALL, state.wall());
    scratch.set(entry + SUMMARY, summary);
    return new Block(
        number, startOf(number), number == 0 ? Block.NO_WORDS : run.cache().takeWords());
  }

  private long summarise() {
    recordsSinceSummary = 0;
    Summaries summaries = run.summaries();
    for (Block block = tail; ; block = get(block.number - 1)) {
      // Newest first, so that nearly all but the first few are old news.
      for (int i = block.heardCount() - 1; i >= 0; i--) {
        summaries.include(block.heard(i));
      }
      if (block.summary() != NULL) {
        summaries.read(block.summary(), summaries::include);
        return summaries.write();
      }
      if (summaries.hasAllSince(peerCount, block.startTime())) {
        return summaries.write();
      }
    }
  }

  /** The last block that can hold a record at or before this time. */
  public Block at(long time) {
    if (time > tail.startTime() || tail.number == 0) {
      return tail;
    }
    if (recent.isEvicted() || time <= recent.startTime() || time > recent.endTime) {
      return get(Math.max(0, lists.countAtMost(starts, TIME, time - 1) - 1));
    }
    return recent;
  }

  /** The last block that starts at or before this position, which skips those with no event. */
  public Block after(long position) {
    return position >= tail.start.position()
        ? tail
        : get(lists.countAtMost(starts, POSITION, position) - 1);
  }

  /** The position at which the next block starts. Not for the last block. */
  long endPosition(Block block) {
    long next = block.number + 1;
    return next == tail.number ? tail.start.position() : lists.get(starts, next, POSITION);
  }

  /**
   * Gives the latest {@link Heard} word of each sender in all earlier blocks, and returns true, if
   * the block has a summary.
   */
  public boolean readSummary(Block block, LongConsumer action) {
    if (block.summary() != NULL) {
      run.summaries().read(block.summary(), action);
    }
    return block.summary() != NULL;
  }

  public Block get(long number) {
    if (number == tail.number) {
      return tail;
    }
    if (number == recent.number && !recent.isEvicted()) {
      return recent;
    }
    Block block = run.cache().get(timeline, number);
    if (block == null) {
      block = decode(number, lists.get(starts, number + 1, OFFSET), run.cache().takeWords());
      block.endTime = lists.get(starts, number + 1, TIME);
      run.cache().add(timeline, block);
    }
    recent = block;
    return block;
  }

  private Block.Start startOf(long number) {
    long entry = lists.entry(starts, number);
    return new Block.Start(
        scratch.get(entry + OFFSET),
        scratch.get(entry + TIME),
        scratch.get(entry + POSITION),
        scratch.get(entry + WALL),
        scratch.get(entry + SUMMARY));
  }

  private Block decode(long number, long endOffset, long[] words) {
    Block.Start start = startOf(number);
    byte[] bytes = new byte[Math.toIntExact(endOffset - start.offset())];
    if (bytes.length > 0) {
      run.source().read(history, start.offset(), bytes, bytes.length);
    }
    run.effort().spend(bytes.length);
    HistoryDecoder record = new HistoryDecoder();
    record.resume(direct, start.time(), start.position(), start.wall());
    record.feed(bytes, 0, bytes.length);
    Block block = new Block(number, start, words);
    long wallBefore = record.wall();
    for (int type = record.next(); type != HistoryDecoder.INCOMPLETE; type = record.next()) {
      if (type == HistoryDecoder.HEARD) {
        addHeardTo(block, record);
      } else {
        addTo(block, type, record, wallBefore);
        wallBefore = record.wall();
      }
      block.addReceives(record, peers, peerCount);
    }
    return block;
  }

  void save(Saver out) {
    out.put(starts).put(direct).put(recordsSinceSummary);
    out.put(peers, peerCount).put(flags, flagCount);
  }

  void load(Loader in, long readBytes) {
    starts = in.nextLong();
    direct = in.nextBoolean();
    recordsSinceSummary = in.nextLong();
    peers = in.nextInts();
    flags = in.nextInts();
    peerCount = peers.length;
    flagCount = flags.length;
    if (starts != NULL) {
      tail = decode(lists.size(starts) - 1, readBytes, Block.NO_WORDS);
      recent = tail;
    }
  }
}
