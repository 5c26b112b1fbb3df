package io.cutwatch.watch;

import static java.util.Objects.requireNonNull;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a watch with CYCLE may say, which keys are its arcs, and the ring of its detections. */
public final class Rings {
  private Rings() {}

  static void check(Condition condition) {
    Term term = condition.terms().get(0);
    if (condition.terms().size() > 1) {
      throw refusal("must be the watch's only term: beside another, finding a ring is NP-complete");
    }
    if (!(term.key() instanceof KeyParts key && key.parts().size() == 2)
        || term.keyVariables().size() != 2) {
      throw refusal("needs a key of two different variables, as in waits[$from,$to]");
    }
    if (term.comparison() != null) {
      throw refusal("takes a flag, and not a comparison of a gauge");
    }
    if (!condition.orders().isEmpty()) {
      throw refusal("limits its arcs only by IN and !=, since a ring's keys have no order");
    }
    if (term.isTwice() && condition.wallKeyword() != null) {
      throw refusal("ONCE takes no " + condition.wallKeyword() + ", since its arcs never end");
    }
    if (condition.withinMicros() != null) {
      throw refusal("takes no WITHIN; FOR asks for an overlap on the wall clock already");
    }
    if (!term.isTwice() && (condition.forMicros() == null || condition.forMicros() == 0)) {
      throw refusal(
          "needs FOR and a duration above 0, as in CYCLE waits[$from,$to]@* FOR 10s, or else ONCE"
              + " before its flag: without either, finding a ring is NP-complete");
    }
  }

  private static BadInputException refusal(String cause) {
    return new BadInputException("CYCLE " + cause);
  }

  /** Whether every key of two parts is an arc. */
  public static boolean takesEveryArc(Condition condition) {
    return condition.restrictions().isEmpty()
        && condition.exclusions().isEmpty()
        && condition.differences().isEmpty();
  }

  public static boolean isArc(Condition condition, String key) {
    return KeyParts.split(key).size() == 2 && condition.allows(bindingsOf(condition, key));
  }

  /** For a key of two parts, in the order of those. */
  public static Map<String, String> bindingsOf(Condition condition, String key) {
    List<Variable> ends = condition.terms().get(0).keyVariables();
    List<String> parts = KeyParts.split(key);
    Map<String, String> bindings = new LinkedHashMap<>();
    bindings.put(ends.get(0).name(), parts.get(0));
    bindings.put(ends.get(1).name(), parts.get(1));
    return bindings;
  }

  /** In the ring's order, so the last one closed it. Any other detection has none. */
  public static List<CutEntry> arcsOf(Detection detection) {
    return detection.cut().stream()
        .filter(CutEntry::inRing)
        .sorted(Comparator.comparing(arc -> requireNonNull(requireNonNull(arc.hold()).arc())))
        .toList();
  }

  public static FlagName flagOf(CutEntry arc) {
    return FlagName.parse(requireNonNull(arc.hold()).flag());
  }

  /** The keys of the {@link #arcsOf arcs}. */
  public static List<String> keysOf(Detection detection) {
    return arcsOf(detection).stream().map(arc -> requireNonNull(flagOf(arc).key())).toList();
  }
}
