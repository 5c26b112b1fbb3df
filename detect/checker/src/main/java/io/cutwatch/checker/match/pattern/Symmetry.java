package io.cutwatch.checker.match.pattern;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;

import io.cutwatch.watch.Condition;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a condition's interchangeable variables. <em>Peers</em> are roles that can swap their
 * values in any way and give the same instance. A variable is in at most one role that has peers.
 */
public final class Symmetry {
  /** A process variable, a key variable, or one of each that swap together. */
  public record Role(int process, int key) {
    public long variables() {
      return bit(process) | bit(key);
    }

    private boolean isLike(Role other) {
      return (process == NO_VARIABLE) == (other.process == NO_VARIABLE)
          && (key == NO_VARIABLE) == (other.key == NO_VARIABLE);
    }
  }

  private final List<String> variables;
  private final Constraints constraints;
  private final Set<Term> terms;
  private final List<List<Role>> classes = new ArrayList<>();

  Symmetry(Condition condition, List<String> variables, Constraints constraints, Proxies proxies) {
    this.variables = variables;
    this.constraints = constraints;
    terms =
        condition.terms().stream()
            .filter(term -> !term.keyVariables().isEmpty() || term.process() instanceof Variable)
            .collect(Collectors.toSet());
    List<Role> roles =
        roles(condition).stream().filter(role -> !proxies.isTied(role.process)).toList();
    long taken = 0;
    for (Role first : roles) {
      List<Role> peers = new ArrayList<>(List.of(first));
      long used = taken | first.variables();
      for (Role other : (taken & first.variables()) == 0 ? roles : List.<Role>of()) {
        if ((used & other.variables()) == 0 && first.isLike(other) && canSwap(first, other)) {
          peers.add(other);
          used |= other.variables();
        }
      }
      if (peers.size() > 1) {
        classes.add(peers);
        taken = used;
      }
    }
  }

  public static long bit(int variable) {
    return variable == NO_VARIABLE ? 0 : 1L << variable;
  }

  /** None has a variable that is both a key and a process, or that is a part of a key. */
  private List<Role> roles(Condition condition) {
    List<Role> all =
        condition.terms().stream()
            .map(t -> new Role(number(t.process()), number(t.key())))
            .toList();
    Set<Integer> parts =
        condition.terms().stream()
            .filter(term -> term.key() instanceof KeyParts)
            .flatMap(term -> term.keyVariables().stream().map(this::number))
            .collect(Collectors.toSet());
    return Stream.of(
            all.stream().map(role -> new Role(role.process, NO_VARIABLE)),
            all.stream().map(role -> new Role(NO_VARIABLE, role.key)),
            all.stream())
        .flatMap(Function.identity())
        .distinct()
        .filter(role -> role.variables() != 0 && !parts.contains(role.key))
        .filter(role -> role.process == NO_VARIABLE || !constraints.isKey(role.process))
        .filter(role -> role.key == NO_VARIABLE || !constraints.isProcess(role.key))
        .toList();
  }

  private int number(@Nullable Operand operand) {
    return operand instanceof Variable variable ? variables.indexOf(variable.name()) : NO_VARIABLE;
  }

  private boolean canSwap(Role one, Role other) {
    int[] image = IntStream.range(0, variables.size()).toArray();
    swap(image, one.process, other.process);
    swap(image, one.key, other.key);
    return terms.stream().allMatch(term -> terms.contains(rename(term, image)))
        && constraints.areKeptBy(image);
  }

  private static void swap(int[] image, int one, int other) {
    if (one != NO_VARIABLE) {
      image[one] = other;
      image[other] = one;
    }
  }

  private Term rename(Term term, int[] image) {
    Operand key = term.key() == null ? null : rename(term.key(), image);
    return new Term(term.negated(), term.flag(), key, rename(term.process(), image));
  }

  private Operand rename(Operand operand, int[] image) {
    return operand instanceof Variable
        ? new Variable(variables.get(image[number(operand)]))
        : operand;
  }

  /** The role that has all of these variables, as bits, with its peers; or none. */
  public List<Role> peersOf(long some) {
    for (List<Role> peers : classes) {
      if (some != 0 && peers.stream().anyMatch(role -> (some & ~role.variables()) == 0)) {
        return peers;
      }
    }
    return List.of();
  }

  /** Of these variables, as bits, those that have peers. */
  long movable(long some) {
    return classes.stream()
        .flatMap(List::stream)
        .mapToLong(role -> role.variables() & some)
        .reduce(0, (a, b) -> a | b);
  }
}
