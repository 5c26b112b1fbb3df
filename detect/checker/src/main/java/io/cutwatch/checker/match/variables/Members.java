package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Instance;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The watches for which one matcher proposes instances. */
public final class Members {
  private final Map<Long, Member> byId = new LinkedHashMap<>();
  private final Map<Timeline, BitSet> byProcess = new HashMap<>();
  private List<Member> numbered = List.of();
  private @Nullable VariableMatcher matcher;
  private BooleanSupplier scoutIsSettled = () -> false;
  private Runnable recallScout = () -> {};

  /** The pool's scout must start again when a member comes or goes. */
  public void scoutedBy(BooleanSupplier settled, Runnable recall) {
    scoutIsSettled = settled;
    recallScout = recall;
  }

  boolean areSettledByScout() {
    return scoutIsSettled.getAsBoolean();
  }

  void servedBy(VariableMatcher pooled) {
    matcher = pooled;
  }

  /** Null until the flags have been declared. */
  @Nullable VariableMatcher matcher() {
    return matcher;
  }

  void add(Member member) {
    byId.put(member.id, member);
    changed(member);
  }

  void remove(Member member) {
    byId.remove(member.id);
    changed(member);
  }

  private void changed(Member member) {
    byProcess.clear();
    recallScout.run();
    if (matcher != null) {
      matcher.forget(member);
    }
  }

  @Nullable Member get(long id) {
    return byId.get(id);
  }

  /** At least those that have the instance. */
  List<Member> candidatesFor(Instance instance) {
    if (byProcess.isEmpty()) {
      numbered = List.copyOf(byId.values());
    }
    var all = new BitSet();
    all.set(0, numbered.size());
    instance
        .literals()
        .forEach(term -> all.and(byProcess.computeIfAbsent(term.process(), this::admitting)));
    return all.stream().mapToObj(numbered::get).toList();
  }

  private BitSet admitting(Timeline process) {
    var admitting = new BitSet();
    for (int number = 0; number < numbered.size(); number++) {
      admitting.set(
          number, numbered.get(number).watch.origin().participants().admits(process.process()));
    }
    return admitting;
  }

  /**
   * Whether the other's matcher is level, and has passed no start that this one's has not. One that
   * is held is not level, and its scout would have to start again.
   */
  public boolean canMoveTo(Members other) {
    return matcher != null && other.matcher != null && other.matcher.canTakeOverFrom(matcher);
  }
}
