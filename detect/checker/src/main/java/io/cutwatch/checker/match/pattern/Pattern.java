package io.cutwatch.checker.match.pattern;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.derived.OnceFlag;
import io.cutwatch.checker.derived.PairedGauge;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A condition for one <em>cast</em>: a choice of history for each process that it names.
 *
 * <p>A term with AT LEAST, or on names that the cast leaves open, is a <em>loose</em> atom. It has
 * a process variable of its own, which is no part of an instance and may equal any other.
 */
public final class Pattern {
  /** What a loose variable ranges over, and how many of those processes its term needs at least. */
  private record Loose(Glob glob, int count) {}

  private final Condition condition;
  private final List<String> variables;
  private final List<Operand> dividedKeys;
  private final List<KeyShape> dividedShapes;
  private final List<Loose> loose = new ArrayList<>();
  private final List<Atom> atoms = new ArrayList<>();
  private final List<Atom> looseAtoms = new ArrayList<>();
  private final List<Atom> triggers = new ArrayList<>();
  private final Constraints constraints;
  private final Symmetry symmetry;
  private final Synonyms synonyms;
  private final FlagNames flags;
  private final @Nullable Atom anyStart;
  private final Pattern recorded;
  private final Proxies proxies;
  private final boolean hasGauges;
  private final boolean hasOnce;
  private final @Nullable Term pairedTerm;

  /** An empty cast leaves every name open. */
  public Pattern(Condition given, Map<String, Timeline> cast, FlagNames flags) {
    proxies = new Proxies(given);
    condition = proxies.condition();
    hasGauges = given.hasGauges();
    hasOnce = given.hasOnce();
    recorded = hasGauges || hasOnce ? recordedOf(given, cast, flags) : this;
    pairedTerm = given.terms().stream().filter(Term::comparesProcesses).findAny().orElse(null);
    this.flags = flags;
    List<Term> terms = condition.terms();
    variables = proxies.variables();
    dividedKeys =
        terms.stream().map(Term::key).filter(KeyParts.class::isInstance).distinct().toList();
    dividedShapes = dividedKeys.stream().map(key -> new KeyShape(key, variables)).toList();
    constraints = new Constraints(condition, variables);
    symmetry = new Symmetry(condition, variables, constraints, proxies);
    for (int i = 0; i < terms.size(); i++) {
      expand(i, terms.get(i), cast, flags);
    }
    synonyms = new Synonyms(allAtoms().toList());
    allAtoms().filter(atom -> !atom.negated()).forEach(triggers::add);
    for (int i = 0; i < variables.size(); i++) {
      int variable = i;
      // In "vote[$a]@$b AND NOT up@$a", nothing else would notice when $a's history arrives.
      if (isProcess(i) && triggers.stream().noneMatch(atom -> atom.processVariable() == variable)) {
        triggers.add(exists(terms.size() + i, i));
      }
    }
    if (hasOnce && triggers.isEmpty()) {
      triggers.add(exists(terms.size(), loosen(Glob.ANY, 1)));
    }
    if (hasGauges() && triggers.isEmpty() && !hasQuotas()) {
      // The only instance must be proposed once, and then waits for falls.
      triggers.add(
          new Atom(
              terms.size(),
              false,
              Atom.EXISTS,
              "",
              "",
              NO_VARIABLE,
              atoms.get(0).process(),
              NO_VARIABLE));
    }
    anyStart = sweepsStarts() ? exists(terms.size() + variables.size(), loosen(Glob.ANY, 1)) : null;
  }

  /** No cast settles which processes meet a term with ONCE. */
  private static Pattern recordedOf(Condition given, Map<String, Timeline> cast, FlagNames flags) {
    Condition recorded = FlagsOnly.recorded(given);
    return new Pattern(
        recorded.withTerms(
            recorded.terms().stream().map(term -> term.withOnce(false).in(null)).toList()),
        given.hasOnce() ? Map.of() : cast,
        flags);
  }

