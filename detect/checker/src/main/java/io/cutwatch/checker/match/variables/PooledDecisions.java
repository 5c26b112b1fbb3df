package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Hands each instance that a pool's matcher proposes to the members that have it. */
final class PooledDecisions implements Decisions {
  private static final int CANDIDATE_EFFORT = 200;

  private final Join.Context context;
  private final Members members;
  private final Effort effort;
  private final Outset outset;

  /** Always empty: the pool has no instance of its own. */
  private final RetryQueues retries;

  /** A member gets one with its first proposal. Its state is in the pool's scratch. */
  private final Map<Member, Decider> deciders = new LinkedHashMap<>();

  private final Long2ObjectHashMap<Member> byQueues = new Long2ObjectHashMap<>();

  /** Only a scout has any. */
  private final Map<Member, Member> standIns = new LinkedHashMap<>();

  PooledDecisions(Join.Context context, Members members, Outset outset) {
    this.outset = outset;
    this.context = context;
    this.members = members;
    effort = context.watch().shard().effort();
    retries = new RetryQueues(context.watch().shard());
  }

  @Override
  public boolean propose(Instance instance, Binding pooled) {
    boolean done = true;
    for (Member candidate : members.candidatesFor(instance)) {
      Member member = actingFor(candidate);
      effort.spend(CANDIDATE_EFFORT);
      Binding own =
          member.watch.isDetected(instance) ? null : LeastBinding.giving(member.pattern, instance);
      if (own != null && member.share.owns(instance, own)) {
        done &=
            member.propose(
                deciders.computeIfAbsent(member, this::newDecider),
                new Instance(member.pattern, own),
                own);
      }
    }
    return done;
  }

  private Member actingFor(Member member) {
    Shard shard = context.watch().shard();
    return shard.absentees() == null
        ? member
        : standIns.computeIfAbsent(member, own -> own.copyFor(shard));
  }

  private Decider newDecider(Member member) {
    var decider =
        new Decider(
            member.watch,
            context.watch().shard(),
            member.pattern,
            context.index(),
            context.indexedThrough(),
            outset,
            null);
    byQueues.put(decider.retries().address(), member);
    return decider;
  }

  @Nullable Decider deciderOf(Member member) {
    return deciders.get(member);
  }

  void forget(Member member) {
    Decider decider = deciders.remove(member);
    if (decider != null) {
      byQueues.remove(decider.retries().address());
    }
  }

  @Override
  public void fell(long track) {
    retries.fell(
        track,
        (queues, pendingInstance) -> {
          Member member = byQueues.get(queues);
          if (member != null) {
            Objects.requireNonNull(deciders.get(member)).retries().makeReady(pendingInstance);
            member.watch.shard().wake().run();
          }
        });
  }

  @Override
  public boolean retry() {
    if (!standIns.isEmpty()) {
      deciders.forEach(Member::retry);
    }
    return effort.exhausted();
  }

  @Override
  public void forgetUnfinished() {
    deciders.values().forEach(Decider::forgetUnfinished);
  }

  /** The queues that the matcher itself serves. */
  Stream<RetryQueues> ofStandIns() {
    return standIns.isEmpty() ? Stream.of() : deciders.values().stream().map(Decider::retries);
  }

  @Override
  public RetryQueues retries() {
    return retries;
  }

  @Override
  public boolean isPending(Instance instance) {
    return false;
  }

  @Override
  public String waitingFor() {
    return "";
  }

  @Override
  public ToLongFunction<Timeline> need(TrimBounds bounds) {
    return context.indexedThrough();
  }

  @Override
  public boolean isIdle() {
    return deciders.values().stream().allMatch(Decider::isIdle);
  }

  @Override
  public void save(Saver out) {
    retries.save(out.put(deciders.size()));
    deciders.forEach((member, decider) -> decider.save(out.put(member.id)));
    out.put(standIns.size());
    standIns.values().forEach(standIn -> standIn.watch.save(out.put(standIn.id)));
  }

  @Override
  public void load(Loader in) {
    int left = in.nextInt();
    for (retries.load(in); left > 0; left--) {
      Member member = actingFor(Objects.requireNonNull(members.get(in.nextLong())));
      Decider decider = deciders.computeIfAbsent(member, this::newDecider);
      byQueues.remove(decider.retries().address());
      decider.load(in);
      byQueues.put(decider.retries().address(), member);
    }
    for (left = in.nextInt(); left > 0; left--) {
      actingFor(Objects.requireNonNull(members.get(in.nextLong()))).watch.load(in);
    }
  }
}
