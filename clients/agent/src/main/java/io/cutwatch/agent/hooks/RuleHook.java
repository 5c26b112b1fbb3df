package io.cutwatch.agent.hooks;

import org.jspecify.annotations.Nullable;

/** What woven methods call. A site is the number of a method or a field that has rules. */
public abstract class RuleHook {
  /** It is set before anything is woven. */
  @SuppressWarnings("NullAway.Init")
  public static RuleHook instance;

  /** Returns what {@link #exit} needs to end the holds that last for this call. */
  public abstract @Nullable Object enter(int site, @Nullable Object self, Object[] arguments);

  public abstract void exit(
      int site,
      @Nullable Object self,
      Object[] arguments,
      @Nullable Object result,
      @Nullable Throwable thrown,
      @Nullable Object entered);

  protected abstract void write(int site, @Nullable Object self, @Nullable Object value);

  /** Its parameters are in the order in which a write has them on the stack. */
  public static void beforeWrite(@Nullable Object self, @Nullable Object value, int site) {
    instance.write(site, self, value);
  }
}
