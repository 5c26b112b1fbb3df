package io.cutwatch.agent.flags;

import io.cutwatch.agent.hooks.RuleHook;
import io.cutwatch.agent.rules.Moment;
import io.cutwatch.probe.Hold;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The methods and fields that have rules. It runs a site's rules in the file's order. */
final class Sites extends RuleHook {
  private static final Object[] NO_ARGUMENTS = {};

  private final List<List<ActingRule>> sites = new CopyOnWriteArrayList<>();
  private final ChangeListener listener;

  /** True while a rule is acting, since a method that its path calls is no call of the program. */
  private final ThreadLocal<boolean[]> acting = ThreadLocal.withInitial(() -> new boolean[1]);

  Sites(ChangeListener listener) {
    this.listener = listener;
  }

  synchronized int numberOf(List<ActingRule> rules) {
    if (!sites.contains(rules)) {
      sites.add(List.copyOf(rules));
    }
    return sites.indexOf(rules);
  }

  @Override
  public @Nullable Object enter(int site, @Nullable Object self, Object[] arguments) {
    List<Hold> holds = act(site, Moment.ENTRY, Moment.DURING, new Scene(self, arguments, null));
    return holds.isEmpty() ? null : holds;
  }

  @Override
  public void exit(
      int site,
      @Nullable Object self,
      Object[] arguments,
      @Nullable Object result,
      @Nullable Throwable thrown,
      @Nullable Object entered) {
    if (entered instanceof List<?> holds) {
      listener.beforeChange();
      holds.forEach(hold -> ((Hold) hold).close());
      listener.afterChange();
    }
    if (thrown == null) {
      act(site, Moment.RETURN, Moment.EXIT, new Scene(self, arguments, result));
    } else {
      act(site, Moment.THROW, Moment.EXIT, new Scene(self, arguments, thrown));
    }
  }

  @Override
  protected void write(int site, @Nullable Object self, @Nullable Object value) {
    act(site, Moment.WRITE, Moment.WRITE, new Scene(self, NO_ARGUMENTS, value));
  }

  private List<Hold> act(int site, Moment moment, Moment orMoment, Scene scene) {
    boolean[] isActing = acting.get();
    if (isActing[0]) {
      return List.of();
    }
    isActing[0] = true;
    try {
      List<Hold> holds = new ArrayList<>(0);
      for (ActingRule each : sites.get(site)) {
        Moment due = each.rule.moment();
        if (due == moment || due == orMoment) {
          each.act(scene, holds);
        }
      }
      return holds;
    } finally {
      isActing[0] = false;
    }
  }
}
