package io.cutwatch.checker.index;

/**
 * One matcher's way through the changes that a {@link Rereading} lists from now on. That costs what
 * new history does, where a scan of each history costs several times as much.
 */
public final class RereadChanges {
  public final ChangeLogs logs;
  public final ChangeCursor cursor;

  private final Revisit revisit;
  private final Rereading rereading;
  private long passedVersion;
  private long passedTime;

  RereadChanges(Revisit revisit, Rereading rereading, Runnable wake) {
    this.revisit = revisit;
    this.rereading = rereading;
    logs = rereading.changes;
    cursor = logs.newCursor(wake);
    passAll();
  }

  /** Whether the cursor will get no more, or has lost some. */
  public boolean isOver() {
    return !revisit.goesOnWith(rereading) || cursor.hasMissed();
  }

  /** A pass that read nothing counts too: the rereading goes on only if its matchers keep up. */
  public boolean hasNews() {
    return passedVersion != logs.version() || passedTime != rereading.timeAfterPasses(0);
  }

  public void passAll() {
    cursor.passAll();
    passedVersion = logs.version();
    passedTime = rereading.timeAfterPasses(0);
  }

  /** About how far all histories had been read at the last {@link #passAll}. */
  public long passedTime() {
    return passedTime;
  }

  public long timeAfterPasses(int count) {
    return rereading.timeAfterPasses(count);
  }

  /** The history's events after this time have yet to be listed, and will be. */
  public long listedTime(int timeline) {
    return rereading.timeReached(timeline);
  }

  /** The same as a position, or less. */
  public long listedPosition(int timeline) {
    return rereading.positionReached(timeline);
  }

  /** Whether the history's events up to its {@link #listedTime} are just so many. */
  public boolean endsAt(int timeline, long position) {
    return position == listedPosition(timeline) && listedTime(timeline) > rereading.log.startTime;
  }

  public void noteUse(int timeline) {
    rereading.noteUse(timeline);
  }

  /** Call in each turn, so that the rereading neither waits in vain nor runs ahead. */
  public void matcherIsAt(long time) {
    if (!isOver()) {
      revisit.walkFrom(time, 0);
    }
  }
}
