package io.cutwatch.checker.match.quotas;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.match.elimination.Finding;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.NamedTerms;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.results.UnreadTails;
import io.cutwatch.checker.match.variables.Join;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sweep of an instance with quotas, which gives each start a {@link LastStartSearch}. Where
 * clocks disagree with causality, a match that precedes the first can come later in the order, and
 * so the sweep goes on through its past.
 */
final class QuotaSweep extends Sweep {
  private final LastStartSearch.Tools tools;
  private final Pattern pattern;
  private final Instance instance;
  private final Binding binding;

  /** All checkers must find the same match, and one that no other precedes. */
  private final boolean canonical;

  private final PrefixCover cover;
  private long searchEffort;
  private @Nullable LastStartSearch search;
  private LastStartSearch.@Nullable Match best;
  private boolean awaitsOthers;
  private boolean passedOver;

  /** Goes through what was passed over again, for a choice that could precede the match. */
  private @Nullable QuotaSweep review;

  private @Nullable Finding finding;

  QuotaSweep(
      LastStartSearch.Tools tools,
      Instance instance,
      Binding binding,
      CandidateSources sources,
      SweepPosition from,
      boolean awaitsResumes) {
    super(sources, from, awaitsResumes);
    this.tools = tools;
    this.instance = instance;
    this.binding = binding;
    pattern = sources.context.pattern();
    canonical = !instance.mergesNamesakes();
    cover = new PrefixCover(watch.shard(), sources);
  }

  @Override
  boolean advance() {
    if (!takeStarts()) {
      return false;
    }
    if (review == null && passedOver && best != null) {
      review = new QuotaSweep(tools, instance, binding, sources, requireNonNull(rest()), false);
      review.best = best;
    }
    return (review == null || review.takeStarts()) && (best == null || report(best));
  }

  private boolean takeStarts() {
    return super.advance();
  }

  @Override
  protected void tryAsLast(SeekableIntervals head) {
    if (search != null) {
      long before = watch.shard().effort().total();
      boolean done = search.advance();
      searchEffort += watch.shard().effort().total() - before;
      if (done) {
        conclude(search);
      }
    } else if (!cover.advance()) {
      begin(start(), head);
    }
  }

  private void begin(Start last, SeekableIntervals head) {
    watch.shard().effort().spend(Join.LOOKUP_EFFORT);
    var goal =
        new LastStartSearch.Goal(tools, sources, last, best, () -> mayPassOver(last.moment()));
    if (!goal.isNoLater(head) || watch.endedBefore(head.timeline(), head.start())) {
      passSource();
    } else if (cover.rulesOut(last)) {
      pass();
    } else {
      searchEffort = 0;
      search = new LastStartSearch(goal, sources.span(0, head));
    }
  }

  /**
   * A gap waits for the other processes as a match does. Their history may show a match that comes
   * first, and a checker that has it never gets this far.
   */
  private boolean mayPassOver(SweepPosition last) {
    return !canonical || best != null || sources.isKnownThrough(last.wall());
  }

  private void conclude(LastStartSearch done) {
    search = null;
    LastStartSearch.Match match = done.match();
    passedOver |= done.passedOver();
    if (match != null || done.passedOver()) {
      leaveOpen();
    }
    if (done.awaited() != null || (match == null ? done.isPremature() : !isSafe(match))) {
      best = null;
      awaitsOthers = done.awaited() == null;
      stop(done.awaited());
    } else if (match == null) {
      cover.earn(searchEffort);
      pass();
    } else {
      best = match;
      if (!canonical) {
        stop(null);
      }
    }
  }

  private boolean isSafe(LastStartSearch.Match match) {
    return !canonical
        || best != null
        || (sources.isKnownThrough(start().moment().wall()) && sources.hasPastOf(match.parts()));
  }

  @Override
  boolean awaitsOthers() {
    return awaitsOthers;
  }

  @Override
  protected String waitingFor() {
    return awaitsOthers ? sources.awaitedFor(requireNonNull(rest()).wall()) : super.waitingFor();
  }

  /** Returns false if the effort ran out first. */
  private boolean report(LastStartSearch.Match match) {
    List<Literal> literals = sources.literalsOf(match.chosen());
    // While few processes shared names, each combination of them was an instance.
    if (!canonical && wasReported(new Instance(literals))) {
      watch.markDetected(instance);
      return true;
    }
    Instance reported = instance.withoutImplied(watch.run());
    if (finding == null) {
      // The match may have been judged many turns ago.
      List<SeekableIntervals> heads = isFresh() ? match.parts() : sources.partsOf(match.chosen());
      if ((!isFresh() && tools.elimination.judge(heads, () -> false) != null)
          || watch.shouldAwaitEnds(heads)
          || new UnreadTails(watch.shard(), heads).areAwaited()
          || leavesToLeastAlike(reported)) {
        return true;
      }
      if (mayBePreceded()) {
        watch.skippedCandidate();
      }
      finding = watch.find(new Instance(reported, literals), heads, sources.gapsBefore(heads));
      finding = finding == null || finding.proof().runsOutOfTime() ? null : finding;
    }
    if (finding == null || finding.proof().prepare()) {
      return false;
    }
    sources.context.index().numbering().forgetIfFull();
    List<Literal> implied =
        reported == instance
            ? List.of()
            : literals.stream().filter(each -> instance.implies(each, watch.run())).toList();
    if (watch.report(finding, LeastBinding.of(pattern, reported, implied, binding))
        && reported != instance) {
      watch.markDetected(instance);
    }
    return true;
  }

  /** A checker that has started anew may know that only from the ledger. */
  private boolean wasReported(Instance combination) {
    return watch.isDetected(combination) || watch.needsNoProof(combination);
  }

  /** An instance with the same terms has the match too, and reports it. */
  private boolean leavesToLeastAlike(Instance reported) {
    Instance least = NamedTerms.leastAlike(watch.run(), pattern, instance);
    boolean leaves = !least.withoutImplied(watch.run()).id().equals(reported.id());
    if (leaves) {
      watch.markDetected(instance);
    }
    return leaves;
  }

  /**
   * Whether a choice that was {@link LastStartSearch#passedOver} would precede the match. For what
   * unread history may hide in the match's past, see {@link CandidateSources#gapsBefore}.
   */
  private boolean mayBePreceded() {
    return review == null ? passedOver : review.passedOver || !Objects.equals(review.best, best);
  }
}
