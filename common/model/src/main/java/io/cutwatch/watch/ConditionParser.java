package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.AtLeast.Counted;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Parses the watch language.
 *
 * <pre>
 * condition = conjunct { AND conjunct } { WITHIN duration | FOR duration | WHILE ALIVE }
 * conjunct  = term  |  ONCE "(" conjunct { AND conjunct } [ WITHIN duration ] ")"
 *           |  variable "!=" operand  |  variable IN glob
 *           | variable [ offset ] order ( number | variable [ offset ] )
 * term      = [ NOT ] [ ONCE ] flag "@" operand [ relation ( number | flag "@" operand [ offset ] ) ]
 *           | ( ALL | AT LEAST count | AT MOST count ) [ NOT ] [ ONCE ] flag "@" glob [ relation number ]
 *           | ( AT LEAST count HOLDS | TWICE ) ( flag | name "[*]" ) "@" glob
 *           | CYCLE [ ONCE ] name "[" variable "," variable "]" "@" glob
 * flag      = name [ "[" operand { "," operand } "]" ]
 * order     = "&lt;" | "&lt;=" | "&gt;" | "&gt;="
 * relation  = order | "=" | "!="
 * offset    = ( "+" | "-" ) number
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

  private static final String NO_STAR_KEY =
      "a key can be * only as a whole, under HOLDS or TWICE; for any key use a $variable, which IN can limit";

  /** The other keywords count only where no name could stand. */
  private static final Set<String> KEYWORDS = Set.of("and", "or", "not", "all", "within");

  /**
   * @param over makes the term's processes of its glob
   */
  private record Quantifier(String keyword, boolean countsHolds, Function<Glob, Operand> over) {}

  private final TextCursor cursor;
  private final Arithmetic arithmetic;
  private final Set<Term> terms = new LinkedHashSet<>();
  private final Set<Term> repeated = new LinkedHashSet<>();
  private final Set<Condition.Difference> differences = new LinkedHashSet<>();
  private final Set<Condition.Restriction> restrictions = new LinkedHashSet<>();
  private final Set<Condition.Exclusion> exclusions = new LinkedHashSet<>();
  private final Set<Condition.Order> orders = new LinkedHashSet<>();
  private @Nullable Long withinMicros;
  private @Nullable Long forMicros;
  private boolean whileAlive;

  /** Those of the group, from its opening parenthesis on. */
  private @Nullable List<Term> grouped;

  private boolean inGroup;

  private ConditionParser(String text) {
    cursor = new TextCursor(text);
    arithmetic = new Arithmetic(cursor);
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
    FormCheck.check(condition);
    VariableCheck.check(condition);
    return condition;
  }

  private Condition condition() {
    do {
      conjunct();
    } while (takeKeyword("and"));
    int constraints = differences.size() + restrictions.size() + exclusions.size() + orders.size();
    if (terms.size() + constraints > MAX_TERMS) {
      throw new BadInputException("the condition has more than " + MAX_TERMS + " terms");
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
        List.copyOf(exclusions),
        List.copyOf(orders),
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
    if (takeGroupOpening()) {
      group();
      return;
    }
    if (!seesVariable()) {
      Term term = term();
      if (inGroup) {
        Objects.requireNonNull(grouped).add(term);
      } else if (!terms.add(term)) {
        repeated.add(term);
      }
      return;
    }
    int start = cursor.position();
    Variable variable = variable();
    if (takeKeyword("in")) {
      restrictions.add(new Condition.Restriction(variable, glob("IN")));
    } else if (cursor.sees('@') || cursor.sees('[')) {
      cursor.moveTo(start);
      throw cursor.error(NO_VARIABLE_FLAG);
    } else {
      keyComparison(variable);
    }
  }

  private boolean takeGroupOpening() {
    int start = cursor.position();
    boolean opens = takeBeforeFlag("once") && takeSymbol('(');
    if (!opens) {
      cursor.moveTo(start);
    }
    return opens;
  }

  private void group() {
    if (grouped != null) {
      throw cursor.error("a watch can have only one group in parentheses");
    }
    List<Term> own = new ArrayList<>();
    grouped = own;
    inGroup = true;
    do {
      conjunct();
    } while (takeKeyword("and"));
    inGroup = false;
    var group = new Term.Group(takeKeyword("within") ? durationMicros("WITHIN") : null);
    if (own.isEmpty() || !takeSymbol(')')) {
      throw cursor.error(
          own.isEmpty()
              ? "a group needs a term such as flag@process"
              : "expected AND, WITHIN or ), since a group takes no other clause and no OR");
    }
    for (Term term : own) {
      if (!terms.add(term.in(group))) {
        repeated.add(term);
      }
    }
  }

  private void keyComparison(Variable left) {
    long leftOffset = arithmetic.offset();
    int start = cursor.position();
    Relation relation = arithmetic.relation();
    if (relation == null || relation == Relation.EQUAL) {
      cursor.moveTo(start);
      throw cursor.error(
          "expected !=, <, <=, >, >= or IN after "
              + left
              + (relation == null ? "" : "; for equal keys, write the same one in both places"));
    }
    if (relation == Relation.UNEQUAL) {
      Operand right = keyPart("a key or a variable after !=");
      if (leftOffset != 0 || arithmetic.offset() != 0) {
        cursor.moveTo(start);
        throw cursor.error("!= compares keys as text, so nothing can be added; use < or >");
      }
      if (right instanceof Variable other) {
        differences.add(new Condition.Difference(left, other));
      } else {
        exclusions.add(new Condition.Exclusion(left, ((Name) right).text()));
      }
      return;
    }
    Variable right = seesVariable() ? variable() : null;
    long constant =
        right != null
            ? arithmetic.offset()
            : arithmetic.constant(relation + " compares a key with a variable or a whole number");
    try {
      orders.add(
          new Condition.Order(left, relation, right, Math.subtractExact(constant, leftOffset)));
    } catch (ArithmeticException e) {
      cursor.moveTo(start);
      throw cursor.error("the difference of the two numbers does not fit in 64 bits");
    }
  }

  /** Takes what may stand before NOT and the flag, or returns null if there is none. */
  private @Nullable Quantifier quantifier() {
    if (takeKeyword("all")) {
      return new Quantifier("ALL", false, glob -> glob);
    }
    if (takeBeforeFlag("cycle")) {
      Counted counted = takeBeforeFlag("once") ? Counted.ARCS_BEGUN : Counted.ARCS;
      return new Quantifier("CYCLE", true, glob -> new AtLeast(1, glob, counted));
    }
    if (takeBeforeFlag("twice")) {
      return new Quantifier("TWICE", true, glob -> new AtLeast(2, glob, Counted.HOLDS_BEGUN));
    }
    int start = cursor.position();
    boolean at = takeKeyword("at");
    if (at && takeKeyword("most")) {
      int count = count("AT MOST", 0);
      return new Quantifier("AT MOST", false, glob -> new AllBut(count, glob));
    }
    if (at && takeKeyword("least")) {
      int count = count("AT LEAST", 1);
      boolean holds = takeBeforeFlag("holds");
      Counted counted = holds ? Counted.HOLDS : Counted.PROCESSES;
      return new Quantifier("AT LEAST", holds, glob -> new AtLeast(count, glob, counted));
    }
    cursor.moveTo(start);
    return null;
  }

  private int count(String keyword, int least) {
    cursor.skipSpace();
    int start = cursor.position();
    String count = cursor.word();
    if (!count.matches("0*[0-9]{1,6}") || Integer.parseInt(count) < least) {
      cursor.moveTo(start);
      throw cursor.error(keyword + " needs a whole number from " + least + " to 999999");
    }
    return Integer.parseInt(count);
  }

  private Term term() {
    Quantifier quantifier = quantifier();
    boolean negated = takeKeyword("not");
    if (negated) {
      checkNegation(quantifier);
    }
    boolean once = takeBeforeFlag("once");
    if (once) {
      checkOnce(quantifier);
    }
    if (takeBeforeFlag("holds")) {
      throw cursor.error("HOLDS comes straight after AT LEAST and its count");
    }
    Term plain = flagAt(quantifier);
    boolean atMost = plain.process() instanceof AllBut;
    return new Term(
        negated != atMost,
        plain.flag(),
        plain.key(),
        plain.process(),
        gaugeComparison(quantifier),
        once,
        null);
  }

  private void checkOnce(@Nullable Quantifier before) {
    if (before != null && before.countsHolds) {
      throw cursor.error("ONCE has no holds to count; for holds that never end, write TWICE alone");
    }
    int start = cursor.position();
    Quantifier after = quantifier();
    String refusal = null;
    if (after != null) {
      refusal = after.keyword + " goes before ONCE, as in ALL ONCE ready@worker-*";
    } else if (takeKeyword("not")) {
      refusal =
          "ONCE NOT always holds, since every flag starts false; for \"never yet\" write NOT ONCE";
    } else if (takeBeforeFlag("once")) {
      refusal = "ONCE is given twice";
    } else if (takeSymbol('(')) {
      refusal = "a group takes no NOT, ALL or count before its ONCE, since that would be an OR";
    }
    cursor.moveTo(start);
    if (refusal != null) {
      throw cursor.error(refusal);
    }
  }

  private void checkNegation(@Nullable Quantifier before) {
    if (before != null && before.countsHolds) {
      throw cursor.error(
          "a flag that is down "
              + (before.keyword.equals("CYCLE") ? "is no arc" : "has no holds to count")
              + ", so NOT cannot stand here");
    }
    int start = cursor.position();
    Quantifier after = quantifier();
    if (after != null) {
      cursor.moveTo(start);
      throw cursor.error(
          switch (after.keyword) {
            case "ALL" -> "NOT ALL would be an OR; for \"on none of them\" write ALL NOT";
            case "AT LEAST" -> "NOT AT LEAST is not supported; write AT MOST, or AT LEAST n NOT";
            case "AT MOST" -> "NOT AT MOST is not supported; write AT LEAST";
            default ->
                "NOT " + after.keyword + " is not supported: it holds at the start of every run";
          });
    }
  }

  private @Nullable GaugeComparison gaugeComparison(@Nullable Quantifier quantifier) {
    int start = cursor.position();
    long added = arithmetic.offset();
    Relation relation = arithmetic.relation();
    if (relation == null || added != 0) {
      cursor.moveTo(start);
      if (relation == null) {
        return null;
      }
      throw cursor.error("a number is added on the right of a comparison, as in a@p > b@q + 1");
    }
    if (!seesFlag()) {
      String refusal =
          "a gauge is compared with a whole number or with a gauge such as limit@process, and a flag with nothing";
      return new GaugeComparison(relation, null, arithmetic.constant(refusal));
    }
    if (quantifier != null) {
      throw cursor.error(
          "under " + quantifier.keyword + ", a gauge is compared only with a number");
    }
    return new GaugeComparison(relation, flagAt(null), arithmetic.offset());
  }

  /** Takes {@code flag[key]@process}. */
  private Term flagAt(@Nullable Quantifier quantifier) {
    if (cursor.sees('!') || cursor.sees('~') || cursor.sees('¬')) {
      throw cursor.error("to negate a term, write NOT");
    }
    if (cursor.sees('(')) {
      throw cursor.error(
          "parentheses are not supported, except straight after ONCE: a watch is terms joined by AND");
    }
    if (cursor.sees('$')) {
      throw cursor.error(NO_VARIABLE_FLAG);
    }
    if (!peekKeyword().isEmpty()) {
      throw cursor.error("expected a term such as flag@process");
    }
    String flag = Names.normalize(name("a term such as flag@process"), "a flag name");
    Operand key = takeSymbol('[') ? key(quantifier != null && quantifier.countsHolds) : null;
    if (!takeSymbol('@')) {
      throw cursor.error(
          Names.wholeNumber(flag) != null && (cursor.sees('<') || cursor.sees('>'))
              ? "the number goes on the right of a comparison"
              : "expected @ and a process after the flag " + Names.spell(flag));
    }
    int afterAt = cursor.position();
    if (!peekKeyword().isEmpty() && cursor.position() > afterAt) {
      throw cursor.error("expected a process after @");
    }
    return new Term(
        false,
        flag,
        key,
        quantifier == null ? process() : quantifier.over.apply(glob(quantifier.keyword)));
  }

  /** Takes a key and its closing bracket. */
  private Operand key(boolean mayBeAny) {
    Operand key = mayBeAny && takeSymbol('*') ? Glob.ANY : keyParts();
    if (!takeSymbol(']')) {
      throw cursor.error(
          key instanceof Glob || cursor.sees('*')
              ? NO_STAR_KEY
              : "expected ] after the key (a key with other characters needs quotes)");
    }
    return key;
  }

  private Operand keyParts() {
    int start = cursor.position();
    List<Operand> parts = new ArrayList<>();
    do {
      parts.add(keyPart("a key"));
    } while (takeSymbol(','));
    if (parts.size() == 1) {
      return parts.get(0);
    }
    if (parts.stream().anyMatch(part -> part instanceof Name name && name.text().contains(","))) {
      cursor.moveTo(start);
      throw cursor.error("every comma divides a key, so a part cannot have one");
    }
    if (parts.stream().anyMatch(Variable.class::isInstance)) {
      return new KeyParts(List.copyOf(parts));
    }
    List<String> texts = parts.stream().map(part -> ((Name) part).text()).toList();
    return new Name(Names.normalizeKey(String.join(",", texts), "a key"));
  }

  private Operand keyPart(String expected) {
    if (seesVariable()) {
      return variable();
    }
    String text = cursor.sees('*') ? "" : name(expected);
    if (cursor.sees('*')) {
      throw cursor.error(NO_STAR_KEY);
    }
    return new Name(Names.normalizeKey(text, "a key"));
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

  /** Takes a keyword that stands where a flag of that name could, unless it is that flag. */
  private boolean takeBeforeFlag(String keyword) {
    return !seesFlag() && takeKeyword(keyword);
  }

  private boolean seesFlag() {
    cursor.skipSpace();
    int start = cursor.position();
    boolean seen =
        cursor.sees('"') || (!cursor.word().isEmpty() && (takeSymbol('@') || takeSymbol('[')));
    cursor.moveTo(start);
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
