package io.cutwatch.checker;

import io.cutwatch.checker.HandOvers.Way;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * Prints what a hold costs under each form of watch, with each clause, way of handing over and
 * size. The argument is a pattern for the lines to time. The CPU time includes the index's.
 */
final class TimeForms {
  private static final int HOLDS = 24_000;
  private static final long PATIENCE_NANOS = 2_000_000_000L;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A watch that never holds with so many permits. 0 stands for all clients but one. */
  private record Form(String terms, int permits) {}

  private static final String PAIR = "held[$k]@$a AND held[$k]@$b";
  private static final List<Form> FORMS =
      List.of(
          new Form("unused@$a", 1),
          new Form(PAIR, 1),
          new Form(PAIR + " AND NOT busy@$a", 1),
          new Form(PAIR + " AND busy@$a", 1),
          new Form(PAIR + " AND busy@p0", 1),
          new Form(PAIR + " AND held[$k]@$c", 2),
          new Form("held[$k]@p0 AND held[$k]@p1", 1),
          new Form("write[$k]@$a AND held[$k]@$b", 4),
          new Form("write[$j]@$a AND write[$k]@$a AND $j != $k", 1),
          new Form("AT LEAST 2 held[$k]@p*", 1),
          new Form("AT LEAST 30 held[$k]@p*", 29),
          new Form("AT LEAST 3 held[$k]@p* AND busy@p0", 2),
          new Form("AT LEAST 3 held[$k]@p* AND NOT busy@p0", 2),
          new Form("ALL held[$k]@p*", 0),
          new Form("ALL held[0]@p*", 0),
          new Form("AT LEAST 1 write[$k]@p* AND AT LEAST 1 held[$k]@p*", 2));

  private TimeForms() {}

  public static void main(String[] args) {
    Pattern wanted = Pattern.compile(args[0]);
    for (Form form : FORMS) {
      for (Way way : Way.values()) {
        for (String clause : clausesFor(way)) {
          String name = way + " " + form.terms + clause;
          if (wanted.matcher(name).find()) {
            System.out.printf(
                "%s | %s | %s%n",
                time(form, clause, way, 40, 40), time(form, clause, way, 300, 400), name);
          }
        }
      }
    }
  }

  private static List<String> clausesFor(Way way) {
    return switch (way) {
      case STAMPS -> List.of("", " WITHIN 50ms", " FOR 1s", " WHILE ALIVE");
      case STAMPS_WITH_SKEW -> List.of(" WITHIN 50ms");
      case STAMPS_AFTER_KILLS -> List.of(" WHILE ALIVE");
      case CLOCK -> List.of(" WITHIN 50ms");
      case DOUBTS -> List.of("");
    };
  }

  private static String time(Form form, String clause, Way way, int clients, int keys) {
    var run = new ScriptedRun(256 << 20, form.terms + clause);
    int permits = form.permits == 0 ? clients - 1 : form.permits;
    var nanos = new AtomicLong();
    try {
      new HandOvers(way, clients, Math.max(4, keys / permits), permits)
          .play(
              run,
              HOLDS,
              check -> {
                long before = THREADS.getCurrentThreadCpuTime();
                check.run();
                if (nanos.addAndGet(THREADS.getCurrentThreadCpuTime() - before) > PATIENCE_NANOS) {
                  throw new CancellationException();
                }
              });
    } catch (CancellationException e) {
      return "%18s".formatted("too slow");
    }
    return "%5.1f us %6d %2d"
        .formatted(nanos.get() / 1e3 / HOLDS, run.checker.effort() / HOLDS, run.detections.size());
  }
}
