package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The text of one file, with LF at the end of each line. A pipe cannot be read twice, so the text
 * is kept, but in compressed blocks of whole lines.
 */
public final class LogText {
  public static final int MAX_BYTES = 1_000_000_000;

  /** The engine keeps a few dozen bytes for each character that a repeat has passed. */
  static final int MAX_LINE_CHARS = 1_000_000;

  /** Every block but the last is at least this long. */
  static final int BLOCK_CHARS = MAX_LINE_CHARS;

  private final String file;
  private final NavigableMap<Integer, Block> blocks = new TreeMap<>();
  private int length;
  private int lines;
  private int linesInBlocks;
  private final boolean unterminated;

  /** The indexes of the line breaks that were a lone CR, in a file whose lines end in LF. */
  private final BitSet loneReturns = new BitSet();

  private LogText(String file, Reader reader) throws IOException {
    this.file = file;
    StringBuilder pending = new StringBuilder();
    char[] buffer = new char[1 << 13];
    int lineStart = 0;
    // Before an LF they are all one line break, which was converted more than once.
    int returns = 0;
    boolean hasFeeds = false;
    for (int count = reader.read(buffer); count >= 0; count = reader.read(buffer)) {
      for (int i = 0; i < count; i++) {
        if (buffer[i] == '\uFEFF') {
          continue; // Files that were joined have a byte-order mark each.
        }
        if (buffer[i] == '\r' && hasFeeds && returns == 0 && pending.length() == lineStart) {
          continue; // At the start of a line it goes nowhere.
        }
        hasFeeds |= buffer[i] == '\n';
        if (buffer[i] != '\r' && buffer[i] != '\n') {
          if (returns > 0) {
            int first = length + pending.length() - 1;
            loneReturns.set(first, first + returns);
          }
          for (; returns > 1; returns--) {
            endLine(pending, BLOCK_CHARS);
            lineStart = pending.length();
          }
          pending.append(buffer[i]);
          if (pending.length() - lineStart > MAX_LINE_CHARS) {
            throw InputFiles.refusal(
                file, lines + 1L, "a line has at most " + MAX_LINE_CHARS + " characters");
          }
        } else if (returns == 0) {
          endLine(pending, BLOCK_CHARS);
          lineStart = pending.length();
        }
        returns = buffer[i] == '\r' ? returns + 1 : 0;
      }
    }
    if (!hasFeeds) {
      loneReturns.clear();
    }
    unterminated = pending.length() > lineStart || (hasFeeds && returns > 0);
    if (pending.length() > lineStart || lines == 0) {
      endLine(pending, 0);
    } else if (!pending.isEmpty()) {
      addBlock(pending);
    }
  }

  /** {@code file} names the text in errors and notes. */
  public static LogText of(String file, String text) {
    try {
      return new LogText(file, new StringReader(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static LogText read(Path file) {
    return InputFiles.read(file, MAX_BYTES, "a log", text -> new LogText(file.toString(), text));
  }

  public static LogText read(InputStream in, String file) throws IOException {
    return InputFiles.read(in, file, MAX_BYTES, "a log", text -> new LogText(file, text));
  }

  private void endLine(StringBuilder pending, int blockChars) throws IOException {
    pending.append('\n');
    lines++;
    if (pending.length() >= blockChars) {
      addBlock(pending);
    }
  }

  private void addBlock(StringBuilder pending) throws IOException {
    blocks.put(length, new Block(length, linesInBlocks + 1, pending.toString()));
    length += pending.length();
    linesInBlocks = lines;
    pending.setLength(0);
  }

  String file() {
    return file;
  }

  /** Whether the file lacked the line break at its end. */
  boolean isUnterminated() {
    return unterminated;
  }

  boolean isLoneReturn(int index) {
    return loneReturns.get(index);
  }

  int lastLine() {
    return lines;
  }

  int length() {
    return length;
  }

  /** The block of an index and its two neighbours, as far as they lie within these bounds. */
  Window around(int index, int start, int end) {
    Block own = blockAt(index);
    Block first = blockAt(Math.max(start, own.start - 1));
    Block last = blockAt(Math.min(end, own.end));
    String text =
        blocks.subMap(first.start, true, last.start, true).values().stream()
            .map(block -> block.text(start, end))
            .collect(Collectors.joining());
    int offset = Math.max(start, first.start);
    Window before = new Window(first.start, first.text(0, offset), first.firstLine, offset);
    return new Window(offset, text, before.lineAt(offset), own.end);
  }

  private Block blockAt(int index) {
    return blocks.floorEntry(index).getValue();
  }

  int lineAt(int index) {
    return around(index, 0, length).lineAt(index);
  }

  BadInputException refusal(int index, @Nullable String cause) {
    return InputFiles.refusal(file, lineAt(index), String.valueOf(cause));
  }
}
