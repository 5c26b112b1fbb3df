package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import org.jspecify.annotations.Nullable;

/** How many of a history's bytes there are, how many have been read, and whether more may come. */
public final class ReadProgress extends ByteCounts {
  private static final long UNLISTED = -1;

  private long listed = UNLISTED;
  private @Nullable String loss;
  private String corruption = "";

  ReadProgress(ReadTables tables, int timeline, long preludeBytes, long baseOffset) {
    super(tables, true);
    moveTo(timeline);
    start(preludeBytes, baseOffset);
  }

  void list(long storedLength, long aliveMicros) {
    long length = length(storedLength);
    listed = Math.max(listed, length);
    sight(length, aliveMicros);
  }

  void lose(String cause) {
    loss = cause;
  }

  void corrupt(String cause) {
    corruption = cause;
  }

  public boolean isListed() {
    return listed != UNLISTED;
  }

  /** The history's host says that the cluster has more of it than this node has yet seen. */
  boolean lacksListed() {
    return lacks(listed);
  }

  /** Whether some bytes up to this length have yet to come, and could be read if they did. */
  boolean lacks(long length) {
    return length > Math.max(confirmedBytes(), triedBytes());
  }

  boolean isReadToListedEnd() {
    return listed == readBytes() && confirmedBytes() <= readBytes();
  }

  @Nullable String lossCause() {
    return corruption.isEmpty() ? loss : "history is unreadable: " + corruption;
  }

  @Override
  void save(Saver out) {
    super.save(out.put(corruption));
  }

  @Override
  void load(Loader in) {
    corruption = in.nextText();
    super.load(in);
  }
}
