package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.checker.derived.PairedGauge;
import io.cutwatch.checker.index.FlagNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which of a pattern's ground terms say the same in other words. A comparison of two gauges
 * can be spelled from either side, and each spelling has a derived flag or a key of its own.
 */
final class Synonyms {
  /** The comparisons of two gauges within a process, by the names of their flags. */
  private final Map<String, LocalTest> tests = new HashMap<>();

  private final boolean occurWithinAProcess;

  Synonyms(List<Atom> atoms) {
    for (String flag : atoms.stream().map(Atom::flagName).distinct().toList()) {
      if (DerivedFlag.named(flag) instanceof LocalTest test && test.reference() != null) {
        tests.put(flag, test);
      }
    }
    List<?> forms = tests.values().stream().flatMap(test -> test.forms().stream()).toList();
    occurWithinAProcess = forms.stream().distinct().count() < forms.size();
  }

  /** False if no two bindings can spell such a comparison differently. */
  boolean occurWithinAProcess() {
    return occurWithinAProcess;
  }

  /** Equal for {@link Literal}s, or for {@link Quota}s, that say the same. */
  Object meaningOf(Object term) {
    if (term instanceof Quota quota) {
      return List.of(quota.processes(), meaningOfValue(quota.value()));
    }
    var literal = (Literal) term;
    return List.of(literal.process(), meaningOfValue(FlagValue.of(literal)));
  }

  private Object meaningOfValue(FlagValue value) {
    LocalTest test = tests.get(value.flagName());
    if (test != null) {
      String key = FlagNames.isKeyed(value.flag()) ? value.key() : null;
      return List.of(value.negated(), test.spellings(key));
    }
    return PairedGauge.isNamed(value.flagName())
        ? List.of(PairedGauge.unmirrored(value.flagName()), value.key())
        : value;
  }

  /** Its own key, and any that a synonym has in its place. */
  List<String> keysOf(FlagValue value) {
    LocalTest test = tests.get(value.flagName());
    String other = test == null ? null : test.referenceKey(value.key());
    return other == null ? List.of(value.key()) : List.of(value.key(), other);
  }
}
