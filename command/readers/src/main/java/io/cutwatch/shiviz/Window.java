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

  /** The line of an index in the file. It is quick for indexes that rise from call to call. */
  int lineAt(int index) {
    if (index - offset < countedTo) {
      countedTo = 0;
      countedLines = 0;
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
