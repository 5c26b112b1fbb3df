package io.cutwatch.checker.match.retention;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.FirstHolds;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.fixed.DroppedIntervals;
import io.cutwatch.checker.match.fixed.StreamedIntervals;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.checker.match.results.Proof;
import io.cutwatch.checker.match.retention.Latecomers.Rise;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reports one pattern's matches of {@link Latecomers} with the first intervals that the watch's
 * base has passed. It goes before the pattern's {@code Matcher}, which could find only later ones.
 * It saves nothing: going through them again finds the instances detected.
 */
public final class LatecomerMatcher {
  private static final int PAIR_EFFORT = 100;

  private final WatchContext watch;
  private final RunIndex run;
  private final Pattern pattern;
  private final Share share;
  private final List<Search> searches = new ArrayList<>();
  private final Map<Integer, Partners> partnersByFlag = new HashMap<>();
  private @Nullable Base watchBase;
  private @Nullable Base indexBase;

  public LatecomerMatcher(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    this.pattern = pattern;
    run = watch.run();
    share = new Share(watch, pattern);
  }

  /** Works until the effort or the room is spent. Returns whether it has reported all it can. */
  public boolean advance() {
    if (isSettled()) {
      return true;
    }
    if (!hasSameBases()) {
      watchBase = watch.origin().base();
      indexBase = run.base();
      searches.clear();
      partnersByFlag.clear();
    }
    List<Rise> rises = watch.origin().latecomers().all();
    while (searches.size() < rises.size()) {
      searches.add(new Search(rises.get(searches.size())));
    }
    return searches.stream().allMatch(Search::advance);
  }

  public boolean isSettled() {
    Latecomers latecomers = watch.origin().latecomers();
    return latecomers.areNone()
        || (hasSameBases()
            && searches.size() == latecomers.all().size()
            && searches.stream().noneMatch(Search::hasWork));
  }

  private boolean hasSameBases() {
    return watch.origin().base().equals(watchBase) && run.base().equals(indexBase);
  }

  /** A process's first interval that has ended in the cut, and would fill {@code theirs}. */
  private record Partner(Atom own, Timeline other, Atom theirs, String key, FirstHolds.Hold hold) {}

  /** What the latecomers of one flag could match. They may be thousands, so they share the list. */
  private final class Partners {
    final int flag;

    /** Whether the two terms have one key variable, so that only holders of a key can match it. */
    final boolean byKey =
        pattern.atoms().get(0).keyVariable() != Atom.NO_VARIABLE
            && pattern.atoms().get(0).keyVariable() == pattern.atoms().get(1).keyVariable();

    final Map<String, List<Partner>> found = new HashMap<>();
    int processesSeen;

    Partners(int flag) {
      this.flag = flag;
    }

    List<Partner> of(String key) {
      List<Atom> atoms = pattern.atoms();
      for (; processesSeen < run.opened().size(); processesSeen++) {
        Timeline other = run.opened().get(processesSeen);
        consider(atoms.get(0), other, atoms.get(1));
        consider(atoms.get(1), other, atoms.get(0));
      }
      return found.getOrDefault(byKey ? key : "", List.of());
    }

    private void consider(Atom own, Timeline other, Atom theirs) {
      FirstHolds inCut = watch.origin().base().firstHolds(other.history());
      Map<String, FirstHolds.Hold> holds =
          inCut == null ? null : inCut.of(theirs.flagName(), FlagNames.isKeyed(theirs.flag()));
      if (own.flag() != flag || holds == null) {
        return;
      }
      holds.forEach(
          (key, hold) -> {
            if (hold.end() != null) {
              found
                  .computeIfAbsent(byKey ? key : "", first -> new ArrayList<>())
                  .add(new Partner(own, other, theirs, key, hold));
            }
          });
    }
  }

  /** One latecomer's way through its partners. */
  private final class Search {
    final Rise rise;
    final Timeline process;
    final Partners partners;
    @Nullable StreamedIntervals interval;
    int partnersSeen;

