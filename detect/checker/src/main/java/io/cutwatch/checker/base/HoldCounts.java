package io.cutwatch.checker.base;

import io.cutwatch.watch.Names;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;

/** The tables of {@link Counts} by which the numbering of holds goes on after a base. */
public final class HoldCounts {
  private HoldCounts() {}

  /**
   * By key, how many began. Like the next three it is stored, and no {@link PartShape} has such a
   * text.
   */
  static String begunTable(Term term) {
    return "holds " + spell(term);
  }

  /** By the time of a hold that was open at a cut, how many of its key began after it. */
  static String laterTable(Term term) {
    return "later " + spell(term);
  }

  /** That of {@link TrimmedHolds}. */
  static String twiceTable(Term term) {
    return "twice " + spell(term);
  }

  /** The words of the keys that are too long for that one. */
  static String longKeysTable(Term term) {
    return "keys " + spell(term);
  }

  /** Whether the term numbers the intervals of all its keys together, and no further hold. */
  static boolean countsArcs(Term term) {
    return term.isCycle() && !term.isTwice();
  }

  private static String spell(Term term) {
    if (countsArcs(term)) {
      return "arcs " + Names.spell(term.flag()) + "@" + term.process();
    }
    Operand key = term.keyVariables().isEmpty() ? term.key() : new Variable("k");
    return Names.spell(term.flag()) + (key == null ? "" : "[" + key + "]") + "@" + term.process();
  }

  /** If not, the history's prelude has all that is known of its holds in the cut. */
  public static boolean hasCounted(Base base, long history, Term term) {
    return base.tables(history).containsKey(begunTable(term));
  }

  public static long begunInCut(Base base, long history, Term term, String key) {
    return base.count(history, begunTable(term), key);
  }

  /** For a hold that began in the cut, at this time, and did not end there. */
  public static long numberOfOpen(Base base, long history, Term term, String key, long time) {
    return begunInCut(base, history, term, key)
        - base.count(history, laterTable(term), Long.toString(time));
  }

  public static boolean mayHaveForgotten(Base base, Term term, String key) {
    return !term.keyVariables().isEmpty() && base.mayHaveForgotten(key);
  }
}
