package io.cutwatch.checker.indexer;

import io.cutwatch.checker.causality.Chains;
import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.BlockCodec;
import io.cutwatch.checker.index.Blocks;
import io.cutwatch.checker.index.LatestHeard;
import io.cutwatch.checker.index.LocalIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Translation;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.letters.Topic;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.io.UncheckedIOException;

/** Answers the questions that a lane waits for. */
final class Answerer {
  private final LocalIndex run;
  private final LatestHeard direct = new LatestHeard();
  private final LatestHeard vector = new LatestHeard();
  private final long[] arguments = new long[Topic.ARGUMENTS];

  Answerer(LocalIndex run) {
    this.run = run;
  }

  void answer(Loader in, Session session) {
    session.sendAlone(out -> answer(in, Item.ANSWERS.begin(out).put(in.nextLong())));
  }

  private void answer(Loader in, Saver out) {
    Topic topic = Topic.read(in);
    long base = in.nextLong();
    for (int left = in.nextInt(); left > 0; left--) {
      Timeline timeline = run.timeline(in.nextLong());
      long needed = base + in.nextLong();
      for (int i = 0; i < arguments.length; i++) {
        arguments[i] = in.nextLong();
      }
      int size = out.size();
      try {
        boolean able = timeline.known() >= needed && (timeline.isOpened() || !topic.needsBlocks());
        out.put(able);
        if (able) {
          answer(topic, timeline, base, out);
        }
      } catch (UncheckedIOException e) {
        out.truncate(size);
        out.put(false);
      }
    }
    writeHeard(direct, base, out);
    writeHeard(vector, base, out);
  }

  private void answer(Topic topic, Timeline timeline, long base, Saver out) {
    Blocks blocks = timeline.blocks();
    switch (topic) {
      case SCAN -> scan(timeline, base + arguments[0], base + arguments[1], base, out);
      case HOP -> hop(timeline, base, out);
      case BLOCK_AT -> writeBlock(timeline, blocks.at(arguments[0]), out);
      case BLOCK_AFTER -> writeBlock(timeline, blocks.after(arguments[0]), out);
      case BLOCK -> writeBlock(timeline, blocks.get(arguments[0]), out);
      case SUMMARY -> out.put(blocks.readSummary(blocks.get(arguments[0]), direct));
    }
  }

  private void scan(Timeline timeline, long after, long through, long floor, Saver out) {
    long readThrough = Math.max(after, Math.min(through, timeline.known()));
    LatestHeard heard = timeline.isDirect() ? direct : vector;
    long rest =
        readThrough == after
            ? after
            : timeline.blocks().scanBack(after, readThrough, floor, (int) arguments[2], heard);
    out.put(rest - after).put(through - readThrough).put(timeline.supply().unreadBytes() > 0);
    boolean scanned = readThrough > after && timeline.isDirect();
    out.put(scanned ? timeline.breaks().lastMissing(readThrough) : 0);
  }

  private void hop(Timeline timeline, long base, Saver out) {
    long at = base + arguments[0];
    long least = at - arguments[2];
    int target = run.timeline(arguments[1]).number();
    long heard = Chains.hop(timeline, at, target, least, (int) arguments[3]);
    Translation.writeHeard(out, heard, at);
  }

  private void writeBlock(Timeline timeline, Block block, Saver out) {
    BlockCodec.write(block, arguments[1] != 0, out.put(timeline.known()));
  }

  private static void writeHeard(LatestHeard heard, long base, Saver out) {
    out.put(heard.size());
    while (heard.size() > 0) {
      Translation.writeHeard(out, heard.remove(), base);
    }
  }
}