  private static Atom exists(int term, int variable) {
    return new Atom(term, false, Atom.EXISTS, "", "", NO_VARIABLE, null, variable);
  }

  /** The processes that a term's operand names, given the roster: none if it leaves a choice. */
  public static List<String> namedBy(Operand process, Collection<String> roster) {
    if (process instanceof Glob glob) {
      return roster.stream().filter(glob::matches).toList();
    }
    return process instanceof Name name ? List.of(name.text()) : List.of();
  }

  private void expand(int index, Term term, Map<String, Timeline> cast, FlagNames flags) {
    Operand operand = term.process();
    boolean once = OnceFlag.isNamed(term.flag()) || term.group() != null;
    if (operand instanceof Variable) {
      atoms.add(atom(index, flags, null, number(operand)));
    } else if (operand instanceof AtLeast some) {
      looseAtoms.add(atom(index, flags, null, loosen(some.glob(), once ? 1 : some.count())));
    } else if (operand instanceof AllBut most) {
      looseAtoms.add(atom(index, flags, null, loosen(most.glob(), 1)));
    } else if (cast.isEmpty() || once) {
      Glob glob = operand instanceof Name name ? new Glob(List.of(name.text())) : (Glob) operand;
      looseAtoms.add(atom(index, flags, null, loosen(glob, 1)));
    } else {
      namedBy(operand, cast.keySet())
          .forEach(name -> atoms.add(atom(index, flags, cast.get(name), NO_VARIABLE)));
    }
  }

  private Atom atom(int index, FlagNames flags, @Nullable Timeline process, int processVariable) {
    Term term = condition.terms().get(index);
    return new Atom(
        index,
        term.negated(),
        flags.find(term.flag(), term.key() != null),
        term.flag(),
        term.key() instanceof Name name ? name.text() : "",
        number(term.key()),
        process,
        processVariable);
  }

  private int number(@Nullable Operand operand) {
    if (operand instanceof KeyParts) {
      return NO_VARIABLE - 1 - dividedKeys.indexOf(operand);
    }
    return operand instanceof Variable variable ? variables.indexOf(variable.name()) : NO_VARIABLE;
  }

  private int loosen(Glob glob, int count) {
    loose.add(new Loose(glob, count));
    return variables.size() + loose.size() - 1;
  }

  /** The watch's own. Loose ones have the numbers after these. */
  public List<String> variables() {
    return variables;
  }

  /** One for each of its flags. */
  public List<Interest> interests() {
    return Interests.of(recorded.condition, recorded.condition.terms(), flags);
  }

  /** In the restarts and gaps of its processes. */
  public Interest interestInSplits() {
    Condition own = recorded.condition;
    return new Interest(FlagNames.NONE, Interests.processesOf(own, own.terms()), null);
  }

  /** If so, its atoms have {@link DerivedFlag}s in place of the comparisons. */
  public boolean hasGauges() {
    return hasGauges;
  }

  /** If so, its loose atoms all have ONCE, and a join leaves their processes to the decider. */
  public boolean hasOnce() {
    return hasOnce;
  }

  public Proxies proxies() {
    return proxies;
  }

  /** As {@link FlagsOnly#recorded}. */
  public Pattern recorded() {
    return recorded;
  }

  /** The term that compares the gauges of two processes, if there is one. */
  public @Nullable Term pairedTerm() {
    return pairedTerm;
  }

  /** The left and the right side of the {@link #pairedTerm}. */
  public List<Atom> pairedAtoms() {
    return atoms.stream().filter(atom -> PairedGauge.isNamed(atom.flagName())).toList();
  }

  /** Whether no match need be the earliest, so that every start must propose its instances. */
  public boolean sweepsStarts() {
    return (hasQuotas() && !hasOnce) || pairedTerm != null;
  }

  public Constraints constraints() {
    return constraints;
  }

  public Symmetry symmetry() {
    return symmetry;
  }

