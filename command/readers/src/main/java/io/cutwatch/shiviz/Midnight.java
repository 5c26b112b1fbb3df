package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives a day to times that have none. On the dial of a day, the log starts after the longest
 * stretch that does not lie between an event and one that follows it.
 */
final class Midnight {
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

  /** A smaller step back is a clock's error or the end of summer time, and not a day's wait. */
  private static final long STEP_BACK_MICROS = TimeUnit.HOURS.toMicros(2);

  /** A larger one is rather a long wait within one day. */
  private static final long STEP_BACK_OVER_MIDNIGHT_MICROS = TimeUnit.MINUTES.toMicros(5);

  /**
   * A log that nothing takes across midnight, and that is silent for so long there, is of one day.
   */
  private static final long NIGHT_MICROS = TimeUnit.HOURS.toMicros(2);

  private final long[] dial;

  /**
   * How many more steps cross the stretch before each time of the dial than the one before that.
   */
  private final int[] crossings;

  private Midnight(List<Event> events, boolean comparesHosts) {
    dial = events.stream().mapToLong(Midnight::timeOfDay).sorted().distinct().toArray();
    crossings = new int[dial.length + 1];
    Map<Integer, Event> latest = new HashMap<>();
    for (Event event : events) {
      Event previous = latest.put(event.host, event);
      if (previous != null) {
        step(previous, event);
      }
      for (Event sender : event.senders) {
        if (!sender.isMissing() && (comparesHosts || !mayHaveChangedZone(sender, event))) {
          step(sender, event);
        }
      }
    }
  }

  /**
   * Moves the times after midnight to the next day. Each event must come after its causes.
   *
   * @param comparesHosts a watch compares the hosts' times, and so takes them to be of one zone
   */
  static void pass(List<Event> order, boolean comparesHosts) {
    List<Event> events = order.stream().filter(event -> !event.isMissing()).toList();
    if (!events.isEmpty()) {
      long start = new Midnight(events, comparesHosts).start();
      events.forEach(event -> event.micros = start + forward(start, timeOfDay(event)));
    }
  }

  private static boolean mayHaveChangedZone(Event sender, Event receiver) {
    return forward(timeOfDay(sender), timeOfDay(receiver)) >= DAY_MICROS / 2;
  }

  private void step(Event from, Event to) {
    int first = Arrays.binarySearch(dial, timeOfDay(from));
    int last = Arrays.binarySearch(dial, timeOfDay(to));
    long mostBack = last <= first ? STEP_BACK_MICROS : STEP_BACK_OVER_MIDNIGHT_MICROS;
    boolean back = forward(dial[last], dial[first]) <= mostBack;
    cross(back ? last : first, back ? first : last);
  }

  private void cross(int from, int to) {
    crossings[from + 1]++;
    crossings[to + 1]--;
    crossings[0] += from > to ? 1 : 0;
  }

  private long start() {
    long start = -1;
    long longest = -1;
    int steps = 0;
    for (int i = 0; i < dial.length; i++) {
      steps += crossings[i];
      long stretch = forward(dial[Math.floorMod(i - 1, dial.length)], dial[i]);
      if (steps == 0 && i == 0 && stretch > NIGHT_MICROS) {
        return dial[0];
      }
      if (steps == 0 && stretch > longest) {
        start = dial[i];
        longest = stretch;
      }
    }
    if (start < 0) {
      throw new BadInputException(
          "--time-format has no date, and the log's times go round the whole day, or are of"
              + " several time zones; give a format and an expression that have the date and zone");
    }
    return start;
  }

  private static long timeOfDay(Event event) {
    return Math.floorMod(event.micros, DAY_MICROS);
  }

  private static long forward(long from, long to) {
    return Math.floorMod(to - from, DAY_MICROS);
  }
}
