package io.cutwatch.checker.match;

import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What a condition's {@code !=} and IN ask of its variables, and which are interchangeable. */
final class Constraints {
  private final BitSet processes = new BitSet();
  private final BitSet keys = new BitSet();
  private final List<Set<Glob>> globs = new ArrayList<>();

  /** For each variable, a bit for each that must differ from it. */
  private final long[] different;

  /** For each variable, a bit for each that it could swap with, and its own. */
  private final long[] peers;

  Constraints(Condition condition, List<String> variables) {
    different = new long[variables.size()];
    peers = new long[variables.size()];
    List<Set<Term>> parts = new ArrayList<>();
    for (String name : variables) {
      var variable = new Variable(name);
      Set<Term> part =
          condition.terms().stream()
              .filter(term -> term.process().equals(variable))
              .map(term -> new Term(term.negated(), term.flag(), term.key(), new Name("")))
              .collect(Collectors.toSet());
      processes.set(parts.size(), !part.isEmpty());
      keys.set(parts.size(), condition.terms().stream().anyMatch(t -> variable.equals(t.key())));
      parts.add(part);
      globs.add(new HashSet<>());
    }
    for (Condition.Restriction each : condition.restrictions()) {
      globs.get(variables.indexOf(each.variable().name())).add(each.glob());
    }
    for (Condition.Difference each : condition.differences()) {
      int one = variables.indexOf(each.one().name());
      int other = variables.indexOf(each.other().name());
      // Two processes differ anyway, even if they share a name.
      if (keys.get(one) || keys.get(other)) {
        different[one] |= 1L << other;
        different[other] |= 1L << one;
      }
    }
    for (int one = 0; one < peers.length; one++) {
      for (int other = 0; other < peers.length; other++) {
        boolean alike =
            !keys.get(one)
                && !keys.get(other)
                && different[one] == different[other]
                && parts.get(one).equals(parts.get(other))
                && globs.get(one).equals(globs.get(other));
        peers[one] |= alike || one == other ? 1L << other : 0;
      }
    }
  }

  boolean isProcess(int variable) {
    return processes.get(variable);
  }

  boolean admits(int variable, String text) {
    Set<Glob> own = globs.get(variable);
    return own.isEmpty() || own.stream().allMatch(glob -> glob.matches(text));
  }

  long different(int variable) {
    return different[variable];
  }

  long peers(int variable) {
    return peers[variable];
  }
}
