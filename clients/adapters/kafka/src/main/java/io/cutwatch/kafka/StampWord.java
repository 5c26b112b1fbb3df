package io.cutwatch.kafka;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An owner's stamp as it is stored, with what tells a successor whether to count it as news.
 *
 * <pre>
 * nothing, or the wall clock's milliseconds and ":" | stamp
 * </pre>
 */
final class StampWord {
  private static final Pattern TIME = Pattern.compile("([0-9]{1,18}):");

  /** How far the manual lets the hosts' clocks differ. */
  private static final long MOST_SKEW_MS = 500;

  private StampWord() {}

  static String dated(String stamp) {
    return System.currentTimeMillis() + ":" + stamp;
  }

  static String stampIn(String word) {
    return word.substring(word.indexOf(':') + 1);
  }

  /**
   * Whether a stamp that arrived after an assignment is of a release that came before it. If not,
   * its member was expelled, which it may not know. Only clocks can tell, and they have half a
   * second to spare: a member waits that long for its write before it lets its partitions go.
   */
  static boolean ledToAssignmentAt(long assignedMs, String word) {
    return timeIn(word) < assignedMs;
  }

  /**
   * Whether a stamp that the first read found was taken while that read was out, and so by an
   * expelled member. A clean release may be only just older than the assignment, so the clocks need
   * leeway. A time after the answer shows a clock that is ahead, and proves nothing.
   */
  static boolean wasTakenDuringRead(long assignedMs, long answeredMs, String word) {
    long takenMs = timeIn(word);
    return takenMs > assignedMs + MOST_SKEW_MS && takenMs <= answeredMs;
  }

  /** 0 if it has none. */
  private static long timeIn(String word) {
    Matcher time = TIME.matcher(word);
    return time.lookingAt() ? Long.parseLong(time.group(1)) : 0;
  }
}
