package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Names;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mozilla.javascript.EcmaError;
import org.mozilla.javascript.NativeObject;
import org.mozilla.javascript.Scriptable;

/**
 * An expression in JavaScript's dialect. Its work is counted in steps, not seconds, so that a busy
 * machine refuses nothing more. It earns steps by getting through text, and can save up only so
 * many.
 */
final class Regex {
  static final int MAX_CHARS = 4096;

  private static final long MAX_SAVED_STEPS = 300_000_000;
  private static final long STEPS_EARNED_PER_CHAR = 5000;
  private static final long STEPS_AFTER_TOO_SLOW = 1_000_000;

  private final RegexEngine engine;
  private final String source;
  private final Scriptable compiled;

  /** Matches at an index if the expression does anywhere on the rest of that line. */
  private final Scriptable onThisLine;

  private final List<String> groups;
  private long savedSteps = MAX_SAVED_STEPS;

  /** One match, from {@code start} up to {@code end}. */
  record Match(int start, int end, @Nullable Scriptable groups) {
    /** What a named group captured. It is empty if the group took no part. */
    String group(String name) {
      return groups != null && groups.get(name, groups) instanceof CharSequence text
          ? text.toString()
          : "";
    }

    /** The same, had one group captured other text. */
    Match with(String name, String text) {
      Scriptable changed = new NativeObject();
      changed.put(name, changed, text);
      if (groups != null) {
        for (Object other : groups.getIds()) {
          if (!other.equals(name)) {
            changed.put(other.toString(), changed, group(other.toString()));
          }
        }
      }
      return new Match(start, end, changed);
    }

    /** Where the next search starts. */
    int next() {
      return Math.max(end, start + 1);
    }
  }

  /** A search ran out of steps on the line of an index. The caller knows its file and number. */
  static final class TooSlow extends BadInputException {
    private static final long serialVersionUID = 1L;
    final int index;

    TooSlow(String source, int index) {
      super(
          "the expression "
              + Names.excerpt(source)
              + " takes too many steps here; start it with ^, and avoid a repeat inside a repeat");
      this.index = index;
    }
  }

  /** {@code origin} says where the user wrote it, and starts any refusal. */
  Regex(RegexEngine engine, String source, String origin) {
    if (source.length() > MAX_CHARS) {
      throw new BadInputException(
          origin + ": an expression has at most " + MAX_CHARS + " characters");
    }
    this.engine = engine;
    this.source = source;
    try {
      compiled = engine.compile(source, "g");
      onThisLine = engine.compile("[^\\n]*?(?:" + source + ")", "y");
      // JavaScript lists the names of groups only in a match, which the empty branch ensures.
      Scriptable match = engine.search(engine.compile("|" + source, "g"), "", 0, MAX_SAVED_STEPS);
      groups =
          match != null && match.get("groups", match) instanceof Scriptable named
              ? Arrays.stream(named.getIds()).map(String::valueOf).toList()
              : List.of();
    } catch (EcmaError e) {
      throw new BadInputException(
          origin + ": not a JavaScript regular expression: " + e.getErrorMessage());
    } catch (StackOverflowError e) {
      throw new BadInputException(origin + ": the expression is nested too deeply");
    }
  }

  /** An expression that matches exactly this text. */
  static String quote(String text) {
    return text.replaceAll("[\\\\^$.*+?()\\[\\]{}|-]", "\\\\$0");
  }

  List<String> groups() {
    return groups;
  }

  /** The first match from an index on. */
  @Nullable Match find(String text, int from) {
    try {
      return search(compiled, text, from, savedSteps / 3, text.length());
    } catch (RegexEngine.OutOfSteps e) {
      return findLineByLine(text, from);
    }
  }

  /** This is slower, but tells a long stretch without a match from a line that never ends. */
  private @Nullable Match findLineByLine(String text, int from) {
    for (int start = from; start <= text.length(); ) {
      int newline = text.indexOf('\n', start);
      int end = newline < 0 ? text.length() : newline;
      try {
        if (search(onThisLine, text, start, savedSteps, end) != null) {
          return search(compiled, text, start, MAX_SAVED_STEPS, end);
        }
      } catch (RegexEngine.OutOfSteps e) {
        savedSteps = STEPS_AFTER_TOO_SLOW; // The caller may go on with other lines.
        throw new TooSlow(source, start);
      }
      start = end + 1;
    }
    return null;
  }

  /** Finding no match counts as getting as far as {@code end}. */
  private @Nullable Match search(Scriptable what, String text, int from, long maxSteps, int end) {
    long before = engine.steps();
    long passed = 0;
    try {
      Scriptable found = engine.search(what, text, from, maxSteps);
      Match match = found == null ? null : match(found);
      passed = (match == null ? end : match.end()) - from + 1L;
      return match;
    } finally {
      savedSteps += STEPS_EARNED_PER_CHAR * passed - (engine.steps() - before);
      savedSteps = Math.min(savedSteps, MAX_SAVED_STEPS);
    }
  }

  private static Match match(Scriptable found) {
    int start = ((Number) found.get("index", found)).intValue();
    return new Match(
        start,
        start + ((CharSequence) found.get(0, found)).length(),
        found.get("groups", found) instanceof Scriptable named ? named : null);
  }
}
