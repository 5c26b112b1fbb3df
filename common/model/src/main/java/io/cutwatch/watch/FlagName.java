package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import org.jspecify.annotations.Nullable;

/** A flag with its key, if it has one. Both are unquoted and in NFC. */
public record FlagName(String name, @Nullable String key) {
  /**
   * Reads a flag that stands alone, such as {@code leader[17]}. With no other syntax around it,
   * quotes are needed only for a name or key that has a bracket or starts with a quote.
   */
  public static FlagName parse(String text) {
    TextCursor cursor = new TextCursor(text);
    String name = Names.normalize(part(cursor), "a flag name");
    String key = null;
    if (cursor.take('[')) {
      if (cursor.sees(']')) {
        throw malformed(text);
      }
      key = Names.normalizeKey(part(cursor), "a key");
      if (!cursor.take(']')) {
        throw malformed(text);
      }
    }
    if (!cursor.atEnd()) {
      throw malformed(text);
    }
    return new FlagName(name, key);
  }

  private static String part(TextCursor cursor) {
    return cursor.sees('"') ? cursor.quoted() : cursor.untilBracket();
  }

  private static BadInputException malformed(String text) {
    return new BadInputException("a flag is written name or name[key], not " + Names.excerpt(text));
  }

  @Override
  public String toString() {
    return Names.spell(name) + (key == null ? "" : "[" + Names.spellKey(key) + "]");
  }
}
