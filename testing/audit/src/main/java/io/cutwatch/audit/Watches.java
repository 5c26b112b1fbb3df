package io.cutwatch.audit;

import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the audit asks about its {@link Application}. */
final class Watches {
  private static final long AN_HOUR_MICROS = 3_600_000_000L;

  private static final long TEN_SECONDS_MICROS = 10_000_000;

  /** A key that no token has. Processes take it when a scenario tells them to. */
  static final String CLAIMED = "claimed";

  static final Watch DOUBLE_LOCK = pair("double-lock", "lock");

  static final Watch DOUBLE_SAFE = pair("double-safe", "safe");

  static final List<Watch> LIVE =
      List.of(
          DOUBLE_LOCK,
          DOUBLE_SAFE,
          watch("two-batons", null, on("baton", "app-a"), on("baton", "app-e")),
          watch("all-batons", null, new Term(true, false, "baton", null, "app-*")),
          watch("all-lead", null, new Term(true, false, "lead", null, "app-*")),
          watch("two-leads", AN_HOUR_MICROS, on("lead", "app-b"), on("lead", "app-e")),
          watch(
              "close-claims",
              TEN_SECONDS_MICROS,
              new Term(false, false, "lock", CLAIMED, "app-a"),
              new Term(false, false, "lock", CLAIMED, "app-b")),
          watch(
              "split-brain",
              null,
              on("lead", "app-a"),
              on("lead", "app-c"),
              new Term(false, true, "busy", null, "app-d")));

  /**
   * Mostly added after all faults, so that they must be answered from what the stores still hold.
   */
  static final List<Watch> LATE = List.of(pair("late-lock", "lock"), pair("late-safe", "safe"));

  static final String LATE_PREFIX = "late-";

  /** Only a scenario's own script sets this keyed flag. */
  static final String OWNS = "owns";

  private Watches() {}

  static boolean isLate(String watch) {
    return watch.startsWith(LATE_PREFIX);
  }

  static List<Map<String, String>> request(List<Watch> watches) {
    return watches.stream().map(w -> Map.of("name", w.name(), "condition", w.condition())).toList();
  }

  /**
   * The oracle knows nothing of shared names, so this gives a watch for each way to choose among
   * the processes that share a name.
   */
  static List<Watch> variants(Watch watch, List<String> identities) {
    List<String> names = identities.stream().map(Life::nameOf).distinct().toList();
    List<List<Term>> choices = List.of(List.of());
    for (Term term : watch.terms()) {
      for (String name : term.all() ? term.processesIn(names) : List.of(term.process())) {
        List<String> candidates =
            name.startsWith("$")
                ? List.of(name)
                : identities.stream().filter(each -> Life.nameOf(each).equals(name)).toList();
        List<List<Term>> longer = new ArrayList<>();
        for (List<Term> choice : choices) {
          for (String candidate : candidates) {
            List<Term> terms = new ArrayList<>(choice);
            terms.add(new Term(false, term.negated(), term.flag(), term.key(), candidate));
            longer.add(terms);
          }
        }
        choices = longer;
      }
    }
    List<Watch> variants = new ArrayList<>();
    for (List<Term> terms : choices) {
      String name = watch.name() + "~" + watch.sinceMicros() + "~" + variants.size();
      variants.add(watch.withName(name).withTerms(terms));
    }
    return variants;
  }

  static Watch pair(String name, String flag) {
    return watch(
        name,
        null,
        new Term(false, false, flag, "$k", "$a"),
        new Term(false, false, flag, "$k", "$b"));
  }

  private static Watch watch(String name, @Nullable Long withinMicros, Term... terms) {
    return new Watch(name, List.of(terms), withinMicros, null);
  }

  private static Term on(String flag, String process) {
    return new Term(false, false, flag, null, process);
  }
}
