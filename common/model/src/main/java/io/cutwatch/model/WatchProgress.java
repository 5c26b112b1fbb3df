package io.cutwatch.model;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where a checker stands with a share of a watch. It is advice for people, and decides no verdict.
 *
 * @param lagBytes confirmed history that the share has yet to be checked against
 * @param waitingFor in plain words; empty if nothing in particular
 */
public record WatchProgress(
    String watch,
    long lagBytes,
    String waitingFor,
    List<Gap> gaps,
    List<TermCount> terms,
    int share,
    int shares) {
  private static final Comparator<WatchProgress> LAG =
      Comparator.comparingLong(WatchProgress::lagBytes);

  /**
   * Where the whole watch stands, given what its checkers report. A share is as far as its best
   * checker, a split as far as its worst share, and the watch as far as its best split.
   */
  public static WatchProgress merge(Collection<WatchProgress> reports) {
    Map<Integer, Map<Integer, WatchProgress>> splits = new TreeMap<>();
    for (WatchProgress report : reports) {
      splits
          .computeIfAbsent(report.shares, shares -> new TreeMap<>())
          .merge(report.share, report, (a, b) -> a.lagBytes <= b.lagBytes ? a : b);
    }
    return splits.values().stream()
        .map(split -> List.copyOf(split.values()))
        .min(
            Comparator.comparingInt(WatchProgress::unchecked)
                .thenComparing(WatchProgress::whole, LAG))
        .map(WatchProgress::whole)
        .orElseThrow();
  }

  /** The same, with any further gaps that these lists have. */
  public WatchProgress withGaps(Stream<List<Gap>> more) {
    List<Gap> all = GapList.union(Stream.concat(Stream.of(gaps), more).toList());
    return new WatchProgress(watch, lagBytes, waitingFor, all, terms, share, shares);
  }

  private static int unchecked(List<WatchProgress> split) {
    return split.get(0).shares - split.size();
  }

  private static WatchProgress whole(List<WatchProgress> split) {
    WatchProgress all = ofParts(split, 0, 1);
    String missing =
        "a checker for " + unchecked(split) + " of its " + split.get(0).shares + " shares";
    return unchecked(split) == 0
        ? all
        : new WatchProgress(all.watch, all.lagBytes, missing, all.gaps, all.terms, 0, 1);
  }

  /** Where one of so many shares stands, given all of its parts. */
  public static WatchProgress ofParts(List<WatchProgress> split, int share, int shares) {
    List<WatchProgress> worstFirst = split.stream().sorted(LAG.reversed()).toList();
    WatchProgress worst = worstFirst.get(0);
    String waitingFor =
        worstFirst.stream()
            .map(WatchProgress::waitingFor)
            .filter(text -> !text.isEmpty())
            .findFirst()
            .orElse("");
    return new WatchProgress(
        worst.watch,
        worst.lagBytes,
        waitingFor,
        GapList.union(split.stream().map(WatchProgress::gaps).toList()),
        TermCount.highest(split.stream().flatMap(part -> part.terms.stream())),
        share,
        shares);
  }
}
