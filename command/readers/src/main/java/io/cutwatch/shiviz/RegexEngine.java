package io.cutwatch.shiviz;

import org.jspecify.annotations.Nullable;
import org.mozilla.javascript.Context;
import org.mozilla.javascript.ContextFactory;
import org.mozilla.javascript.Scriptable;
import org.mozilla.javascript.ScriptableObject;

/** Rhino's regular expressions, with a limit on their work. It runs no script. For one thread. */
final class RegexEngine extends ContextFactory implements AutoCloseable {
  private static final int STEPS_BETWEEN_CHECKS = 1000;

  private final Context context;
  private final Scriptable scope;
  private long steps;
  private long stepLimit;

  RegexEngine() {
    context = enterContext();
    context.setInterpretedMode(true);
    context.setLanguageVersion(Context.VERSION_ES6);
    context.setInstructionObserverThreshold(STEPS_BETWEEN_CHECKS);
    scope = context.initSafeStandardObjects();
  }

  /** Besides these flags, {@code ^} and {@code $} match at every line, as in ShiViz. */
  Scriptable compile(String source, String flags) {
    return context.newObject(scope, "RegExp", new Object[] {source, flags + "m"});
  }

  /** Returns JavaScript's result of {@code exec}, searching from an index. */
  @Nullable Scriptable search(Scriptable expression, String text, int from, long maxSteps) {
    stepLimit = steps + maxSteps;
    expression.put("lastIndex", expression, from);
    return (Scriptable)
        ScriptableObject.callMethod(context, expression, "exec", new Object[] {text});
  }

  /** The work of all searches so far. */
  long steps() {
    return steps;
  }

  @Override
  protected void observeInstructionCount(Context ignored, int count) {
    steps += count;
    if (steps > stepLimit) {
      throw new OutOfSteps();
    }
  }

  @Override
  public void close() {
    context.close();
  }

  /** A search was stopped at its limit. */
  static final class OutOfSteps extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }
}
