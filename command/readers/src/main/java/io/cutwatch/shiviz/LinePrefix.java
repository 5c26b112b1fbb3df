package io.cutwatch.shiviz;

import java.util.StringTokenizer;

/**
 * The shape of the text before an event on its line.
 *
 * @param opening its first character, where all letters count as one, and so do all digits
 */
record LinePrefix(int words, int opening) {
  static LinePrefix of(String text) {
    String plain = TerminalText.plain(text).strip();
    int first = plain.isEmpty() ? ' ' : plain.codePointAt(0);
    int opening = Character.isLetter(first) ? 'a' : Character.isDigit(first) ? '0' : first;
    return new LinePrefix(new StringTokenizer(plain).countTokens(), opening);
  }

  /** More words alone do not show other output, since a thread's name may have spaces. */
  boolean hasTextBefore(LinePrefix usual) {
    return words > usual.words && opening != usual.opening;
  }
}