    Search(Rise rise) {
      this.rise = rise;
      process = rise.process();
      partners = partnersByFlag.computeIfAbsent(rise.flag(), Partners::new);
    }

    /** No matcher can use an interval that is open in a prelude, until it has read all of that. */
    boolean hasWork() {
      return partnersSeen < partners.of(rise.key()).size()
          && process.known() >= watch.origin().floor(process);
    }

    boolean advance() {
      for (; hasWork(); partnersSeen++) {
        Partner next = partners.of(rise.key()).get(partnersSeen);
        if (next.other != process && !match(next)) {
          return false;
        }
      }
      return true;
    }

    /** False if it is to be tried again. */
    private boolean match(Partner partner) {
      if (watch.shard().effort().exhausted() || !watch.hasRoom()) {
        return false;
      }
      var binding = new Binding(pattern);
      if (binding.bind(partner.own, process, rise.key())
          && binding.bind(partner.theirs, partner.other, partner.key)) {
        var instance = new Instance(pattern, binding);
        if (share.owns(instance, binding) && isDue(instance, partner.hold)) {
          CutEntry late = entryOf(binding.ground(partner.own));
          if (late == null) {
            return false;
          }
          report(instance, binding, late, partner.other, partner.hold);
        }
      }
      watch.shard().effort().spend(PAIR_EFFORT);
      return true;
    }

    private boolean isDue(Instance instance, FirstHolds.Hold hold) {
      return !watch.isDetected(instance)
          && !watch.origin().endedBefore(rise.wall())
          && !watch.origin().endedBefore(hold.startWall())
          && !watch.yieldsToRival(instance);
    }

    /** Null while the search for the interval's end goes on. */
    private @Nullable CutEntry entryOf(Literal term) {
      if (interval == null) {
        interval = new StreamedIntervals(List.of(term), watch, new DroppedIntervals(1), 0);
      }
      if (!interval.findHead() || interval.isPaused()) {
        return null;
      }
      Proof alone = Proof.begin(watch.shard(), List.of(interval), watch.outages());
      return alone == null ? null : alone.cut().get(0);
    }

    private void report(
        Instance instance, Binding binding, CutEntry late, Timeline other, FirstHolds.Hold hold) {
      String label = labelOf(process, other);
      var own =
          new CutEntry(
              label,
              late.history(),
              1,
              late.from(),
              late.until(),
              Map.of(label, late.from()),
              false,
              late.open(),
              late.exited(),
              late.startMicros(),
              late.endMicros(),
              late.note(),
              late.unstamped());
      CutEntry theirs = trimmedEntry(other, hold, label);
      List<CutEntry> cut =
          LeastBinding.BY_NAME.compare(process, other) < 0
              ? List.of(own, theirs)
              : List.of(theirs, own);
      watch.report(
          instance,
          new Detection(
              watch.assignment().spec().name(),
              instance.id(),
              LeastBinding.of(pattern, instance, binding),
              cut,
              null,
              Proof.overlapOnWallClock(run, cut),
              List.of()));
    }

    /** Its start may have heard of whatever the latecomer's process has in the cut. */
    private CutEntry trimmedEntry(Timeline other, FirstHolds.Hold hold, String lateLabel) {
      String label = labelOf(other, process);
      Map<String, Long> clock = new LinkedHashMap<>(Map.of(label, hold.from()));
      long mayHaveHeard =
          hold.heardNothing() ? 0 : watch.origin().base().cutoff(process.history()).position();
      if (mayHaveHeard > 0) {
        clock.put(lateLabel, mayHaveHeard);
      }
      FirstHolds.End end = requireNonNull(hold.end());
      return new CutEntry(
          label,
          HistoryIds.format(other.history()),
          1,
          hold.from(),
          end.position(),
          clock,
          mayHaveHeard > 0,
          false,
          end.exited(),
          Gaps.wall(hold.startWall()),
          Gaps.wall(end.wall()),
          hold.note(),
          other.unstamped());
    }
  }

  private static String labelOf(Timeline process, Timeline beside) {
    return Proof.label(process, process.process().equals(beside.process()));
  }
}
