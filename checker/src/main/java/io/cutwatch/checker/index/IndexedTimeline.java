package io.cutwatch.checker.index;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.FLAG;
import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.MARK;
import static io.cutwatch.probe.internal.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.probe.internal.HistoryFormat.OPEN;
import static io.cutwatch.probe.internal.HistoryFormat.OPEN_SCRIPTED;
import static io.cutwatch.probe.internal.HistoryFormat.PEER;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.RESUME;
import static io.cutwatch.probe.internal.HistoryFormat.SKIP;
import static io.cutwatch.probe.internal.HistoryFormat.TAINT;
import static io.cutwatch.probe.internal.HistoryFormat.UNSTAMPED;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;

/** A timeline that is made here, from its history's bytes. */
public final class IndexedTimeline extends Timeline {
  private static final int RARE_TYPES =
      1 << OPEN | 1 << DAMAGE | 1 << TAINT | 1 << GAP | 1 << SKIP | 1 << RESUME | 1 << RESTART;

  private final LocalIndex index;
  private final HistoryDecoder record = new HistoryDecoder();
  private final StoredBlocks blocks;
  private long revision;

  IndexedTimeline(LocalIndex index, long history, int number) {
    super(index, history, number);
    this.index = index;
    blocks = new StoredBlocks(index, history, number);
  }

  /**
   * Loads what {@link #readMore} will need into the processor's cache, which is cold again at each
   * tick. In a short loop over many timelines, the misses overlap. The result means nothing.
   */
  long touch() {
    return known + changes.length + record.time() + record.offset() + blocks.touch();
  }

  /** Reads the next unread bytes, as many as fit the buffer. */
  void readMore(byte[] buffer) {
    int length = (int) Math.min(buffer.length, supply().unreadBytes());
    blocks.prefetch(length);
    index.source().read(history(), supply().readBytes(), buffer, length);
    record.feed(buffer, 0, length);
    Frontier frontier = run.frontier();
    int accepted = 0;
    long wallBefore = record.wall();
    try {
      for (int type = record.next(); type != HistoryDecoder.INCOMPLETE; type = record.next()) {
        if (type == HistoryDecoder.HEARD) {
          frontier.heard(blocks.addHeard(record), record.sentAt(), number(), record.heardAt());
        } else {
          take(type, blocks.add(type, record, wallBefore));
          wallBefore = record.wall();
        }
        if (type != SKIP) {
          blocks.addReceives(record, frontier);
        }
        accepted = record.offset();
        known = record.time();
        // Positions jump at a SKIP, and must be consecutive within a block.
        if (blocks.tailIsFull() || type == SKIP) {
          blocks.startBlock(supply().readBytes() + accepted, record);
        }
      }
    } catch (CorruptHistoryException e) {
      supply().corrupt(String.valueOf(e.getMessage()));
      revision++;
      // A record that was refused is no sign of life.
      record.resume(record.direct(), known, positionAt(known), wallBefore);
    }
    supply().advance(accepted, length);
    position = record.position();
    wall = record.wall();
    frontier.readThrough(number(), known);
  }

  private void take(int type, int flag) {
    boolean hadEnded = ended;
    switch (type) {
      case OPEN -> {
        process = record.text();
        opened = true;
        direct = record.direct();
        scripted = (record.argument() & OPEN_SCRIPTED) != 0;
        blocks.open(record.offset(), record);
        run.opened(this);
      }
      case PEER -> blocks.addPeer(run.timeline(record.id()).number());
      case FLAG -> blocks.addFlag(run.flagNames().declare(record.text()));
      case RAISE, RAISE_KEY -> {
        if (changeCount(flag, true) == 0) {
          run.firstRaised(new RunIndex.FirstRaise(this, flag, record.time()));
          revision++;
        }
        count(flag, true, 1);
      }
      case LOWER, LOWER_KEY -> count(flag, false, 1);
      case DAMAGE -> breaks().damaged(record.time(), record.wall());
      case TAINT -> breaks().taint(record.time());
      case GAP, RESUME, RESTART -> {
        breaks().split(record.time(), type);
        run.noteHole(breaks().firstHole());
        ended = false;
      }
      case SKIP -> breaks().skippedTo(record.time());
      case MARK -> ended |= record.argument() != MARK_ALIVE;
      case UNSTAMPED -> unstamped += record.argument();
      default -> {
        // A note goes with its event.
      }
    }
    revision += (RARE_TYPES >> type & 1) + (ended == hadEnded ? 0 : 1);
  }

  /** Rises whenever its {@link Outline} changes in more than its counts. */
  public long revision() {
    return revision;
  }

  @Override
  public StoredBlocks blocks() {
    return blocks;
  }

  @Override
  void save(Saver out) {
    super.save(out);
    blocks.save(out);
  }

  @Override
  void load(Loader in) {
    super.load(in);
    if (opened) {
      record.resume(direct, known, position, wall);
    }
    blocks.load(in, supply().readBytes());
  }

  @Override
  public boolean declares(int flag) {
    return blocks.hasFlag(flag);
  }
}
