package io.cutwatch.model;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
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
  public static WatchProgress merge(Collection<WatchProgress> reports, Spread spread) {
    Map<Share, WatchProgress> best = new HashMap<>();
    for (WatchProgress report : reports) {
      best.merge(new Share(report.share, report.shares), report, BinaryOperator.minBy(LAG));
    }
    Stream<List<Share>> even =
        reports.stream().map(WatchProgress::shares).distinct().sorted().map(Share.WHOLE::split);
    return Stream.concat(Stream.of(spread.cover()), even)
        .map(
            all ->
                new Split(
                    all.size(), all.stream().map(best::get).filter(Objects::nonNull).toList()))
        .filter(split -> !split.checked.isEmpty())
        .min(Comparator.comparingInt(Split::unchecked).thenComparing(Split::whole, LAG))
        .orElseThrow()
        .whole();
  }

  /** The same, with any further gaps that these lists have. */
  public WatchProgress withGaps(Stream<List<Gap>> more) {
    List<Gap> all = GapList.union(Stream.concat(Stream.of(gaps), more).toList());
    return new WatchProgress(watch, lagBytes, waitingFor, all, terms, share, shares);
  }

  private record Split(int shares, List<WatchProgress> checked) {
    int unchecked() {
      return shares - checked.size();
    }

    WatchProgress whole() {
      WatchProgress all = ofParts(checked, 0, 1);
      String missing = "a checker for " + unchecked() + " of its " + shares + " shares";
      return unchecked() == 0
          ? all
          : new WatchProgress(all.watch, all.lagBytes, missing, all.gaps, all.terms, 0, 1);
    }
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
