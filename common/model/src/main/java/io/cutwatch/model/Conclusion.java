package io.cutwatch.model;

import java.util.List;

/**
 * A share of a watch has been checked against all that a finished run has, and every detection
 * handed over. The whole watch is share 0 of 1.
 *
 * @param factsVersion the {@link RunFacts#version} that it holds for
 * @param gaps empty only if nothing is missing
 * @param takeovers after at least so many deaths, a start that came too close to tell was taken to
 *     follow the death
 */
public record Conclusion(
    String watch,
    long factsVersion,
    List<Gap> gaps,
    List<TermCount> terms,
    int share,
    int shares,
    long takeovers) {
  public Conclusion(
      String watch,
      long factsVersion,
      List<Gap> gaps,
      List<TermCount> terms,
      int share,
      int shares) {
    this(watch, factsVersion, gaps, terms, share, shares, 0);
  }

  public Conclusion(String watch, long factsVersion, List<Gap> gaps, List<TermCount> terms) {
    this(watch, factsVersion, gaps, terms, 0, 1);
  }

  /** The conclusion of the whole watch, from those of all the shares of one split. */
  public static Conclusion merge(List<Conclusion> shares) {
    return new Conclusion(
        shares.get(0).watch,
        shares.get(0).factsVersion,
        GapList.union(shares.stream().map(Conclusion::gaps).toList()),
        TermCount.highest(shares.stream().flatMap(share -> share.terms.stream())),
        0,
        1,
        shares.stream().mapToLong(Conclusion::takeovers).max().orElseThrow());
  }

  public Conclusion withGaps(List<Gap> others) {
    return new Conclusion(watch, factsVersion, others, terms, share, shares, takeovers);
  }

  /** Nothing that is still to arrive can change it. */
  public boolean isFinal() {
    return gaps.stream().allMatch(Gap::lost);
  }
}
