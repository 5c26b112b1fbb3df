package io.cutwatch.checker.match.pattern;

import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** What a condition's {@code !=} and IN ask of its variables. */
public final class Constraints {
  private final BitSet processes = new BitSet();
  private final BitSet keys = new BitSet();
  private final List<Set<List<Glob>>> globs = new ArrayList<>();

  /** For each variable, a bit for each that must differ from it. */
  private final long[] different;

  Constraints(Condition condition, List<String> variables) {
    different = new long[variables.size()];
    variables.forEach(each -> globs.add(new HashSet<>()));
    for (Term term : condition.terms()) {
      if (term.process() instanceof Variable process) {
        processes.set(variables.indexOf(process.name()));
      }
      if (term.key() instanceof Variable key) {
        keys.set(variables.indexOf(key.name()));
      }
    }
    for (Condition.Restriction each : condition.restrictions()) {
      globs.get(variables.indexOf(each.variable().name())).add(each.anyOf());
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
  }

  boolean isProcess(int variable) {
    return processes.get(variable);
  }

  boolean isKey(int variable) {
    return keys.get(variable);
  }

  boolean admits(int variable, String text) {
    Set<List<Glob>> own = globs.get(variable);
    return own.isEmpty()
        || own.stream().allMatch(anyOf -> anyOf.stream().anyMatch(glob -> glob.matches(text)));
  }

  public long different(int variable) {
    return different[variable];
  }

  public boolean differ(int one, int other) {
    return (different[one] >> other & 1) != 0;
  }

  /** Whether the constraints stay the same if each variable is replaced by its image. */
  boolean areKeptBy(int[] image) {
    return IntStream.range(0, image.length)
        .allMatch(
            one ->
                globs.get(one).equals(globs.get(image[one]))
                    && IntStream.range(0, one)
                        .allMatch(other -> differ(one, other) == differ(image[one], image[other])));
  }
}
