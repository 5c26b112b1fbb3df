package io.cutwatch.checker.derived;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.GaugeComparison;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One side of a comparison between two processes. It is up while the gauge has a value, and each
 * value is an interval of its own.
 */
public record PairedGauge(char side, String gauge) implements DerivedFlag {
  static final char LEFT = 'L';
  static final char RIGHT = 'R';

  /** A right side that can change places with the left one, as in {@code term@$a = term@$b}. */
  static final char MIRROR = 'M';

  /** {@code side} is one of the term's two. */
  static PairedGauge of(Term term, Term side) {
    if (side.equals(term)) {
      return new PairedGauge(LEFT, side.flag());
    }
    GaugeComparison comparison = Objects.requireNonNull(term.comparison());
    boolean mirrors =
        comparison.relation() == comparison.relation().mirrored()
            && comparison.constant() == 0
            && side.flag().equals(term.flag())
            && (side.key() == null) == (term.key() == null);
    return new PairedGauge(mirrors ? MIRROR : RIGHT, side.flag());
  }

  public static boolean isNamed(String flag) {
    return flag.startsWith(MARK + LEFT) || flag.startsWith(MARK + RIGHT) || isMirror(flag);
  }

  public static boolean isMirror(String flag) {
    return flag.startsWith(MARK + MIRROR);
  }

  /** The name that tells instances apart. Any flag but a mirror keeps its own. */
  public static String unmirrored(String flag) {
    return isMirror(flag) ? MARK + LEFT + flag.substring(2) : flag;
  }

  @Override
  public String name() {
    return MARK + side + gauge;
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
