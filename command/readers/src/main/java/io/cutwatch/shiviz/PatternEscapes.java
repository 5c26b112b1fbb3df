package io.cutwatch.shiviz;

import static java.text.Normalizer.Form.NFC;
import static java.util.stream.Collectors.joining;

import io.cutwatch.model.BadInputException;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses a pattern whose escapes name what NFC takes out of every text. Replacing them instead
 * could change what a range or a repeat means.
 */
final class PatternEscapes {
  private static final String HEX = "\\\\(?:u\\p{XDigit}{4}|x\\p{XDigit}{2})";
  private static final String CHARACTER = "(" + HEX + "|\\\\.|.)";
  private static final Pattern CLASS_OR_CHARACTER =
      Pattern.compile("\\[((?:\\\\.|[^\\\\\\]])*+)]|" + CHARACTER, Pattern.DOTALL);
  private static final Pattern RANGE =
      Pattern.compile(CHARACTER + "(?:-" + CHARACTER + ")?", Pattern.DOTALL);
  private static final Pattern GRAPHEME = Pattern.compile("\\X");

  /** Stands for syntax. It composes with nothing. */
  private static final String OTHER = " ";

  private record Range(String first, String last) {
    boolean has(int unit) {
      return first.charAt(0) <= unit && unit <= last.charAt(0);
    }
  }

  private PatternEscapes() {}

  static void requireNfc(FlagRule.Pattern pattern) {
    StringBuilder outsideClasses = new StringBuilder();
    for (var part = CLASS_OR_CHARACTER.matcher(pattern.source()); part.find(); ) {
      if (part.group(1) != null) {
        requireNfcInClass(part.group(1), pattern);
      }
      outsideClasses.append(part.group(1) != null ? OTHER : decode(part.group()));
    }
    for (var grapheme = GRAPHEME.matcher(outsideClasses); grapheme.find(); ) {
      if (!Normalizer.isNormalized(grapheme.group(), NFC)) {
        throw refusal(grapheme.group(), pattern);
      }
    }
  }

  /** A class may have both forms. Only a range's ends count, as a wide one has some of each. */
  private static void requireNfcInClass(String members, FlagRule.Pattern pattern) {
    List<Range> ranges =
        RANGE
            .matcher(members)
            .results()
            .map(r -> new Range(decode(r.group(1)), decode(r.group(r.group(2) == null ? 1 : 2))))
            .toList();
    for (Range range : ranges) {
      for (String end : List.of(range.first(), range.last())) {
        String normal = Normalizer.normalize(end, NFC);
        if (!normal.equals(end) && !normal.chars().allMatch(unit -> has(ranges, unit))) {
          throw refusal(end, pattern);
        }
      }
    }
  }

  private static boolean has(List<Range> ranges, int unit) {
    return ranges.stream().anyMatch(range -> range.has(unit));
  }

  private static String decode(String character) {
    if (character.matches(HEX)) {
      return Character.toString(Integer.parseInt(character.substring(2), 16));
    }
    return character.startsWith("\\") ? OTHER : character;
  }

  private static BadInputException refusal(String text, FlagRule.Pattern pattern) {
    return new BadInputException(
        "%s: a log's text is compared in Unicode NFC, where %s is %s; write that instead"
            .formatted(pattern.origin(), escape(text), escape(Normalizer.normalize(text, NFC))));
  }

  private static String escape(String text) {
    return text.chars().mapToObj(unit -> "\\u%04x".formatted(unit)).collect(joining());
  }
}
