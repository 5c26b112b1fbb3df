package io.cutwatch.checker.derived;

import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A flag that no history has, but that follows from a process's records. Its name defines it. */
public sealed interface DerivedFlag permits GroupFlag, LocalTest, OnceFlag, PairedGauge {
  /** Starts the names. No name in a history has a lone surrogate. */
  String MARK = "\ud801";

  /** It is in instance ids and in bases, so it must never change. */
  String name();

  /** The names of the flags that it follows from. */
  List<String> sources();

  /** As a watch would have it. */
  Term term(boolean negated, @Nullable String key, Name process);

  static boolean isDerived(String name) {
    return name.startsWith(MARK);
  }

  /**
   * For a derived flag, the name of the gauge or flag whose keys it has. Any other keeps its own.
   */
  static String shownName(String name) {
    DerivedFlag derived = named(name);
    if (derived instanceof LocalTest test) {
      return test.subject().flag();
    }
    if (derived instanceof OnceFlag || derived instanceof GroupFlag) {
      return shownName(derived.sources().get(0));
    }
    return derived instanceof PairedGauge side ? side.gauge() : name;
  }

  /** Null for the name of a history's own flag. */
  static @Nullable DerivedFlag named(String name) {
    if (!isDerived(name)) {
      return null;
    }
    String rest = name.substring(2);
    return switch (name.charAt(1)) {
      case PairedGauge.LEFT, PairedGauge.RIGHT, PairedGauge.MIRROR ->
          new PairedGauge(name.charAt(1), rest);
      case OnceFlag.KIND -> new OnceFlag(rest);
      case GroupFlag.KIND -> GroupFlag.parse(rest);
      default -> new LocalTest(ConditionParser.parse(rest).terms().get(0));
    };
  }
}
