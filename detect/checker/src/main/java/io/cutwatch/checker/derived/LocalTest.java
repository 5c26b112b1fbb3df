package io.cutwatch.checker.derived;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.GaugeComparison;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A comparison within one process, as a flag that is up while it holds. The flag has the keys of
 * the <em>subject</em>, which is the gauge that has all of the comparison's key variables. Any
 * other gauge is the <em>reference</em>, and its key follows from the subject's.
 */
public final class LocalTest implements DerivedFlag {
  private static final Name ANYONE = new Name("p");

  /** Equal for comparisons that differ only in their process, and in what stands for the keys. */
  private final Term canonical;

  private final GaugeComparison comparison;
  private final boolean subjectIsLeft;
  private final Term subject;
  private final @Nullable Term reference;

  LocalTest(Term term) {
    comparison = Objects.requireNonNull(term.comparison());
    Term given = subjectOf(term);
    subjectIsLeft = given.equals(term);
    Term other = subjectIsLeft ? comparison.other() : term;
    boolean whole =
        other == null || other.keyVariables().isEmpty() || Objects.equals(other.key(), given.key());
    subject = renamed(given, given, whole);
    reference =
        other == null
            ? null
            : other.keyVariables().isEmpty()
                ? on(other, other.key(), ANYONE)
                : renamed(other, given, whole);
    canonical = compare(false, subject, reference);
  }

  public static boolean isNamed(String flag) {
    return flag.startsWith(MARK + 'T');
  }

  static Term subjectOf(Term term) {
    Term last = term.sides().get(term.sides().size() - 1);
    boolean lacksKey = term.key() == null && last.key() != null;
    return lacksKey || !term.keyVariables().containsAll(last.keyVariables()) ? last : term;
  }

  private static Term renamed(Term side, Term subject, boolean whole) {
    Operand key = side.key();
    if (key == null || whole) {
      return on(side, key == null ? null : variable(0), ANYONE);
    }
    List<Variable> variables = subject.keyVariables();
    List<Operand> parts =
        KeyParts.partsOf(key).stream()
            .map(part -> part instanceof Variable own ? variable(variables.indexOf(own)) : part)
            .toList();
    return on(side, parts.size() == 1 ? parts.get(0) : new KeyParts(parts), ANYONE);
  }

  private static Variable variable(int number) {
    return new Variable("k" + number);
  }

  private static Term on(Term side, @Nullable Operand key, Name process) {
    return new Term(false, side.flag(), key, process);
  }

  private Term compare(boolean negated, Term own, @Nullable Term other) {
    Term left = subjectIsLeft ? own : Objects.requireNonNull(other);
    var with =
        new GaugeComparison(
            comparison.relation(), subjectIsLeft ? other : own, comparison.constant());
    return new Term(negated, left.flag(), left.key(), left.process(), with);
  }

  @Override
  public String name() {
    return MARK + 'T' + canonical;
  }

  @Override
  public List<String> sources() {
    return canonical.sides().stream().map(side -> HistoryFormat.gaugeFlag(side.flag())).toList();
  }

  @Override
  public Term term(boolean negated, @Nullable String key, Name process) {
    List<Term> gauges = gauges(key, process);
    return compare(negated, gauges.get(0), reference == null ? null : gauges.get(1));
  }

  /**
   * What it says of this key, with its two gauges either way round. Empty if the key lacks the
   * parts to name them.
   */
  public Set<Term> spellings(@Nullable String key) {
    return key != null && referenceKey(key) == null
        ? Set.of()
        : Set.copyOf(eitherWayRound(term(false, key, ANYONE)));
  }

  /** The same without the keys. It has one term twice if swapping the gauges changes nothing. */
  public List<Term> forms() {
    Term other = on(Objects.requireNonNull(reference), null, ANYONE);
    return eitherWayRound(compare(false, on(subject, null, ANYONE), other));
  }

  private static List<Term> eitherWayRound(Term term) {
    GaugeComparison with = Objects.requireNonNull(term.comparison());
    if (with.constant() == Long.MIN_VALUE) {
      return List.of(term); // No watch can add the opposite number.
    }
    Term left = on(term, term.key(), ANYONE);
    Term right = Objects.requireNonNull(with.other());
    var back = new GaugeComparison(with.relation().mirrored(), left, -with.constant());
    return List.of(term, new Term(false, right.flag(), right.key(), ANYONE, back));
  }

  /** The subject with this key, and then any reference. */
  public List<Term> gauges(@Nullable String key, Name process) {
    Term own = on(subject, key == null ? null : new Name(key), process);
    if (reference == null) {
      return List.of(own);
    }
    String text = referenceKey(Objects.requireNonNullElse(key, ""));
    Name otherKey = reference.key() == null || text == null ? null : new Name(text);
    return List.of(own, on(reference, otherKey, process));
  }

  public Term subject() {
    return subject;
  }

  /** Null if the subject is compared with a number. */
  public @Nullable Term reference() {
    return reference;
  }

  /** Empty if the reference has no key. Null if the subject's key lacks the parts that it needs. */
  public @Nullable String referenceKey(String subjectKey) {
    Operand key = reference == null ? null : reference.key();
    if (key == null) {
      return "";
    }
    if (!(subject.key() instanceof KeyParts divided)) {
      return KeyParts.textOf(key, any -> subjectKey);
    }
    List<String> parts = KeyParts.split(subjectKey);
    return divided.fits(subjectKey)
        ? KeyParts.textOf(key, each -> parts.get(divided.parts().indexOf(each)))
        : null;
  }

  /** The subject's values for which it holds. With no reference, give 0. */
  public Sought against(long referenceValue) {
    return new Sought(comparison, subjectIsLeft, referenceValue);
  }
}
