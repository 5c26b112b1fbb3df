package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.Memtable;
import io.cutwatch.store.disk.DamageException;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.StoreLimits;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes, merges, mends and deletes the segments of one partition. Every call blocks on the disk,
 * and they come one at a time. One that throws has changed nothing that readers see.
 */
public final class SegmentFiles {
  /** Fills a new segment. */
  public interface Source {
    void writeTo(SegmentWriter segment) throws IOException;
  }

  private record Extent(SegmentReader reader, int index) {
    long history() {
      return reader.directory.histories[index];
    }

    long offset() {
      return reader.directory.offsets[index];
    }
  }

  /** A segment is written again once one part in so many is trimmed. */
  private static final int TRIMMED_SHARE = 4;

  private final Partition partition;
  private final Segments segments;
  private final Disk disk;
  private final StoreLimits limits;
  private final DirectoryCache directories;
  private final SetAside setAside;
  private long nextNumber;

  /** A failed write has left its draft, since removing that failed too. */
  private @Nullable Segment halfWritten;

  SegmentFiles(
      Partition partition,
      Disk disk,
      StoreLimits limits,
      DirectoryCache directories,
      SetAside setAside) {
    this.partition = partition;
    this.segments = partition.segments;
    this.disk = disk;
    this.limits = limits;
    this.directories = directories;
    this.setAside = setAside;
  }

  /** Takes the files found at the start, and removes those whose place a merge had taken. */
  public void load(List<Segment> found) throws IOException {
    List<Segment> sorted = new ArrayList<>(found);
    sorted.sort(
        Comparator.comparingLong(Segment::last).thenComparingLong(Segment::number).reversed());
    Deque<Segment> kept = new ArrayDeque<>();
    for (Segment segment : sorted) {
      nextNumber = Math.max(nextNumber, segment.number() + 1);
      Segment later = kept.peekFirst();
      if (later == null || later.first() > segment.first() || later.number() <= segment.number()) {
        kept.addFirst(segment);
      } else if (setAsideIfDamaged(later)) {
        kept.removeFirst();
        kept.addFirst(segment);
      } else {
        disk.delete(segment.file());
      }
    }
    install(List.copyOf(kept));
  }

  /** Moves all that is in memory into a segment. */
  public void fileRecent() throws IOException {
    Memtable left = partition.recent.frozen();
    if (left != null) {
      file(left);
    }
    file(partition.recent.freeze());
  }

  private void file(Memtable frozen) throws IOException {
    add(segment -> frozen.forEach(segment::addUnlessFiled));
    partition.recent.dropFrozen();
  }

  /** Adds a segment of confirmed bytes, unless others have them all. */
  public void add(Source source) throws IOException {
    Segment made = write(disk, nextNumber, nextNumber, source);
    if (made != null) {
      SegmentDirectory directory;
      try {
        directory = SegmentDirectory.load(disk, made);
      } catch (IOException e) {
        disk.delete(made.file()); // Or each retry would leave one more.
        throw e;
      }
      segments.add(made, directory);
      directory.cover(partition.coverage);
    }
  }

  private @Nullable Segment write(Disk target, long first, long last, Source source)
      throws IOException {
    if (halfWritten != null) {
      disk.delete(halfWritten.file() + Segment.DRAFT_SUFFIX);
      halfWritten = null;
    }
    var segment =
        new Segment(partition.run.directory, partition.group, first, last, nextNumber++, 0);
    try (var writer = new SegmentWriter(target, limits.blockBytes(), partition, segment)) {
      source.writeTo(writer);
      return writer.finish();
    } catch (IOException e) {
      halfWritten = e.getSuppressed().length > 0 ? segment : null;
      throw e;
    }
  }

  /**
   * The last segments, if they are many and small and a merge would make each several times larger.
   * So a byte is copied only a few times. Any thread may ask, and it does not block.
   */
  public List<Segment> mergeable() {
    List<Segment> all = segments.all();
    int from = all.size();
    long sum = 0;
    long largest = 0;
    for (int i = all.size() - 1; i >= 0 && sum < limits.maxLogBytes(); i--) {
      sum += all.get(i).bytes();
      largest = Math.max(largest, all.get(i).bytes());
      if (largest >= limits.fullSegmentBytes()) {
        break;
      }
      boolean worthwhile =
          all.size() - i >= limits.mergeWidth() && sum / largest > limits.mergeWidth() / 4;
      from = worthwhile ? i : from;
    }
    return all.subList(from, all.size());
  }

  /**
   * Replaces neighbouring segments by one with all their bytes that are not trimmed. If one of them
   * is damaged, it only becomes a suspect.
   */
  public void rewrite(List<Segment> old) throws IOException {
    rewrite(old, disk);
  }

  /** Rewrites a {@link #bloated} segment. That makes room, so it must work on a full disk. */
  public void shrink(Segment bloated) throws IOException {
    rewrite(List.of(bloated), disk.forFreeing());
  }

