package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses the watch language.
 *
 * <pre>
 * condition = conjunct { AND conjunct } { WITHIN duration | FOR duration | WHILE ALIVE }
 * conjunct  = term  |  variable "!=" variable  |  variable IN glob
 * term      = [ NOT ] flag "@" operand  |  ( ALL | AT LEAST count ) [ NOT ] flag "@" glob
 * flag      = name [ "[" operand "]" ]
 * operand   = name | variable
 * variable  = "$" word
 * name      = word | quoted
 * glob      = { word | quoted | "*" }
 * </pre>
 */
public final class ConditionParser {
  public static final int MAX_CONDITION_CHARS = 1 << 20;
  public static final int MAX_TERMS = 20_000;
  public static final int MAX_VARIABLES = 32;
  public static final int MAX_AT_LEAST = 4;

  private static final String NO_VARIABLE_FLAG =
      "a variable can stand for a key or a process, but not for a flag's name";

  /** The other keywords count only where no name could stand. */
  private static final Set<String> KEYWORDS = Set.of("and", "or", "not", "all", "within");

  private final TextCursor cursor;
  private final Set<Term> terms = new LinkedHashSet<>();
  private final Set<Term> repeated = new LinkedHashSet<>();
  private final Set<Condition.Difference> differences = new LinkedHashSet<>();
  private final Set<Condition.Restriction> restrictions = new LinkedHashSet<>();
  private @Nullable Long withinMicros;
  private @Nullable Long forMicros;
  private boolean whileAlive;

  private ConditionParser(String text) {
    cursor = new TextCursor(text);
  }

  /**
   * Returns the condition, with a repeated term given once.
   *
   * @throws BadInputException naming the cause and the place
   */
  public static Condition parse(String text) {
    return new ConditionParser(text).checked(text);
  }

  /**
   * As {@link #parse}, for a watch that is being added. It also refuses what a stored watch may
   * have, but cannot be what its author meant.
   */
  public static Condition parseNew(String text) {
    var parser = new ConditionParser(text);
    Condition condition = parser.checked(text);
    parser.repeated.forEach(term -> RepeatedTerms.check(term, condition));
    return condition;
  }

  private Condition checked(String text) {
    if (text.isBlank()) {
      throw new BadInputException("the condition is empty");
    }
    if (text.length() > MAX_CONDITION_CHARS) {
      throw new BadInputException(
          "the condition is longer than " + MAX_CONDITION_CHARS + " characters");
    }
    Condition condition = condition();
    VariableCheck.check(condition);
    return condition;
  }

  private Condition condition() {
    do {
      conjunct();
    } while (takeKeyword("and"));
    if (terms.size() + differences.size() + restrictions.size() > MAX_TERMS) {
      throw new BadInputException("the condition has more than " + MAX_TERMS + " terms");
    }
    if (terms.stream().filter(term -> term.process() instanceof AtLeast).count() > MAX_AT_LEAST) {
      throw new BadInputException(
          "the condition has more than " + MAX_AT_LEAST + " terms with AT LEAST");
    }
    String lastLimit = "";
    for (String limit = limit(); !limit.isEmpty(); limit = limit()) {
      lastLimit = limit;
    }
    if (peekKeyword().equals("or") || cursor.sees('|')) {
      throw cursor.error(
          "OR is not supported: a watch is a conjunction, so write one watch for each alternative");
    }
    if (cursor.sees('&') || cursor.sees(',') || cursor.sees('∧')) {
      throw cursor.error("to join terms, write AND");
    }
    if (!cursor.atEnd()) {
      throw cursor.error(
          lastLimit.isEmpty()
              ? "expected AND, WITHIN, FOR, WHILE ALIVE or the end of the condition"
              : lastLimit + " must come last");
    }
    return new Condition(
        List.copyOf(terms),
        List.copyOf(differences),
        List.copyOf(restrictions),
        withinMicros,
        forMicros,
        whileAlive);
  }

  /** Takes a limit on the wall clock, and returns what to call it; or "" if none comes next. */
  private String limit() {
    if (takeKeyword("within")) {
      requireOnce(withinMicros == null, "WITHIN");
      withinMicros = durationMicros("WITHIN");
      return "WITHIN and its duration";
    }
    if (takeKeyword("for")) {
      requireOnce(forMicros == null, "FOR");
      forMicros = durationMicros("FOR");
      return "FOR and its duration";
    }
    if (!takeKeyword("while")) {
      return "";
    }
    if (!takeKeyword("alive")) {
      throw cursor.error("expected ALIVE after WHILE");
    }
    requireOnce(!whileAlive, "WHILE ALIVE");
    whileAlive = true;
    return "WHILE ALIVE";
  }

