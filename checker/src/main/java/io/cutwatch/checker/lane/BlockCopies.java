package io.cutwatch.checker.lane;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The last few blocks that a lane was sent, of the histories that it last looked at. */
final class BlockCopies {
  private static final int PER_TIMELINE = 6;

  /** A block, and how far its history had been read when it was sent. */
  record Copy(Block block, boolean withHeard, long readThrough) {}

  private final Map<Timeline, List<Copy>> copies = new LinkedHashMap<>(16, 0.75f, true);
  private long bytesLeft;

  BlockCopies(long bytes) {
    bytesLeft = bytes;
  }

  /** The newest first. */
  List<Copy> of(Timeline timeline) {
    return copies.getOrDefault(timeline, List.of());
  }

  void add(Timeline timeline, Copy copy) {
    List<Copy> own = copies.computeIfAbsent(timeline, any -> new ArrayList<>(2));
    own.add(0, copy);
    bytesLeft -= copy.block.bytes();
    if (own.size() > PER_TIMELINE) {
      bytesLeft += own.remove(PER_TIMELINE).block.bytes();
    }
    while (bytesLeft < 0 && copies.size() > 1) {
      Iterator<List<Copy>> oldest = copies.values().iterator();
      bytesLeft += oldest.next().stream().mapToLong(each -> each.block.bytes()).sum();
      oldest.remove();
    }
  }
}