  private void rewrite(List<Segment> old, Disk target) throws IOException {
    List<Segment> next = new ArrayList<>(segments.all());
    int at = Collections.indexOfSubList(next, old);
    if (at < 0) {
      return;
    }
    Segment made;
    try {
      made =
          write(
              target,
              old.get(0).first(),
              old.get(old.size() - 1).last(),
              writer -> copy(old, writer));
    } catch (DamageException e) {
      segments.suspects.addAll(old);
      return;
    }
    next.subList(at, at + old.size()).clear();
    if (made != null) {
      next.add(at, made);
    }
    if (hasFiledWhatIsCutOff()) {
      install(next);
    } else {
      segments.replace(next, null);
    }
    delete(old);
  }

  private boolean hasFiledWhatIsCutOff() {
    return partition.run.lastingHoles.entrySet().stream()
        .anyMatch(hole -> segments.nextStart(hole.getKey(), hole.getValue()) < Long.MAX_VALUE);
  }

  private void copy(List<Segment> old, SegmentWriter writer) throws IOException {
    List<Extent> extents = new ArrayList<>();
    for (Segment segment : old) {
      var reader = new SegmentReader(disk, segment.file(), directories.of(segment), true);
      IntStream.range(0, reader.directory.size()).forEach(i -> extents.add(new Extent(reader, i)));
    }
    extents.sort(Comparator.comparingLong(Extent::history).thenComparingLong(Extent::offset));
    for (Extent extent : extents) {
      long history = extent.history();
      extent
          .reader()
          .read(
              extent.index(),
              partition.run.start(history),
              Long.MAX_VALUE,
              (offset, bytes, start, length) -> writer.add(history, offset, bytes, start, length));
    }
  }

  /** Reads all of a segment, unless it has gone, and sets it aside if that fails. */
  public void check(Segment segment) throws IOException {
    if (segments.all().contains(segment) && setAsideIfDamaged(segment)) {
      install(segments.all().stream().filter(each -> !each.equals(segment)).toList());
    }
    segments.suspects.remove(segment);
  }

  /** As {@link #check}, and adds a sound segment to the partition's {@link ReadBack}. */
  public void readBack(Segment segment) throws IOException {
    long starts = partition.readBack.starts();
    check(segment);
    if (segments.all().contains(segment)) {
      SegmentDirectory directory = directories.of(segment);
      partition.readBack.add(segment, directory, starts);
      directory.cover(
          partition.coverage); // Followers are told of the histories that it marks as changed.
    }
  }

  private boolean setAsideIfDamaged(Segment segment) throws IOException {
    try {
      var reader =
          new SegmentReader(disk, segment.file(), SegmentDirectory.load(disk, segment), true);
      for (int i = 0; i < reader.directory.size(); i++) {
        reader.read(i, 0, Long.MAX_VALUE, (offset, bytes, start, length) -> {});
      }
      return false;
    } catch (DamageException e) {
      setAside(segment, e);
      return true;
    }
  }

  private void setAside(Segment segment, DamageException cause) throws IOException {
    segments.suspects.add(segment); // If a later step fails, its check takes it out of the index.
    directories.remove(segment);
    setAside.add(segment, cause);
  }

  /** The segments that have enough trimmed bytes to be worth writing again. */
  public List<Segment> bloated() throws IOException {
    List<Segment> bloated = new ArrayList<>();
    for (Segment segment : segments.all()) {
      try {
        SegmentDirectory directory = directories.of(segment);
        long all = 0;
        long trimmed = 0;
        boolean hasForgotten = false;
        for (int i = 0; i < directory.size(); i++) {
          long before = partition.run.start(directory.histories[i]) - directory.offsets[i];
          all += directory.lengths[i];
          hasForgotten |= partition.run.isForgotten(directory.histories[i]);
          trimmed +=
              partition.isCutOff(directory.histories[i], directory.offsets[i])
                  ? directory.lengths[i]
                  : Math.max(0, Math.min(directory.lengths[i], before));
        }
        // Bytes must not outlast the memory that their history was forgotten.
        if (trimmed * TRIMMED_SHARE >= all || hasForgotten) {
          bloated.add(segment);
        }
      } catch (DamageException e) {
        segments.suspects.add(segment);
      }
    }
    return bloated;
  }

  /** Makes the index forget the trimmed bytes that a rewrite has left out. */
  public void reindex() throws IOException {
    install(segments.all());
  }

  /** Gives up some segments. */
  public void drop(List<Segment> old) throws IOException {
    Set<Segment> dropped = Set.copyOf(old);
    install(segments.all().stream().filter(each -> !dropped.contains(each)).toList());
    delete(old);
  }

  /** Makes these the segments, less those that cannot be read, and indexes them afresh. */
  private void install(List<Segment> next) throws IOException {
    SegmentIndex index = new SegmentIndex();
    List<Segment> sound = new ArrayList<>();
    for (Segment segment : next) {
      try {
        index.add(segment, SegmentDirectory.load(disk, segment));
        sound.add(segment);
      } catch (DamageException e) {
        setAside(segment, e);
      }
    }
    segments.replace(sound, index);
    partition.recount();
  }

  private void delete(List<Segment> old) throws IOException {
    for (Segment segment : old) {
      directories.remove(segment);
      disk.delete(segment.file());
    }
  }
}