  private void requireOnce(boolean first, String limit) {
    if (!first) {
      throw cursor.error(limit + " is given twice");
    }
  }

  private void conjunct() {
    if (!seesVariable()) {
      Term term = term();
      if (!terms.add(term)) {
        repeated.add(term);
      }
      return;
    }
    int start = cursor.position();
    Variable variable = variable();
    if (takeKeyword("in")) {
      restrictions.add(new Condition.Restriction(variable, glob("IN")));
    } else if (takeSymbol('!') && cursor.take('=')) {
      if (!seesVariable()) {
        throw cursor.error("!= compares two variables, such as $x != $y");
      }
      differences.add(new Condition.Difference(variable, variable()));
    } else if (cursor.sees('@') || cursor.sees('[')) {
      cursor.moveTo(start);
      throw cursor.error(NO_VARIABLE_FLAG);
    } else {
      throw cursor.error("expected != or IN after " + variable);
    }
  }

  /** Takes AT LEAST and its count, or returns 0 if that does not come next. */
  private int atLeast() {
    int start = cursor.position();
    if (!takeKeyword("at") || !takeKeyword("least")) {
      cursor.moveTo(start);
      return 0;
    }
    cursor.skipSpace();
    start = cursor.position();
    String count = cursor.word();
    if (!count.matches("0*[1-9][0-9]{0,5}")) {
      cursor.moveTo(start);
      throw cursor.error("AT LEAST needs a whole number from 1 to 999999");
    }
    return Integer.parseInt(count);
  }

  private Term term() {
    int count = atLeast();
    boolean all = count == 0 && takeKeyword("all");
    boolean negated = takeKeyword("not");
    if (negated && peekKeyword().equals("all")) {
      throw cursor.error("NOT ALL would be an OR; for \"on none of them\" write ALL NOT");
    }
    if (negated && atLeast() > 0) {
      throw cursor.error("NOT AT LEAST is not supported; count the others with AT LEAST n NOT");
    }
    if (cursor.sees('!') || cursor.sees('~') || cursor.sees('¬')) {
      throw cursor.error("to negate a term, write NOT");
    }
    if (cursor.sees('(')) {
      throw cursor.error("parentheses are not supported: a watch is terms joined by AND");
    }
    if (cursor.sees('$')) {
      throw cursor.error(NO_VARIABLE_FLAG);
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
    if (count > 0) {
      return new Term(negated, flag, key, new AtLeast(count, glob("AT LEAST")));
    }
    return new Term(negated, flag, key, all ? glob("ALL") : process());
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

  private Glob glob(String keyword) {
    if (seesVariable()) {
      throw cursor.error(keyword + " takes a glob such as worker-*, not a variable");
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
      throw cursor.error(
          "expected a glob such as worker-* after " + (keyword.equals("IN") ? keyword : "@"));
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

  private long durationMicros(String keyword) {
    cursor.skipSpace();
    String text = cursor.word();
    if (!text.isEmpty() && Character.isDigit(text.charAt(text.length() - 1))) {
      cursor.skipSpace();
      text += cursor.word();
    }
    return Durations.parseMicros(text, keyword);
  }

  private boolean takeSymbol(char symbol) {
    cursor.skipSpace();
    return cursor.take(symbol);
  }

  private boolean takeKeyword(String keyword) {
    boolean seen = peekWord().equals(keyword);
    if (seen) {
      cursor.word();
    }
    return seen;
  }

  /** Skips space, and returns the keyword that comes next in lower case, or "". */
  private String peekKeyword() {
    String word = peekWord();
    return KEYWORDS.contains(word) ? word : "";
  }

  /** Skips space, and returns the word that comes next in lower case, or "" if that is a flag. */
  private String peekWord() {
    cursor.skipSpace();
    int start = cursor.position();
    String word = cursor.word().toLowerCase(Locale.ROOT);
    boolean isFlag = cursor.sees('@') || cursor.sees('[');
    cursor.moveTo(start);
    return isFlag ? "" : word;
  }
}
