package io.cutwatch.watch;

import org.jspecify.annotations.Nullable;

/** Reads the relations and whole numbers of a condition. */
final class Arithmetic {
  private final TextCursor cursor;

  Arithmetic(TextCursor cursor) {
    this.cursor = cursor;
  }

  /** Takes a relation, or returns null if none comes next. */
  @Nullable Relation relation() {
    cursor.skipSpace();
    int start = cursor.position();
    if (cursor.take('<')) {
      return cursor.take('=') ? Relation.LESS_OR_EQUAL : Relation.LESS;
    }
    if (cursor.take('>')) {
      return cursor.take('=') ? Relation.GREATER_OR_EQUAL : Relation.GREATER;
    }
    if (cursor.take('=')) {
      cursor.take('=');
      return Relation.EQUAL;
    }
    if (cursor.take('!') && cursor.take('=')) {
      return Relation.UNEQUAL;
    }
    cursor.moveTo(start);
    return null;
  }

  /** Takes {@code + n} or {@code - n}, or returns 0 if neither comes next. */
  long offset() {
    cursor.skipSpace();
    if (cursor.take('+')) {
      return number("", "only a whole number can be added");
    }
    return cursor.take('-') ? number("-", "only a whole number can be subtracted") : 0;
  }

  /**
   * @param refusal what to say if no number comes next
   */
  long constant(String refusal) {
    cursor.skipSpace();
    return number(cursor.take('-') ? "-" : "", refusal);
  }

  private long number(String sign, String refusal) {
    cursor.skipSpace();
    int start = cursor.position();
    String digits = cursor.word();
    if (!digits.matches("[0-9]+")) {
      cursor.moveTo(start);
      throw cursor.error(refusal);
    }
    Long number = Names.wholeNumber(sign + digits);
    if (number == null) {
      cursor.moveTo(start);
      throw cursor.error("the number does not fit in 64 bits");
    }
    return number;
  }
}
