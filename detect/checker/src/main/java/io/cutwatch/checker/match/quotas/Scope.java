package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.quotas.Selection.Candidate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The matches that one {@link LastStartSearch} is for.
 *
 * @param forced the intervals that they have. The first is the last to start
 * @param least each is the first of its demand, but for those that were forced before it
 * @param greatest each is the last of its demand, in the same way
 */
record Scope(List<Candidate> forced, List<Candidate> least, List<Candidate> greatest) {
  static Scope of(Candidate latest) {
    return new Scope(List.of(latest), List.of(), List.of());
  }

  Scope with(Candidate more) {
    List<Candidate> all = plus(forced, more);
    List<Candidate> renumbered =
        IntStream.range(0, all.size())
            .mapToObj(i -> new Candidate(all.get(i).demand(), all.get(i).span().renumbered(i)))
            .toList();
    return new Scope(renumbered, least, greatest);
  }

  Scope beginningWith(Candidate first) {
    return new Scope(with(first).forced, plus(least, first), greatest);
  }

  Scope endingWith(Candidate last) {
    return new Scope(with(last).forced, least, plus(greatest, last));
  }

  private static List<Candidate> plus(List<Candidate> some, Candidate more) {
    return Stream.concat(some.stream(), Stream.of(more)).toList();
  }

  /** How many intervals of the demand are forced. */
  int count(int demand) {
    return (int) forced.stream().filter(each -> each.demand() == demand).count();
  }

  boolean has(CandidateSources.Source source) {
    return forced.stream().anyMatch(c -> c.isOf(source));
  }

  boolean isTooEarly(int demand, Span span) {
    return least.stream()
        .anyMatch(c -> c.demand() == demand && Span.BY_START.compare(span, c.span()) < 0);
  }

  boolean isTooLate(int demand, Span span) {
    return greatest.stream()
        .anyMatch(c -> c.demand() == demand && Span.BY_START.compare(span, c.span()) > 0);
  }
}
