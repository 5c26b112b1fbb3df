package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads a roster: a name on each line, perhaps as an item of a list, and {@code #} comments. */
public final class RosterFile {
  private static final int MAX_BYTES = 256 << 20;

  private static final Pattern BULLET = Pattern.compile("^-(\\h+|$)");
  private static final Pattern COMMENT = Pattern.compile("(?s)\\h#(\\h.*)?$");
  private static final Pattern MARGINS = Pattern.compile("^\\h+|(?<!\\h)\\h+$");

  /** The marks of another format, or of several names. A name such as {@code t[1,2]} is neither. */
  private static final Pattern NOT_ONE_NAME =
      Pattern.compile(
          "^([\\[\\]{}'‘“]|//|\\*\\h)|:$|:\\h|\\h#|^[^\\[]*[,;]|[,;]$|[\\p{Cc}\\p{Cf}&&[^\\u200C\\u200D]]");

  private RosterFile() {}

  /**
   * Returns the names in the file's order.
   *
   * @throws BadInputException naming the file, the line and the cause
   */
  public static List<String> read(Path file) {
    return parse(InputFiles.readText(file, MAX_BYTES, "a roster"), file.toString());
  }

  static List<String> parse(String text, String file) {
    List<String> names = new ArrayList<>();
    List<String> lines = text.lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = trim(lines.get(i));
      if (line.isEmpty() || line.startsWith("#") || line.equals("---")) {
        continue;
      }
      try {
        String item = BULLET.matcher(line).replaceFirst("");
        String name = item.startsWith("\"") ? quoted(item) : unquoted(item);
        if (InputFiles.hasStrayByte(name)) {
          throw new BadInputException(InputFiles.STRAY_BYTE);
        }
        names.add(Names.normalize(name, "a process name"));
      } catch (BadInputException e) {
        throw InputFiles.refusal(file, i + 1L, String.valueOf(e.getMessage()));
      }
    }
    if (names.isEmpty()) {
      throw InputFiles.refusal(file, 1, "the roster is empty");
    }
    return names;
  }

  private static String quoted(String item) {
    TextCursor cursor = new TextCursor(item);
    String name = cursor.quoted();
    cursor.skipSpace();
    if (!cursor.atEnd() && !cursor.sees('#')) {
      throw cursor.error("a roster has one name on each line");
    }
    return name;
  }

  private static String unquoted(String item) {
    String name = trim(COMMENT.matcher(item).replaceFirst(""));
    if (NOT_ONE_NAME.matcher(name).find()) {
      throw new BadInputException(
          "a roster has one name on each line, and a comment starts with \"# \"; if "
              + Names.excerpt(name)
              + " is one name, put it in double quotes");
    }
    return name;
  }

  private static String trim(String text) {
    return MARGINS.matcher(text).replaceAll("");
  }
}
