package io.cutwatch.kafka;

import io.cutwatch.kafka.ReleaseStamps.Release;

/**
 * A release's stamp as it is stored, with what tells a successor whether to count it as news.
 *
 * <pre>
 * nothing, "lost:", or the wall clock's milliseconds and ":" | stamp
 * </pre>
 */
final class StampWord {
  private static final String AFTER_LOSS = "lost:";

  private StampWord() {}

  static String of(String stamp, Release how) {
    return switch (how) {
      case LOST -> AFTER_LOSS + stamp;
      case REVOKED, UNFINISHED -> System.currentTimeMillis() + ":" + stamp;
      case CLOSED -> stamp;
    };
  }

  static String stampIn(String word) {
    return word.substring(word.indexOf(':') + 1);
  }

  /**
   * Whether a stamp that arrived after an assignment is of the release that led to it. If not, its
   * member was expelled, which it may not know. Only clocks can tell, and they have half a second
   * to spare: a member waits that long for its write before it lets its partitions go.
   */
  static boolean ledToAssignmentAt(long assignedMs, String word) {
    int colon = word.indexOf(':');
    if (colon < 0) {
      return true;
    }
    String time = word.substring(0, colon);
    return time.matches("[0-9]{1,18}") && Long.parseLong(time) < assignedMs;
  }
}
