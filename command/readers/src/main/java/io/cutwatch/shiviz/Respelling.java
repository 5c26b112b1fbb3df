package io.cutwatch.shiviz;

import io.cutwatch.watch.NearestName;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds the words of an event that a pattern's words may be misspellings of. */
final class Respelling {
  /** Shorter words are often one letter from an unrelated one, so only their case is doubted. */
  private static final int MIN_LETTERS_FOR_A_TYPO = 4;

  private static final int MAX_WORDS_TRIED = 16;
  private static final Pattern WORD = Pattern.compile("\\p{L}{2,}");

  /** Group 1 is a word. The other branches pass over escapes, classes and names. */
  private static final Pattern SYNTAX_OR_WORD =
      Pattern.compile("\\\\.|\\[(?:\\\\.|[^]])*+]|\\(\\?<\\w+>|\\$\\{host}|(\\p{L}{2,})");

  private final String source;
  private final List<MatchResult> words;

  Respelling(String source) {
    this.source = source;
    words = SYNTAX_OR_WORD.matcher(source).results().filter(r -> r.group(1) != null).toList();
  }

  /** The pattern with one of its words, and then with all of them, spelt as in this text. */
  List<String> after(String text) {
    if (words.isEmpty()) {
      return List.of();
    }
    List<String> written = WORD.matcher(text).results().map(MatchResult::group).toList();
    List<String> sources = new ArrayList<>();
    StringBuilder all = new StringBuilder(source);
    for (int i = Math.min(words.size(), MAX_WORDS_TRIED) - 1; i >= 0; i--) {
      MatchResult word = words.get(i);
      String own = word.group();
      String meant = written.stream().filter(other -> isSlip(own, other)).findFirst().orElse(null);
      if (meant != null && !written.contains(own)) {
        sources.add(source.substring(0, word.start()) + meant + source.substring(word.end()));
        all.replace(word.start(), word.end(), meant);
      }
    }
    if (sources.size() > 1) {
      sources.add(all.toString());
    }
    return sources;
  }

  private static boolean isSlip(String own, String other) {
    return own.equalsIgnoreCase(other)
        || (Math.min(own.length(), other.length()) >= MIN_LETTERS_FOR_A_TYPO
            && NearestName.isOneEditFrom(own, other)
            && !differsOnlyAtTheEnd(own, other));
  }

  /** As "release", "releases" and "released" do, which are all spelt right. */
  private static boolean differsOnlyAtTheEnd(String own, String other) {
    return own.regionMatches(true, 0, other, 0, Math.max(own.length(), other.length()) - 1);
  }
}
