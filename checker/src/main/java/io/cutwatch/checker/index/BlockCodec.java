package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.probe.internal.HistoryFormat;
import org.jspecify.annotations.Nullable;

/** Blocks, and extracts of their events, as one node sends them to another. */
public final class BlockCodec {
  private static final int NO_MORE = -1;
  private static final Block.Start NO_START = new Block.Start(0, 0, 0, 0, Scratch.NULL);

  /** An extract with no events. */
  public static final Block EMPTY = new Block(0, NO_START, Block.NO_WORDS);

  private long time;
  private long wall;

  /** For one block or extract, whose events all follow this time. */
  public BlockCodec(long after) {
    time = after;
  }

  public static void write(Block block, boolean withHeard, Saver out) {
    int heardCount = withHeard ? block.heardCount() : 0;
    Block.Start start = block.start;
    out.put(block.number).put(start.time()).put(start.position()).put(start.wall());
    out.put(start.summary()).put(block.endTime).put(heardCount);
    long at = start.time();
    for (int i = 0; i < heardCount; i++) {
      out.put(block.heardAt(i) - at);
      at = block.heardAt(i);
      Translation.writeHeard(out, block.heard(i), at);
    }
    BlockCodec codec = new BlockCodec(start.time());
    for (int event = 0; event < block.eventCount(); event++) {
      codec.writeEvent(block, event, block.note(event), out);
    }
    codec.endEvents(out);
  }

  public static Block read(Loader in, Translation translation) {
    long number = in.nextLong();
    var start = new Block.Start(0, in.nextLong(), in.nextLong(), in.nextLong(), in.nextLong());
    Block block = new Block(number, start, Block.NO_WORDS);
    block.endTime = in.nextLong();
    long at = start.time();
    for (int left = in.nextInt(); left > 0; left--) {
      at += in.nextLong();
      block.addHeard(at, translation.readHeard(in, at));
    }
    return new BlockCodec(start.time()).readEvents(block, in, translation);
  }

  /** Adds the cursor's next event to an extract. */
  public void writeEvent(EventCursor cursor, Saver out) {
    writeEvent(cursor.loaded(), cursor.event, null, out);
  }

  private void writeEvent(Block block, int event, @Nullable String note, Saver out) {
    int type = block.type(event);
    int flag = block.flag(event);
    out.put(2L * type + (note == null ? 0 : 1)).put(flag);
    out.put(block.time(event) - time).put(block.wall(event) - wall);
    time = block.time(event);
    wall = block.wall(event);
    if (hasDetail(type, flag)) {
      out.put(block.keyNumber(event));
    }
    if (FlagNames.isKeyed(flag) && block.keyNumber(event) == HistoryDecoder.TEXT_KEY) {
      out.put(block.key(event));
    }
    if (note != null) {
      out.put(note);
    }
  }

  public void endEvents(Saver out) {
    out.put(NO_MORE);
  }

  public Block readExtract(Loader in, Translation translation) {
    return readEvents(new Block(0, NO_START, Block.NO_WORDS), in, translation);
  }

  private Block readEvents(Block block, Loader in, Translation translation) {
    for (int head = in.nextInt(); head != NO_MORE; head = in.nextInt()) {
      int flag = translation.flag(in.nextInt());
      time += in.nextLong();
      wall += in.nextLong();
      long detail = hasDetail(head / 2, flag) ? in.nextLong() : 0;
      String key =
          FlagNames.isKeyed(flag) && detail == HistoryDecoder.TEXT_KEY ? in.nextText() : "";
      if (head % 2 == 1) {
        block.addNote(in.nextText());
      }
      block.addEvent(head / 2, flag, time, wall, detail, key);
    }
    return block;
  }

  private static boolean hasDetail(int type, int flag) {
    return FlagNames.isKeyed(flag) || type == HistoryFormat.RESTART;
  }
}
