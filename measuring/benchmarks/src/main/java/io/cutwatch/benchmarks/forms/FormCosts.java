package io.cutwatch.benchmarks.forms;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * Prints what matching costs for each change, as counted effort and nanoseconds of CPU, and fails
 * on a wrong verdict. Arguments: patterns for the names of the {@link Forms} and of the {@link
 * Shape}s, and optionally the rate, each process's chatter and the seconds to measure.
 */
public final class FormCosts {
  /**
   * A play is given up after so much CPU time for each unit of its rate and millisecond measured.
   */
  private static final long MOST_NANOS = 750;

  private FormCosts() {}

  public static void main(String[] args) {
    Size small =
        args.length > 2
            ? Size.SMALL.withRate(Integer.parseInt(args[2])).withChatter(Integer.parseInt(args[3]))
            : Size.SMALL;
    long millis = args.length > 2 ? 1_000 * Long.parseLong(args[4]) : 2_000;
    List<Shape> shapes =
        Arrays.stream(Shape.values()).filter(shape -> nameOf(shape).matches(args[1])).toList();
    System.out.printf("%-18s", "effort / ns");
    shapes.forEach(shape -> System.out.printf(" %13s", nameOf(shape)));
    for (Form form : Forms.ALL) {
      if (form.name().matches(args[0])) {
        System.out.printf("%n%-18s", form.name());
        shapes.forEach(shape -> System.out.printf(" %13s", measure(form, shape, small, millis)));
      }
    }
    System.out.println();
  }

  private static String nameOf(Shape shape) {
    return shape.name().toLowerCase(Locale.ROOT);
  }

  private static String measure(Form form, Shape shape, Size small, long millis) {
    Play play = form.start(shape.of(small));
    play.mostNanos = MOST_NANOS * small.rate() * millis;
    try {
      Play.Cost cost = shape.measure(play, millis);
      if (!play.finish() || !play.detections.isEmpty()) {
        throw new AssertionError(
            "%s found %s, and ended with %s"
                .formatted(form.name(), play.detections.stream().findFirst(), play.conclusions));
      }
      return "%.0f/%.0f".formatted(cost.effort(), cost.nanos());
    } catch (Play.TooCostlyException e) {
      return "quit at %.1f s".formatted(play.service.micros() / 1e6);
    }
  }
}
