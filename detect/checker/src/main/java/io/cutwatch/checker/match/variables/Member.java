package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Balance;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the matcher of a watch whose instances a pool proposes. The watch still decides
 * them by its own limits, and tries again in its own turns, so its findings are its own.
 */
public final class Member implements Matcher {
  /** Of the pool's turn. What it is proposed beyond this waits for its own. */
  private static final long BORROWED_EFFORT = 50_000;

  final long id;
  final WatchContext watch;
  final Pattern pattern;
  final Share share;
  private final BooleanSupplier mayDecide;
  private Members members;
  private long borrowed;

  /** {@code mayDecide} is false while the watch has earlier matches to report. */
  public Member(
      long id, WatchContext watch, Pattern pattern, Members members, BooleanSupplier mayDecide) {
    this(id, watch, pattern, mayDecide, members);
    members.add(this);
  }

  private Member(
      long id, WatchContext watch, Pattern pattern, BooleanSupplier mayDecide, Members members) {
    this.id = id;
    this.watch = watch;
    this.pattern = pattern;
    this.members = members;
    this.mayDecide = mayDecide;
    share = new Share(watch, pattern);
  }

  /** Its stand-in with the pool's scout. */
  Member copyFor(Shard scout) {
    return new Member(id, watch.copyFor(scout), pattern, mayDecide, members);
  }

  /** For a stand-in, which has no turns of its own. */
  void retry(Decider decider) {
    borrowed = 0;
    if (!decider.retries().isEmpty() && mayDecide.getAsBoolean()) {
      watch.beginTurn();
      decider.retry();
    }
  }

  /** As {@link Decisions#propose}, in the pool's turn. */
  boolean propose(Decider decider, Instance instance, Binding binding) {
    Effort effort = watch.shard().effort();
    if (borrowed < BORROWED_EFFORT && mayDecide.getAsBoolean()) {
      watch.beginTurn();
    } else {
      watch.putFindingsOff();
    }
    long before = effort.total();
    boolean done = decider.propose(instance, binding);
    if (!done) {
      borrowed += effort.total() - before;
      watch.shard().wake().run();
    }
    return done;
  }

  private @Nullable Decider decider() {
    VariableMatcher matcher = members.matcher();
    return matcher == null ? null : matcher.deciderOf(this);
  }

  public boolean hasNothingPending() {
    Decider decider = decider();
    return decider == null || decider.hasNothingPending();
  }

  /** Only if it {@link #hasNothingPending}, and its pool {@link Members#canMoveTo} the other. */
  public void moveTo(Members others) {
    members.remove(this);
    members = others;
    members.add(this);
  }

  @Override
  public boolean step(long nowNanos, Watermark watermark) {
    borrowed = 0;
    Decider decider = decider();
    return decider != null
        && watch.hasRoom()
        && Objects.requireNonNull(members.matcher()).retry(decider, watch);
  }

  @Override
  public boolean isSettled() {
    VariableMatcher matcher = members.matcher();
    Decider decider = decider();
    return members.areSettledByScout()
        || (matcher != null
            && matcher.isSettled()
            && (decider == null || matcher.hasTriedAll(decider)));
  }

  @Override
  public @Nullable Balance balance() {
    VariableMatcher matcher = members.matcher();
    return matcher == null ? null : matcher.balance();
  }

  @Override
  public boolean maySleep() {
    Decider decider = decider();
    return decider == null || decider.retries().isEmpty();
  }

  @Override
  public boolean need(TrimBounds bounds) {
    VariableMatcher matcher = members.matcher();
    return matcher != null && matcher.need(bounds, this);
  }

  @Override
  public boolean hasPassed(Base base) {
    VariableMatcher matcher = members.matcher();
    return matcher == null || matcher.hasPassed(base);
  }

  @Override
  public long eventsBehind() {
    VariableMatcher matcher = members.matcher();
    return matcher == null ? 0 : matcher.eventsBehind();
  }

  @Override
  public String waitingFor() {
    Decider decider = decider();
    return decider == null ? "" : decider.waitingFor();
  }

  /** The pool's, which is the watch's only if both are about the same processes. */
  @Override
  public List<KeptInterval> recentIntervals() {
    VariableMatcher matcher = members.matcher();
    return matcher == null ? List.of() : matcher.recentIntervals();
  }

  @Override
  public void close() {
    members.remove(this);
  }

  /** The pool saves what is pending. */
  @Override
  public void save(Saver out) {}

  @Override
  public void load(Loader in) {}
}
