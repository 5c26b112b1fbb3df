package io.cutwatch.shiviz;

import org.jspecify.annotations.Nullable;

/** A stretch of a {@link LogText}, with enough on both sides to search its middle. */
final class Window {
  /** Where the text starts in its file. */
  final int offset;

  final String text;

  /** A match that starts from here on may need text that is not in the window. */
  final int middleEnd;

  private final int firstLine;
  private int countedTo;
  private int countedLines;
  private @Nullable String colourless;

  Window(int offset, String text, int firstLine, int middleEnd) {
    this.offset = offset;
    this.text = text;
    this.firstLine = firstLine;
    this.middleEnd = middleEnd;
  }

  int end() {
    return offset + text.length();
  }

  String between(int from, int to) {
    return text.substring(from - offset, to - offset);
  }

  int lineStart(int index) {
    return offset + text.lastIndexOf('\n', index - offset - 1) + 1;
  }

  int lineEnd(int index) {
    int end = text.indexOf('\n', index - offset);
    return end < 0 ? end() : offset + end;
  }

  /** Where a stretch starts without the white space at its start. */
  int shownStart(int from, int to) {
    return to - between(from, to).stripLeading().length();
  }

  /** Where a stretch ends without the white space at its end, which an expression may take. */
  int shownEnd(int from, int to) {
    return from + between(from, to).stripTrailing().length();
  }

  /** The line of an index in the file. It is quick for an index near that of the last call. */
  int lineAt(int index) {
    while (countedTo > Math.max(0, index - offset)) {
      countedTo = text.lastIndexOf('\n', countedTo - 2) + 1;
      countedLines--;
    }
    for (int end = text.indexOf('\n', countedTo);
        end >= 0 && end < index - offset;
        end = text.indexOf('\n', countedTo)) {
      countedTo = end + 1;
      countedLines++;
    }
    return firstLine + countedLines;
  }

  /** The text with spaces in place of a terminal's colour codes. */
  String colourless() {
    if (colourless == null) {
      colourless = TerminalText.blanked(text);
    }
    return colourless;
  }
}
