package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The text of one file, with LF at the end of each line. */
public final class LogText {
  public static final int MAX_BYTES = 1_000_000_000;

  /** The engine keeps a few dozen bytes for each character that a repeat has passed. */
  static final int MAX_LINE_CHARS = 1_000_000;

  private final String file;
  private final String text;
  private int countedTo;
  private int countedLine = 1;

  /** {@code file} names the text in errors and notes. */
  public LogText(String file, String raw) {
    this.file = file;
    String unix = raw.replace("\r\n", "\n").replace('\r', '\n');
    text = unix.endsWith("\n") ? unix : unix + "\n";
    for (int start = 0; start < text.length(); ) {
      int end = text.indexOf('\n', start);
      if (end - start > MAX_LINE_CHARS) {
        throw refusal(start, "a line has at most " + MAX_LINE_CHARS + " characters");
      }
      start = end + 1;
    }
  }

  public static LogText read(Path file) {
    return new LogText(file.toString(), InputFiles.readText(file, MAX_BYTES, "a log"));
  }

  public static LogText read(InputStream in, String file) throws IOException {
    return new LogText(file, InputFiles.readText(in, file, MAX_BYTES, "a log"));
  }

  String file() {
    return file;
  }

  String text() {
    return text;
  }

  /** The line of a character. It is quick for indexes that rise from call to call. */
  int lineAt(int index) {
    if (index < countedTo) {
      countedTo = 0;
      countedLine = 1;
    }
    for (int end = text.indexOf('\n', countedTo);
        end >= 0 && end < index;
        end = text.indexOf('\n', countedTo)) {
      countedTo = end + 1;
      countedLine++;
    }
    return countedLine;
  }

  BadInputException refusal(int index, @Nullable String cause) {
    return InputFiles.refusal(file, lineAt(index), String.valueOf(cause));
  }
}
