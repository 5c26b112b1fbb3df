package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.BlockPool;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.bytes.Coverage;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.bytes.RecentBytes;
import io.cutwatch.store.bytes.RecoveredBytes;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The confirmed bytes that a store keeps of one group of a run, whichever streams brought them. Its
 * methods are thread-safe, and its plain fields are for the store's thread.
 */
public final class Partition {
  public final RunStorage run;
  public final int group;
  public final Coverage coverage = new Coverage();
  public final RecoveredBytes recovered = new RecoveredBytes();
  public final ReadBack readBack = new ReadBack();
  public final RecentBytes recent;
  public final Segments segments;
  public final SegmentFiles files;

  /** How often it has lost bytes, after which it may lack what its peers offered before. */
  public final AtomicInteger losses = new AtomicInteger();

  public boolean belongsHere;

  /** Whether a trim has come since its segments were last looked at. */
  public boolean trimmed;

  public long repairAgainAtMillis;

  private long toldMirrorVersion;

  public Partition(
      RunStorage run,
      int group,
      Disk disk,
      StoreLimits limits,
      BlockPool pool,
      DirectoryCache directories,
      SetAside setAside) {
    this.run = run;
    this.group = group;
    coverage.forget(run.forgotten);
    recent = new RecentBytes(pool, coverage);
    segments = new Segments(disk, directories);
    files = new SegmentFiles(this, disk, limits, directories, setAside);
  }

  /** Does the whole read, and returns true, if that needs only segments, and they are sound. */
  boolean readIfFiled(Read read) {
    if (segments.firstMissing(read.history, read.from) < read.to) {
      return false;
    }
    try {
      segments.read(read);
    } catch (IOException mayBeInMemory) {
      return false;
    }
    return read.isDone();
  }

  /** Fills in what it has. */
  void read(Read read) throws IOException {
    // Bytes move from memory to the segments, so in this order none is missed.
    recent.read(read);
    segments.read(read);
    if (!read.isDone()) {
      recent.transpose();
      recent.read(read);
      segments.read(read);
    }
  }

  /** How far each of its histories goes. */
  public List<Copy> copies() {
    recent.transpose();
    return coverage.copies();
  }

  /**
   * A hole that is filled can make a history longer here than any page or peer has said. For the
   * store's thread.
   */
  public void tellMirror() {
    Mirror mirror = run.mirror;
    if (mirror != null) {
      long before = toldMirrorVersion;
      toldMirrorVersion = coverage.version();
      coverage
          .changedSince(before)
          .forEach(each -> mirror.raise(each.history(), each.length(), 0, each.behindHoles()));
    }
  }

  /** Call on the store's thread when the mirror is new, or has forgotten what it was told. */
  public void retellMirror() {
    toldMirrorVersion = 0;
  }

  /** Works out its coverage afresh. Call after loading its segments, or losing some. */
  public void recount() {
    readBack.startOver();
    synchronized (recent) {
      synchronized (segments) {
        synchronized (coverage) {
          coverage.clear();
          segments.cover(coverage);
          recent.cover(coverage);
          run.starts.forEach(
              (history, start) -> {
                if (Placement.groupOf(history) == group) {
                  coverage.add(history, 0, start, 0);
                }
              });
        }
      }
    }
    losses.incrementAndGet();
  }

  /** Call when the run has forgotten further histories. */
  public void forget() {
    coverage.forget(run.forgotten);
    readBack.bytes().forget(run.forgotten);
    segments.forget(run.forgotten);
    trimmed = true;
  }

  /** Whether bytes from this offset on lie behind a hole that lasts, and so are not kept. */
  public boolean isCutOff(long history, long offset) {
    Map<Long, Long> holes = run.lastingHoles;
    return !holes.isEmpty()
        && offset > holes.getOrDefault(history, Long.MAX_VALUE)
        && offset > coverage.firstMissing(history, 0);
  }

  /** Whether its segments have all of a range that is not trimmed. */
  boolean hasFiled(Message.Range range) {
    long from = Math.max(range.offset(), run.start(range.history()));
    return segments.firstMissing(range.history(), from) >= range.offset() + range.length();
  }

  /** Whether its segments have all of a history up to a length that is not trimmed. */
  public boolean hasFiled(long history, long length) {
    return segments.firstMissing(history, run.start(history)) >= length;
  }

  public Message.Holding holding(Coverage.Length of, boolean verifiedToo) {
    return new Message.Holding(
        of.history(),
        run.start(of.history()),
        of.length(),
        of.aliveMicros(),
        of.behindHoles(),
        verifiedToo ? readBack.bytes().extents(of.history()) : List.of());
  }

  public long diskBytes() {
    return segments.all().stream().mapToLong(Segment::bytes).sum();
  }
}
