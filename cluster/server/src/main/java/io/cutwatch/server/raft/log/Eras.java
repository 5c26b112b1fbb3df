package io.cutwatch.server.raft.log;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Where each era of a log begins. An era is a range of terms. Voters that may have been restored go
 * on in a new one, so the entries that a restore has lost can be told from those that took their
 * places, long after these have left the log.
 *
 * @param byFirstIndex it starts after a snapshot that an older release has taken
 */
public record Eras(NavigableMap<Long, Long> byFirstIndex, Terms terms) {
  static final Eras NONE = new Eras(new TreeMap<>(), Terms.NONE);
  static final long UNKNOWN = -1;

  private static final String FILE = "eras";
  private static final long TERMS = 100_000;
  private static final long ERAS_TO_SKIP = 10;

  /** Releases up to 0.4.0 stored no terms. */
  public Eras {
    terms = Objects.requireNonNullElse(terms, Terms.NONE);
  }

  public static long of(long term) {
    return term / TERMS;
  }

  /** The last era that a user may ask for. It moves on, so that another can always follow. */
  public static long lastToChoose() {
    return Long.MAX_VALUE / TERMS / 4 + System.currentTimeMillis();
  }

  public static long firstTermOf(long era) {
    return era * TERMS;
  }

  /**
   * A term far beyond this era. Only the clock keeps two restores of one backup from choosing the
   * same.
   */
  public static long termBeyond(long era) {
    return firstTermOf(Math.max(era + ERAS_TO_SKIP, System.currentTimeMillis()));
  }

  /** Whether two logs that have these eras at one index have parted before it. */
  public static boolean differ(long era, long other) {
    return era != other && era != UNKNOWN && other != UNKNOWN;
  }

  long at(long index) {
    Map.Entry<Long, Long> begun = byFirstIndex.floorEntry(index);
    return begun == null ? UNKNOWN : begun.getValue();
  }

  /** Whether this log is known to lack any entry of another, up to this index. */
  public boolean lacks(Terms other, long index) {
    long term = other.at(index);
    return (term != UNKNOWN && differ(at(index), of(term))) || terms.differBy(index, other);
  }

  /**
   * Whether this log has a later term of the same era. Its leader was elected by voters that had
   * forgotten nothing, so it had all that was committed before.
   */
  public boolean hasSuccessorOf(long term) {
    return terms.firstAfter(term).stream().anyMatch(next -> of(next) == of(term));
  }

  /** The eras once the log has this entry too. */
  Eras with(Position entry, byte[] content) {
    NavigableMap<Long, Long> begun = byFirstIndex;
    if (at(entry.index()) != of(entry.term())) {
      begun = new TreeMap<>(begun);
      begun.put(entry.index(), of(entry.term()));
    }
    return new Eras(begun, terms.with(entry, content));
  }

  static Eras read(Path snapshot) throws IOException {
    Path file = snapshot.resolve(FILE);
    return Files.notExists(file) ? NONE : Codec.decode(CheckedFile.read(file), Eras.class);
  }

  void write(Path snapshot) throws IOException {
    CheckedFile.write(snapshot.resolve(FILE), Codec.encode(this));
  }
}
