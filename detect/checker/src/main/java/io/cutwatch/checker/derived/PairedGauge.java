package io.cutwatch.checker.derived;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One side of a comparison between two processes. It is up while the gauge has a value, and each
 * value is an interval of its own.
 */
public record PairedGauge(boolean isLeft, String gauge) implements DerivedFlag {
  public static boolean isNamed(String flag) {
    return flag.startsWith(MARK + 'L') || flag.startsWith(MARK + 'R');
  }

  @Override
  public String name() {
    return MARK + (isLeft ? 'L' : 'R') + gauge;
  }

  @Override
  public List<String> sources() {
    return List.of(HistoryFormat.gaugeFlag(gauge));
  }

  @Override
  public Term term(boolean negated, @Nullable String key, Name process) {
    return new Term(negated, gauge, key == null ? null : new Name(key), process);
  }
}
