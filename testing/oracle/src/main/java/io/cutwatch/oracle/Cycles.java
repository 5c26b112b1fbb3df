package io.cutwatch.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers a watch with CYCLE by listing every ring of arcs. */
public final class Cycles {
  /** An interval of a key of two parts. */
  public record Arc(String from, String to, Interval interval) {
    public String key() {
      return from + "," + to;
    }

    public long startMicros() {
      return requireNonNull(interval.startMicros());
    }
  }

  /**
   * What a watch asks.
   *
   * @param forMicros null under ONCE, whose arcs never end
   */
  public record Question(
      String flag,
      Predicate<String> processes,
      Predicate<Arc> arcs,
      @Nullable Long forMicros,
      long sinceMicros) {}

  private final Execution execution;
  private final Question question;

  /** In the order of their starts, by the steps. */
  private final List<Arc> arcs = new ArrayList<>();

  public Cycles(Scenario scenario, Question question) {
    this.question = question;
    execution = new Execution(scenario);
    for (String process : execution.roster().stream().filter(question.processes).toList()) {
      for (FlagId flag : execution.everRaised(process)) {
        String[] parts = flag.key() == null ? new String[0] : flag.key().split(",", -1);
        if (flag.name().equals(question.flag) && parts.length == 2) {
          execution.intervals(Set.of(new Fact(process, flag, true))).stream()
              .limit(question.forMicros == null ? 1 : Long.MAX_VALUE)
              .map(interval -> new Arc(parts[0], parts[1], interval))
              .filter(question.arcs)
              .forEach(arcs::add);
        }
      }
    }
    arcs.sort(Comparator.comparingInt(arc -> arc.interval.startStep()));
  }

  public List<Arc> arcs() {
    return arcs;
  }

  /** Among the intervals of all the flag's keys on its process. */
  public long numberOf(Arc arc) {
    String process = arc.interval.process();
    return execution.everRaised(process).stream()
        .filter(flag -> flag.name().equals(question.flag) && flag.key() != null)
        .flatMap(flag -> execution.intervals(Set.of(new Fact(process, flag, true))).stream())
        .filter(each -> each.from() <= arc.interval.from())
        .count();
  }

  public Execution execution() {
    return execution;
  }

  /** Whether these arcs lead each to the next, and all last as the watch asks. */
  public boolean holds(List<Arc> ring) {
    for (int i = 0; i < ring.size(); i++) {
      Arc arc = ring.get(i);
      if (!arc.to.equals(ring.get((i + 1) % ring.size()).from)
          || !ring.stream().allMatch(other -> lastsFor(arc, other))) {
        return false;
      }
    }
    return !ring.isEmpty();
  }

  /** Whether no arc's end happened before another's start. */
  public boolean isInACut(List<Arc> ring) {
    return question.forMicros == null
        || ring.stream()
            .map(Arc::interval)
            .allMatch(
                one ->
                    ring.stream()
                        .allMatch(
                            arc -> execution.clock(arc.interval, one.process()) < one.until()));
  }

  private boolean lastsFor(Arc arc, Arc other) {
    return question.forMicros == null
        || requireNonNull(arc.interval.aliveMicros())
            >= Math.max(question.sinceMicros, other.startMicros() + question.forMicros);
  }

  /**
   * The rings to report, each with the arc that closed it last, if the times rise with the steps.
   * Of the shortest, it is the one whose first arc began first, and so on.
   */
  public List<List<Arc>> reports() {
    List<List<Arc>> reports = new ArrayList<>();
    Set<Set<List<String>>> instances = new HashSet<>();
    for (int i = 0; i < arcs.size(); i++) {
      Arc closer = arcs.get(i);
      List<Arc> earlier = arcs.subList(0, i).stream().filter(arc -> lastsFor(arc, closer)).toList();
      if (lastsFor(closer, closer)
          && leads(closer.to, closer.from, earlier)
          && !joinsAnEarlierRing(closer, earlier)) {
        List<List<Arc>> rings = new ArrayList<>();
        extend(
            new ArrayList<>(),
            closer,
            earlier.stream().filter(arc -> leads(arc.to, closer.from, earlier)).toList(),
            rings);
        List<Arc> shortest = Collections.min(rings, Comparator.comparingInt(List::size));
        if (instances.add(instanceOf(shortest))) {
          reports.add(shortest);
        }
      }
    }
    return reports;
  }

  public static Set<List<String>> instanceOf(List<Arc> ring) {
    return ring.stream()
        .map(arc -> List.of(arc.interval.process(), arc.key()))
        .collect(Collectors.toSet());
  }

  /** Lists the paths back to the closer's tail. None may be able to go round a ring. */
  private static void extend(List<Arc> path, Arc closer, List<Arc> others, List<List<Arc>> rings) {
    String end = path.isEmpty() ? closer.to : path.get(path.size() - 1).to;
    if (end.equals(closer.from)) {
      List<Arc> ring = new ArrayList<>(path);
      ring.add(closer);
      rings.add(ring);
      return;
    }
    for (Arc next : others) {
      if (next.from.equals(end)) {
        path.add(next);
        extend(path, closer, others, rings);
        path.remove(path.size() - 1);
      }
    }
  }

  /** Whether the closer's strongly connected component has a ring without it. */
  private static boolean joinsAnEarlierRing(Arc closer, List<Arc> earlier) {
    return earlier.stream()
        .anyMatch(
            arc ->
                leads(arc.to, arc.from, earlier)
                    && leads(closer.to, arc.from, earlier)
                    && leads(arc.from, closer.from, earlier));
  }

  private static boolean leads(String from, String to, List<Arc> arcs) {
    Set<String> reached = new HashSet<>(Set.of(from));
    for (int before = 0; before < reached.size(); ) {
      before = reached.size();
      arcs.stream().filter(arc -> reached.contains(arc.from)).forEach(arc -> reached.add(arc.to));
    }
    return reached.contains(to);
  }
}
