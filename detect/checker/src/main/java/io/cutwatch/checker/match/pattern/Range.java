package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Arming;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Glob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes and times in which some kin could have a match.
 *
 * @param globs for each of the kinship's variables, those of which it must match one
 */
public record Range(
    Kinship kinship,
    List<Set<Glob>> globs,
    @Nullable Long slackMicros,
    boolean whileAlive,
    long sinceMicros) {
  /** No name has a lone surrogate, so only a wildcard matches it. */
  private static final String ANY_TEXT = "\ud800";

  /** Null for an arming that has no kin. One that has ended soon needs no matcher at all. */
  public static @Nullable Range of(Arming arming) {
    return arming.untilMicros() == null ? of(arming.spec()) : null;
  }

  private static @Nullable Range of(WatchSpec spec) {
    Condition condition = ConditionParser.parse(spec.condition());
    Kinship kinship = Kinship.of(condition);
    return kinship == null
        ? null
        : new Range(
            kinship,
            Kinship.freeOperands(condition).stream()
                .map(free -> Set.of(condition.globsOf(free).stream().findFirst().orElse(Glob.ANY)))
                .toList(),
            condition.slackMicros(),
            condition.whileAlive(),
            Objects.requireNonNullElse(spec.sinceMicros(), Long.MIN_VALUE));
  }

  /** The least that covers all of these. */
  public static Range around(List<Range> kin) {
    Range first = kin.get(0);
    return new Range(
        first.kinship,
        IntStream.range(0, first.globs.size())
            .mapToObj(
                at ->
                    widest(
                        kin.stream()
                            .flatMap(each -> each.globs.get(at).stream())
                            .collect(Collectors.toSet())))
            .toList(),
        kin.stream()
            .flatMap(each -> Stream.ofNullable(each.slackMicros))
            .max(Long::compare)
            .orElse(null),
        kin.stream().allMatch(Range::whileAlive),
        kin.stream().mapToLong(Range::sinceMicros).min().orElseThrow());
  }

  private static Set<Glob> widest(Set<Glob> all) {
    Set<Glob> kept = new HashSet<>(all);
    for (Glob wide : all) {
      if (wide.pieces().size() > 1 && kept.contains(wide)) {
        kept.removeIf(other -> !other.equals(wide) && covers(wide, other));
      }
    }
    return kept;
  }

  private static boolean covers(Glob wide, Glob narrow) {
    return wide.matches(String.join(ANY_TEXT, narrow.pieces()));
  }

  /** One of the variable's globs that matches all that this one does. */
  public Optional<Glob> globAround(int variable, Glob narrow) {
    Set<Glob> own = globs.get(variable);
    return own.contains(narrow)
        ? Optional.of(narrow)
        : own.stream().filter(wide -> covers(wide, narrow)).findFirst();
  }

  /** For one of the same kinship. */
  public boolean covers(Range other) {
    return (slackMicros == null || slackMicros >= Objects.requireNonNull(other.slackMicros))
        && (!whileAlive || other.whileAlive)
        && sinceMicros <= other.sinceMicros
        && IntStream.range(0, globs.size())
            .allMatch(
                at ->
                    other.globs.get(at).stream()
                        .allMatch(glob -> globAround(at, glob).isPresent()));
  }

  /** Whether a matcher for this would do little that one for the narrower range would not. */
  public boolean isLittleMoreThan(Range narrower) {
    return covers(narrower)
        && Objects.equals(slackMicros, narrower.slackMicros)
        && IntStream.range(0, globs.size())
            .allMatch(
                at ->
                    globs.get(at).containsAll(narrower.globs.get(at))
                        && globs.get(at).size() <= 2 * narrower.globs.get(at).size());
  }

  /** Each match of a watch that this covers is a match of that condition. */
  public Condition condition() {
    boolean lasts = slackMicros != null && slackMicros < 0;
    return new Condition(
        kinship.terms(),
        List.copyOf(kinship.differences()),
        IntStream.range(0, globs.size())
            .filter(at -> !globs.get(at).contains(Glob.ANY))
            .mapToObj(
                at ->
                    new Condition.Restriction(
                        Kinship.variable(at),
                        globs.get(at).stream()
                            .sorted(Comparator.comparing(Glob::toString))
                            .toList()))
            .toList(),
        List.of(),
        List.of(),
        lasts ? null : slackMicros,
        lasts ? Long.valueOf(-Objects.requireNonNull(slackMicros)) : null,
        whileAlive);
  }

  /** It leaves out the kinship. */
  public void save(Saver out) {
    for (Set<Glob> own : globs) {
      out.put(own.size());
      for (Glob glob : own) {
        out.put(glob.pieces().size());
        glob.pieces().forEach(out::put);
      }
    }
    out.put(Objects.requireNonNullElse(slackMicros, 0L)).put(whileAlive).put(sinceMicros);
  }

  public static Range load(Loader in, WatchSpec kin) {
    Range like = Objects.requireNonNull(of(kin));
    List<Set<Glob>> globs = new ArrayList<>();
    while (globs.size() < like.globs.size()) {
      Set<Glob> own = new HashSet<>();
      for (int left = in.nextInt(); left > 0; left--) {
        own.add(new Glob(Stream.generate(in::nextText).limit(in.nextInt()).toList()));
      }
      globs.add(own);
    }
    Long slack = in.nextLong();
    return new Range(
        like.kinship,
        globs,
        like.kinship.hasSlack() ? slack : null,
        in.nextBoolean(),
        in.nextLong());
  }
}
