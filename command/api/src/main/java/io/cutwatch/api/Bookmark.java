package io.cutwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The last detection that a reader was given. A new or restored cluster gives its sequence number
 * to another, so a reader that went on from the number alone would skip detections.
 *
 * @param mark tells it from another of that number; null if any will do. {@code notify} stores it
 */
public record Bookmark(long sequence, @Nullable String mark) {
  /** Reads a run's detections, as {@link Debugger#detections} does. */
  public interface Pages<E extends Exception> {
    List<Reported> read(long afterSequence, int limit) throws E;
  }

  public static Bookmark at(Reported reported) {
    Detection detection = reported.detection();
    var text = new StringBuilder(detection.watch()).append(' ').append(detection.instance());
    for (CutEntry entry : detection.cut()) {
      text.append(' ').append(entry.history()).append(' ').append(entry.from());
      text.append(' ').append(entry.startMicros());
    }
    String mark = UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8)).toString();
    return new Bookmark(reported.sequence(), mark);
  }

  /** Ask after reading on and before using what was read, as a restore may come in between. */
  public <E extends Exception> boolean wasTakenBack(Pages<E> pages) throws E {
    return pages.read(sequence - 1, 1).stream()
        .noneMatch(found -> mark == null ? found.sequence() == sequence : equals(at(found)));
  }

  /** The same, for a reader that cannot start over. */
  public <E extends Exception> void requireKept(String run, Pages<E> pages) throws E {
    if (wasTakenBack(pages)) {
      throw new BadInputException(
          "run %s no longer has detection %d as it was delivered, as in a new or restored cluster; follow it from the start"
              .formatted(run, sequence));
    }
  }
}
