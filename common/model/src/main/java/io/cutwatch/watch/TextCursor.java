package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.ArrayList;
import java.util.List;

/** A position in the text of a condition, which reads words and quoted names. */
final class TextCursor {
  private final String text;
  private int at;

  TextCursor(String text) {
    this.text = text;
  }

  int position() {
    return at;
  }

  void moveTo(int position) {
    at = position;
  }

  boolean atEnd() {
    return at == text.length();
  }

  boolean sees(char c) {
    return !atEnd() && text.charAt(at) == c;
  }

  boolean take(char c) {
    boolean seen = sees(c);
    if (seen) {
      at++;
    }
    return seen;
  }

  void skipSpace() {
    while (!atEnd()
        && (Character.isWhitespace(text.charAt(at)) || Character.isSpaceChar(text.charAt(at)))) {
      at++;
    }
  }

  /** Reads the longest bare word, which may be empty. */
  String word() {
    int start = at;
    while (!atEnd() && Names.isBareCharacter(text.codePointAt(at))) {
      at += Character.charCount(text.codePointAt(at));
    }
    return text.substring(start, at);
  }

  String untilBracket() {
    int start = at;
    while (!atEnd() && !sees('[') && !sees(']')) {
      at++;
    }
    return text.substring(start, at);
  }

  /** Reads a name in double quotes. */
  String quoted() {
    return String.join("*", quotedPieces());
  }

  /** Reads a name in double quotes, split at each {@code *} that has no backslash before it. */
  List<String> quotedPieces() {
    int start = at++;
    List<String> pieces = new ArrayList<>();
    StringBuilder piece = new StringBuilder();
    while (!take('"')) {
      if (atEnd()) {
        at = start;
        throw error("the closing double quote is missing");
      }
      char c = text.charAt(at++);
      if (c == '*') {
        pieces.add(piece.toString());
        piece.setLength(0);
      } else if (c == '\\' && (sees('"') || sees('\\') || sees('*'))) {
        piece.append(text.charAt(at++));
      } else {
        piece.append(c);
      }
    }
    pieces.add(piece.toString());
    return pieces;
  }

  /** A refusal that shows where reading stopped. */
  BadInputException error(String cause) {
    return new BadInputException(
        cause + (atEnd() ? ", at the end" : ", at " + Names.excerpt(text.substring(at).strip())));
  }
}
