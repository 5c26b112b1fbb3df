package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Parses the watch language.
 *
 * <pre>
 * condition = term { AND term } [ WITHIN duration ]
 * term      = [ NOT ] flag "@" operand  |  ALL [ NOT ] flag "@" glob
 * flag      = name [ "[" operand "]" ]
 * operand   = name | "$" word
 * name      = word | quoted
 * glob      = { word | quoted | "*" }
 * </pre>
 */
public final class ConditionParser {
  public static final int MAX_CONDITION_CHARS = 1 << 20;
  public static final int MAX_TERMS = 20_000;
  public static final int MAX_VARIABLES = 32;

  private static final Set<String> KEYWORDS = Set.of("and", "or", "not", "all", "within");

  private final Cursor cursor;

  private ConditionParser(String text) {
    cursor = new Cursor(text);
  }

  /**
   * Returns the condition, with a repeated term given once.
   *
   * @throws BadInputException naming the cause and the place
   */
  public static Condition parse(String text) {
    if (text.isBlank()) {
      throw new BadInputException("the condition is empty");
    }
    if (text.length() > MAX_CONDITION_CHARS) {
      throw new BadInputException(
          "the condition is longer than " + MAX_CONDITION_CHARS + " characters");
    }
    Condition condition = new ConditionParser(text).condition();
    checkVariables(condition.terms());
    return condition;
  }

  private Condition condition() {
    Set<Term> terms = new LinkedHashSet<>();
    do {
      terms.add(term());
    } while (takeKeyword("and"));
    if (terms.size() > MAX_TERMS) {
      throw new BadInputException("the condition has more than " + MAX_TERMS + " terms");
    }
    Long withinMicros = takeKeyword("within") ? Long.valueOf(durationMicros()) : null;
    if (peekKeyword().equals("or") || cursor.sees('|')) {
      throw cursor.error(
          "OR is not supported: a watch is a conjunction, so write one watch for each alternative");
    }
    if (cursor.sees('&') || cursor.sees(',') || cursor.sees('∧')) {
      throw cursor.error("to join terms, write AND");
    }
    if (!cursor.atEnd()) {
      throw cursor.error(
          withinMicros == null
              ? "expected AND, WITHIN or the end of the condition"
              : "WITHIN and its duration must come last");
    }
    return new Condition(List.copyOf(terms), withinMicros);
  }

  private Term term() {
    boolean all = takeKeyword("all");
    boolean negated = takeKeyword("not");
    if (negated && peekKeyword().equals("all")) {
      throw cursor.error("NOT ALL would be an OR; for \"on none of them\" write ALL NOT");
    }
    if (cursor.sees('!') || cursor.sees('~') || cursor.sees('¬')) {
      throw cursor.error("to negate a term, write NOT");
    }
    if (cursor.sees('(')) {
      throw cursor.error("parentheses are not supported: a watch is terms joined by AND");
    }
    if (cursor.sees('$')) {
      throw cursor.error("a variable can stand for a key or a process, but not for a flag's name");
    }
    if (!peekKeyword().isEmpty()) {
      throw cursor.error("expected a term such as flag@process");
    }
    String flag = Names.normalize(name("a term such as flag@process"), "a flag name");
    Operand key = null;
    if (takeSymbol('[')) {
      key = seesVariable() ? variable() : new Name(Names.normalizeKey(name("a key"), "a key"));
      if (!takeSymbol(']')) {
        throw cursor.error("expected ] after the key (a key with other characters needs quotes)");
      }
    }
    if (!takeSymbol('@')) {
      throw cursor.error("expected @ and a process after the flag " + Names.spell(flag));
    }
    int afterAt = cursor.position();
    if (!peekKeyword().isEmpty() && cursor.position() > afterAt) {
      throw cursor.error("expected a process after @");
    }
    return new Term(negated, flag, key, all ? glob() : process());
  }

  private Operand process() {
    if (seesVariable()) {
      return variable();
    }
    int start = cursor.position();
    String name = cursor.sees('*') ? "" : name("a process after @");
    if (cursor.sees('*')) {
      cursor.moveTo(start);
      throw cursor.error(
          "a glob needs ALL before its term; for \"any one of them\" use a $variable");
    }
    return new Name(Names.normalize(name, "a process name"));
  }

  private Glob glob() {
    if (seesVariable()) {
      throw cursor.error("ALL takes a glob such as worker-*, not a variable");
    }
    List<String> pieces = new ArrayList<>();
    StringBuilder last = new StringBuilder();
    while (true) {
      int before = cursor.position();
      List<String> next =
          cursor.sees('"')
              ? cursor.quotedPieces()
              : cursor.take('*') ? List.of("", "") : List.of(cursor.word());
      if (cursor.position() == before) {
        break;
      }
      last.append(next.get(0));
      for (String piece : next.subList(1, next.size())) {
        pieces.add(Names.normalizeKey(last.toString(), "a glob"));
        last = new StringBuilder(piece);
      }
    }
    if (pieces.isEmpty() && last.isEmpty()) {
      throw cursor.error("expected a glob such as worker-* after @");
    }
    pieces.add(Names.normalizeKey(last.toString(), "a glob"));
    return new Glob(List.copyOf(pieces));
  }

  private boolean seesVariable() {
    cursor.skipSpace();
    return cursor.sees('$');
  }

  private Variable variable() {
    cursor.take('$');
    String name = cursor.word();
    if (name.isEmpty()) {
      throw cursor.error("expected a variable's name after $");
    }
    return new Variable(Names.normalize(name, "a variable's name"));
  }

  private String name(String expected) {
    if (cursor.sees('"')) {
      return cursor.quoted();
    }
    if ("'‘’“”„".chars().anyMatch(quote -> cursor.sees((char) quote))) {
      throw cursor.error("a name goes in straight double quotes");
    }
    String word = cursor.word();
    if (word.isEmpty()) {
      throw cursor.error("expected " + expected);
    }
    return word;
  }

  private long durationMicros() {
    cursor.skipSpace();
    String text = cursor.word();
    if (!text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1))) {
      cursor.skipSpace();
      text += cursor.word();
    }
    return Durations.parseMicros(text, "WITHIN");
  }

  private boolean takeSymbol(char symbol) {
    cursor.skipSpace();
    return cursor.take(symbol);
  }

  private boolean takeKeyword(String keyword) {
    boolean seen = peekKeyword().equals(keyword);
    if (seen) {
      cursor.word();
    }
    return seen;
  }

  /** Skips space, and returns the keyword that comes next in lower case, or "". */
  private String peekKeyword() {
    cursor.skipSpace();
    int start = cursor.position();
    String word = cursor.word().toLowerCase(Locale.ROOT);
    boolean isFlag = cursor.sees('@') || cursor.sees('[');
    cursor.moveTo(start);
    return !isFlag && KEYWORDS.contains(word) ? word : "";
  }

  private static void checkVariables(List<Term> terms) {
    Set<Variable> bound = new LinkedHashSet<>();
    Set<Variable> negated = new LinkedHashSet<>();
    for (Term term : terms) {
      Set<Variable> seen = term.negated() ? negated : bound;
      if (term.key() instanceof Variable key) {
        seen.add(key);
      }
      if (term.process() instanceof Variable process) {
        seen.add(process);
      }
    }
    negated.removeAll(bound);
    if (!negated.isEmpty()) {
      throw new BadInputException(
          "the variable " + negated.iterator().next() + " must occur in a term without NOT");
    }
    if (bound.size() > MAX_VARIABLES) {
      throw new BadInputException("the condition has more than " + MAX_VARIABLES + " variables");
    }
  }
}