  Synonyms synonyms() {
    return synonyms;
  }

  /** The watch's own variables that the atom has, as bits. */
  public long variablesOf(Atom atom) {
    return keyVariablesOf(atom) | processVariableOf(atom) | Symmetry.bit(namerOf(atom));
  }

  /** The variable whose text is the name of the atom's process, if there is one. */
  int namerOf(Atom atom) {
    return isLoose(atom) ? NO_VARIABLE : proxies.namerOf(atom.processVariable());
  }

  /** Whether it is a proxy, or has one, and these variables, as bits, give its name. */
  boolean isNamedBy(long bound, Atom atom) {
    return !isLoose(atom)
        && proxies.isTied(atom.processVariable())
        && (Symmetry.bit(namerOf(atom)) & ~bound) == 0;
  }

  long keyVariablesOf(Atom atom) {
    int key = atom.keyVariable();
    return key < NO_VARIABLE ? partsOf(key).variables() : Symmetry.bit(key);
  }

  long processVariableOf(Atom atom) {
    return isLoose(atom) ? 0 : Symmetry.bit(atom.processVariable());
  }

  /** Those of its keys with parts. */
  public List<KeyShape> dividedShapes() {
    return dividedShapes;
  }

  /** For the number of a key with parts. */
  KeyShape partsOf(int key) {
    return dividedShapes.get(NO_VARIABLE - 1 - key);
  }

  /** For an atom that has a key. */
  public KeyShape shapeOf(Atom atom) {
    int key = atom.keyVariable();
    return key < NO_VARIABLE
        ? partsOf(key)
        : new KeyShape(requireNonNull(termOf(atom).key()), variables);
  }

  /** Whether a join finds the atom's keys by their parts or their order, and not one by one. */
  public boolean hasFamilies(Atom atom) {
    int key = atom.keyVariable();
    return key < NO_VARIABLE || (key != NO_VARIABLE && constraints.isOrdered(key));
  }

  /** Whether some instance puts the atom's term on a process of this one's name. */
  public boolean applies(Atom atom, Timeline process) {
    return condition.applies(termOf(atom), process.process());
  }

  boolean isKey(String variable) {
    return condition.standsForKey(new Variable(variable));
  }

  boolean isProcess(int variable) {
    return constraints.isProcess(variable);
  }

  /** Those that are not loose. */
  public List<Atom> atoms() {
    return atoms;
  }

  public List<Atom> looseAtoms() {
    return looseAtoms;
  }

  public Stream<Atom> allAtoms() {
    return Stream.concat(atoms.stream(), looseAtoms.stream());
  }

  /** Whether a match has to choose processes that no variable binds. */
  public boolean hasQuotas() {
    return !looseAtoms.isEmpty();
  }

  public boolean hasHolds() {
    return condition.terms().stream().anyMatch(Term::countsHolds);
  }

  /** False if another atom of its term tells instances apart, as in a group. */
  boolean identifies(Atom atom) {
    return !hasOnce || !atom.isOnce() || termOf(atom).group() == null;
  }

  public boolean isLoose(Atom atom) {
    return atom.processVariable() >= variables.size();
  }

  /** How many processes the atom needs, at least. */
  public int count(Atom atom) {
    return isLoose(atom) ? loose.get(atom.processVariable() - variables.size()).count : 1;
  }

  /** For a loose atom. */
  public boolean admits(Atom atom, Timeline process) {
    return loose.get(atom.processVariable() - variables.size()).glob.matches(process.process());
  }

  /** For an atom that is not added. */
  public Term termOf(Atom atom) {
    return condition.terms().get(atom.term());
  }

  /** The atoms whose rise can bring a new instance to life. Together they bind every variable. */
  public List<Atom> triggers() {
    return triggers;
  }

  /**
   * If it {@link #sweepsStarts}: a loose atom that stands for the start of any interval on a
   * process.
   */
  public Atom anyStart() {
    return requireNonNull(anyStart);
  }
}
