package io.cutwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a reader was given. A new or restored cluster gives the sequence numbers to other
 * detections, so a reader that went on from the number alone would skip some.
 *
 * @param start the sequence number after which the reader began
 * @param mark tells the last detection from another of its number; null if any will do
 * @param digest does the same for all since the start, as a restored cluster may find the last one
 *     again; null if any will do. {@code notify} stores both
 */
public record Bookmark(long start, long sequence, @Nullable String mark, @Nullable Long digest) {
  private static final int PAGE = 1_000;

  /** Reads a run's detections, as {@link Debugger#detections} does. */
  public interface Pages<E extends Exception> {
    List<Reported> read(long afterSequence, int limit) throws E;
  }

  /** For a reader that has been given nothing yet. */
  public static Bookmark startingAfter(long sequence) {
    return new Bookmark(sequence, sequence, null, 0L);
  }

  /** For one that passes over this detection and all before it. */
  public static Bookmark skippingTo(Reported last) {
    return new Bookmark(0, last.sequence(), markOf(last).toString(), null);
  }

  public Bookmark then(Reported next) {
    UUID nextMark = markOf(next);
    Long nextDigest = digest == null ? null : digest * 31 + nextMark.getMostSignificantBits();
    return new Bookmark(start, next.sequence(), nextMark.toString(), nextDigest);
  }

  private static UUID markOf(Reported reported) {
    Detection detection = reported.detection();
    var text = new StringBuilder(detection.watch()).append(' ').append(detection.instance());
    for (CutEntry entry : detection.cut()) {
      text.append(' ').append(entry.history()).append(' ').append(entry.from());
      text.append(' ').append(entry.startMicros());
    }
    return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8));
  }

  /**
   * A quick look, at the last detection alone. Ask after reading on and before using what was read,
   * as a restore may come in between.
   */
  public <E extends Exception> boolean lastWasTakenBack(Pages<E> pages) throws E {
    return sequence > start
        && pages.read(sequence - 1, 1).stream().map(Bookmark::skippingTo).noneMatch(this::endsLike);
  }

  /**
   * Reads all since the start again.
   *
   * @return this bookmark with nothing left unknown, or null if any detection was taken back
   */
  public <E extends Exception> @Nullable Bookmark reread(Pages<E> pages) throws E {
    Bookmark found = startingAfter(start);
    while (found.sequence < sequence) {
      long before = found.sequence;
      for (Reported each : pages.read(before, (int) Math.min(PAGE, sequence - before))) {
        found = found.then(each);
      }
      if (found.sequence <= before) {
        return null;
      }
    }
    return endsLike(found) && (digest == null || digest.equals(found.digest)) ? found : null;
  }

  private boolean endsLike(Bookmark found) {
    return found.sequence == sequence && (mark == null || mark.equals(found.mark));
  }

  /** As {@link #lastWasTakenBack}, for a reader that cannot start over. */
  public <E extends Exception> void requireLastKept(String run, Pages<E> pages) throws E {
    if (lastWasTakenBack(pages)) {
      throw takenBack(run);
    }
  }

  /** As {@link #reread}, for a reader that cannot start over. */
  public <E extends Exception> void requireAllKept(String run, Pages<E> pages) throws E {
    if (reread(pages) == null) {
      throw takenBack(run);
    }
  }

  private BadInputException takenBack(String run) {
    return new BadInputException(
        "run %s no longer has the detections up to %d as they were delivered, as in a new or restored cluster; follow it from the start"
            .formatted(run, sequence));
  }
}
