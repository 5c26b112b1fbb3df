package io.cutwatch.kafka;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An owner's stamp as it is stored, with what tells a successor whether to count it as news.
 *
 * <p>It carries the stamps that it replaced, for a successor that refuses it as too late.
 *
 * <pre>
 * word:  entry, then "," and an entry for each stamp that it replaced
 * entry: nothing, or the wall clock's milliseconds and ":" | stamp
 * </pre>
 */
final class StampWord {
  /** Is stored in place of stamps that do not fit. It is a damaged one, and so its reader's gap. */
  static final String UNREADABLE = "AA";

  private static final String SEPARATOR = ",";
  private static final Pattern TIME = Pattern.compile("([0-9]{1,18}):");

  /** How far the manual lets the hosts' clocks differ. */
  private static final long MOST_SKEW_MS = 500;

  private StampWord() {}

  static String dated(String stamp) {
    return System.currentTimeMillis() + ":" + stamp;
  }

  static String of(String entry, List<String> replaced) {
    return Stream.concat(Stream.of(entry), replaced.stream())
        .collect(Collectors.joining(SEPARATOR));
  }

  static String ownEntry(String word) {
    return word.split(SEPARATOR, 2)[0];
  }

  /** With a gap in place of the stamps that it replaced. */
  static String shortened(String word) {
    return word.contains(SEPARATOR) ? of(ownEntry(word), List.of(UNREADABLE)) : word;
  }

  /** Its own entry if that counts, or else those of the others that do. */
  static Stream<String> entriesThatCount(String word, Predicate<String> counts) {
    String own = ownEntry(word);
    return counts.test(own) ? Stream.of(own) : Stream.of(word.split(SEPARATOR)).filter(counts);
  }

  static String stampIn(String entry) {
    return entry.substring(entry.indexOf(':') + 1);
  }

  /**
   * Whether a stamp that arrived after an assignment is of a release that came before it. If not,
   * its member was expelled, which it may not know. Only clocks can tell, and they have half a
   * second to spare: a member waits that long for its write before it lets its partitions go.
   */
  static boolean ledToAssignmentAt(long assignedMs, String entry) {
    return timeIn(entry) < assignedMs;
  }

  /**
   * Whether a stamp that the first read found was taken while that read was out, and so by an
   * expelled member. A clean release may be only just older than the assignment, so the clocks need
   * leeway. A time after the answer shows a clock that is ahead, and proves nothing.
   */
  static boolean wasTakenDuringRead(long assignedMs, long answeredMs, String entry) {
    long takenMs = timeIn(entry);
    return takenMs > assignedMs + MOST_SKEW_MS && takenMs <= answeredMs;
  }

  /** 0 if it has none. */
  private static long timeIn(String entry) {
    Matcher time = TIME.matcher(entry);
    return time.lookingAt() ? Long.parseLong(time.group(1)) : 0;
  }
}
