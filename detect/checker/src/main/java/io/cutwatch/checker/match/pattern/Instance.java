package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.RunIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;

/** The set of terms that one binding gives. Its id is a 128-bit hash of that set. */
public final class Instance {
  private static final long HIGH_SEED = 0x9e3779b97f4a7c15L;
  private static final long LOW_SEED = 0x2545f4914f6cdd1dL;

  private final List<Literal> literals;
  private final List<Quota> quotas;
  private final long idHigh;
  private final long idLow;

  public Instance(Pattern pattern, Binding binding) {
    literals = new ArrayList<>(pattern.atoms().size());
    for (Atom atom : pattern.atoms()) {
      if (pattern.identifies(atom)) {
        literals.add(binding.ground(atom));
      }
    }
    quotas =
        pattern.hasQuotas()
            ? pattern.looseAtoms().stream().filter(pattern::identifies).map(binding::quota).toList()
            : List.of();
    idHigh = hash(HIGH_SEED);
    idLow = hash(LOW_SEED) | 1;
  }

  /** One that needs no processes chosen. */
  public Instance(List<Literal> literals) {
    this(literals, List.of());
  }

  private Instance(List<Literal> literals, List<Quota> quotas) {
    this.literals = literals;
    this.quotas = quotas;
    idHigh = hash(HIGH_SEED);
    idLow = hash(LOW_SEED) | 1;
  }

  /** The same instance, with the processes of its quotas chosen. */
  public Instance(Instance open, List<Literal> literals) {
    this.literals = literals;
    quotas = open.quotas;
    idHigh = open.idHigh;
    idLow = open.idLow;
  }

  /** The same terms, with the high half of another's id. */
  public Instance(Instance own, long idHigh) {
    literals = own.literals;
    quotas = own.quotas;
    this.idHigh = idHigh;
    idLow = own.idLow;
  }

  /** Bindings whose terms differ only in those that a quota has too are reported as this one. */
  public Instance withoutImplied(RunIndex run) {
    List<Literal> own = literals.stream().filter(each -> !implies(each, run)).toList();
    return own.size() == literals.size() ? this : new Instance(own, quotas);
  }

  /** Never for a process with a namesake, which the quota may choose in its place. */
  public boolean implies(Literal literal, RunIndex run) {
    return run.named(literal.process().process()).size() == 1
        && quotas.stream().anyMatch(quota -> quota.implies(literal, run.roster()));
  }

  private long hash(long seed) {
    long[] hashes = new long[literals.size() + quotas.size()];
    Arrays.setAll(
        hashes,
        i ->
            i < literals.size()
                ? literals.get(i).hash(seed)
                : quotas.get(i - literals.size()).hash(seed));
    Arrays.sort(hashes);
    long hash = seed;
    for (int i = 0; i < hashes.length; i++) {
      if (i == 0 || hashes[i] != hashes[i - 1]) {
        hash = Hashes.mix(hash + hashes[i]);
      }
    }
    return hash;
  }

  public long idHigh() {
    return idHigh;
  }

  /** Never zero. */
  public long idLow() {
    return idLow;
  }

  public String id() {
    return HexFormat.of().toHexDigits(idHigh) + HexFormat.of().toHexDigits(idLow);
  }

  public List<Literal> literals() {
    return literals;
  }

  /** Whether it stands for many combinations of namesakes, each of which is due a detection. */
  public boolean mergesNamesakes() {
    return !quotas.isEmpty()
        && quotas.stream().noneMatch(quota -> quota.counts() || quota.isUnderOnce());
  }

  public List<Quota> quotas() {
    return quotas;
  }

  /** The local parts, in an order that does not depend on the binding. ONCE is in none. */
  public List<List<Literal>> parts() {
    return partsOf(literals.stream().filter(literal -> !literal.isUnderOnce()).toList());
  }

  public static List<List<Literal>> partsOf(List<Literal> literals) {
    List<Literal> sorted = new ArrayList<>(new LinkedHashSet<>(literals));
    sorted.sort(Comparator.comparingInt(literal -> literal.process().number()));
    List<List<Literal>> parts = new ArrayList<>();
    List<Literal> part = List.of();
    for (Literal literal : sorted) {
      if (part.isEmpty() || part.get(0).process() != literal.process()) {
        part = new ArrayList<>(2);
        parts.add(part);
      }
      part.add(literal);
    }
    return parts;
  }
}
