package io.cutwatch.checker.match.results;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Shortens the notes of a detection that is too large to store. Its proof stays whole. */
public final class Notes {
  private static final int FIRST_LIMIT = 512;
  private static final int LAST_LIMIT = 8;

  private Notes() {}

  /** Null if it does not fit even with no notes. */
  public static @Nullable Detection cutUntil(Predicate<Detection> fits, Detection whole) {
    Detection shorter = whole;
    for (int limit = FIRST_LIMIT; !fits.test(shorter); limit /= 2) {
      if (limit < LAST_LIMIT / 2) {
        return null;
      }
      shorter = cutTo(limit, whole);
    }
    return shorter;
  }

  private static Detection cutTo(int limit, Detection found) {
    return new Detection(
        found.watch(),
        found.instance(),
        found.bindings(),
        found.cut().stream().map(entry -> cutTo(limit, entry)).toList(),
        found.join(),
        found.overlappedOnWallClock(),
        found.allAlive(),
        found.exitsCounted(),
        found.afterGaps());
  }

  private static CutEntry cutTo(int limit, CutEntry entry) {
    String note = limit < LAST_LIMIT ? null : entry.note();
    if (note != null && note.codePointCount(0, note.length()) > limit) {
      note = note.substring(0, note.offsetByCodePoints(0, limit)) + "...";
    }
    return entry.copy().note(note).make();
  }
}
