package io.cutwatch.audit;

import io.cutwatch.oracle.GaugeTest;
import io.cutwatch.oracle.GaugeTest.Role;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Constraint;
import io.cutwatch.oracle.Watch.Term;
import io.cutwatch.oracle.Watch.Term.Count;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the audit asks about {@link Payments}. */
final class PaymentWatches {
  /** The oracle knows a gauge by the start of its name. */
  static final String QUOTA = "gauge-quota";

  static final String TERM = "gauge-term";

  static final Set<String> FLAGS =
      Set.of("permit", "sealing", "writing", "wrote", "booked", "settled", "ready", QUOTA, TERM);

  private static final List<Watch> MATCHED =
      List.of(
          fenced("stale-write", "writing", new Constraint("$x", "<", "$y", 0)),
          watch("two-writers", on("writing", "$k,$x", "$a"), on("writing", "$k,$y", "$b"))
              .withConstraints(List.of(new Constraint("$x", "$y"))),
          watch(
              "over-quota",
              on(new GaugeTest(Role.LOCAL, TERM, ">", QUOTA, null, 1).name(), "$k", "$a")),
          terms("newer-term", ">"),
          watch(
              "over-far-quota",
              on(side(Role.LEFT, TERM, ">", 1), "$k", "$a"),
              on(side(Role.RIGHT, QUOTA, ">", 1), null, "app-c")),
          watch("no-quorum", count(Count.FEWER, 2, "ready", null), on("settled", "$k", "app-b")),
          watch("two-holds", count(Count.HOLDS, 2, "permit", "$k")),
          watch("three-holds", count(Count.HOLDS, 3, "permit", "$k")),
          watch("settled-twice", count(Count.TWICE, 2, "settled", "$k")));

  private static final List<Watch> NEVER_MATCHED =
      List.of(
          fenced("stale-seal", "sealing", new Constraint("$y", ">=", "$x", 1)),
          terms("same-term", "="),
          watch("booked-twice", count(Count.TWICE, 2, "booked", "$k")));

  static final List<Watch> LIVE = Stream.concat(MATCHED.stream(), NEVER_MATCHED.stream()).toList();

  static final List<Watch> LATE =
      MATCHED.stream().map(watch -> watch.withName(Watches.LATE_PREFIX + watch.name())).toList();

  private PaymentWatches() {}

  static boolean has(Watch watch) {
    return LIVE.contains(watch) || LATE.contains(watch);
  }

  private static Watch fenced(String name, String flag, Constraint order) {
    return watch(name, on(flag, "$k,$x", "$a"), on("wrote", "$k,$y", "$b"))
        .withConstraints(List.of(order));
  }

  private static Watch terms(String name, String relation) {
    return watch(
        name,
        on(side(Role.LEFT, TERM, relation, 0), "$k", "$a"),
        on(side(Role.RIGHT, TERM, relation, 0), "$k", "$b"));
  }

  private static String side(Role role, String gauge, String relation, long added) {
    return new GaugeTest(role, gauge, relation, null, null, added).name();
  }

  private static Term count(Count what, int count, String flag, @Nullable String key) {
    return new Term(false, count, false, flag, key, "app-*", what);
  }

  private static Term on(String flag, @Nullable String key, String process) {
    return new Term(false, false, flag, key, process);
  }

  private static Watch watch(String name, Term... terms) {
    return new Watch(name, List.of(terms), null, null);
  }
}
