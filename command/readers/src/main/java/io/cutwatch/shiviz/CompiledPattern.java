package io.cutwatch.shiviz;

import static java.text.Normalizer.Form.NFC;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mozilla.javascript.EcmaError;

/** One pattern of a flags file, which remembers whether any event has matched it. */
final class CompiledPattern {
  private static final String OWN_HOST = "${host}";

  /** Nothing follows the end of a text, so this changes no match. It says that none is needed. */
  private static final String OR_NEVER = "|$.";

  private static final String ADVICE =
      "; correct it or, if that is as it should be, end it with '" + OR_NEVER + "'";

  private final RegexEngine engine;
  private final FlagRule.Pattern pattern;
  private final Regex regex;
  private final Map<String, Regex> withHosts = new HashMap<>();
  private final PatternSlips.@Nullable Correction correction;
  private final boolean isAscii;
  private final boolean hasEscapeThatNfcReplaces;
  private boolean matched;

  /** Why it failed to match an event that it was plainly meant for. */
  private @Nullable String slip;

  CompiledPattern(RegexEngine engine, FlagRule.Pattern pattern) {
    this.engine = engine;
    this.pattern = pattern;
    regex = new Regex(engine, pattern.source(), pattern.origin());
    hasEscapeThatNfcReplaces =
        !Normalizer.isNormalized(PatternSlips.unescaped(pattern.source()), NFC);
    correction = validCorrection(engine, pattern);
    isAscii = pattern.source().chars().allMatch(c -> c < 0x80);
  }

  static CompiledPattern onAnyHost(RegexEngine engine, FlagRule.Pattern pattern) {
    String source = pattern.source().replace(OWN_HOST, "(?:\\S+)");
    return new CompiledPattern(
        engine, new FlagRule.Pattern(pattern.group(), source, pattern.origin()));
  }

  private static PatternSlips.@Nullable Correction validCorrection(
      RegexEngine engine, FlagRule.Pattern pattern) {
    PatternSlips.Correction correction = PatternSlips.correct(pattern.source());
    try {
      if (correction != null) {
        engine.compile(correction.source(), "");
      }
      return correction;
    } catch (EcmaError e) {
      return null; // Then it is not what the user meant.
    }
  }

  List<String> groups() {
    return regex.groups();
  }

  /**
   * The first match in an event, or with {@code all} each. Colours count only if nothing else
   * matches, and only for a pattern that asks for them: {@code [^f]} would match any filler.
   */
  List<Regex.Match> find(Regex.Match event, String host, boolean all) {
    String written = TerminalText.withoutStrings(event.group(pattern.group()));
    String coloured = Normalizer.normalize(written, NFC);
    String plain = TerminalText.plain(coloured);
    String text = TerminalText.overtyped(plain);
    List<Regex.Match> matches = find(text, host, all);
    if (matches.isEmpty() && !text.equals(plain)) {
      matches = find(plain, host, all); // A backspace may as well be a byte of a payload.
    }
    if (matches.isEmpty() && !plain.equals(coloured)) {
      matches = findInColour(coloured, host, all);
    }
    matched |= !matches.isEmpty();
    if (matches.isEmpty() && !isAscii && InputFiles.hasStrayByte(text)) {
      throw new BadInputException(
          InputFiles.STRAY_BYTE + ", so the pattern at " + pattern.origin() + " cannot be tested");
    }
    if (!coloured.equals(written) && dependsOnNfc(TerminalText.plain(written), host, matches)) {
      throw new BadInputException(
          "the pattern at "
              + pattern.origin()
              + " gives another answer for this text as it is written than in Unicode NFC, in which"
              + " text is compared; write the pattern for that form");
    }
    if (!matched
        && correction != null
        && slip == null
        && withHost(correction.source(), host).find(text, 0) != null) {
      slip =
          correction.cause() + "; '" + correction.source() + "' would match " + Names.excerpt(text);
    }
    return matches;
  }

  /** As {@code [\\u2100-\\u214f]} finds the ohm sign, which NFC turns into a letter. */
  private boolean dependsOnNfc(String written, String host, List<Regex.Match> inNfc) {
    if (!inNfc.isEmpty()) {
      return hasEscapeThatNfcReplaces && find(written, host, false).isEmpty();
    }
    return (!isAscii || pattern.source().contains("\\u"))
        && find(written, host, false).stream()
            .map(match -> "a" + written.substring(match.start(), match.end())) // A mark joins it.
            .anyMatch(found -> !Normalizer.isNormalized(found, NFC));
  }

  private List<Regex.Match> findInColour(String coloured, String host, boolean all) {
    String masked = TerminalText.masked(coloured);
    List<Regex.Match> inAnyColour = find(masked, host, false);
    if (inAnyColour.isEmpty()) {
      return find(coloured, host, all);
    }
    Regex.Match match = inAnyColour.get(0);
    if (slip == null && TerminalText.isSteppedOver(masked.substring(match.start(), match.end()))) {
      slip =
          "colour codes are left out of the text, and it needs the room of one in "
              + Names.excerpt(TerminalText.plain(coloured))
              + "; remove the wildcard that steps over the code";
    }
    return List.of();
  }

  private List<Regex.Match> find(String text, String host, boolean all) {
    Regex own = pattern.source().contains(OWN_HOST) ? withHost(pattern.source(), host) : regex;
    List<Regex.Match> matches = new ArrayList<>();
    for (Regex.Match match = findFirst(own, text, host);
        match != null;
        match = all ? own.find(text, match.next()) : null) {
      matches.add(match);
    }
    return matches;
  }

  /**
   * A leading {@code .*} takes quadratic time to fail, but has no say in whether a text matches.
   */
  private Regex.@Nullable Match findFirst(Regex own, String text, String host) {
    try {
      return own.find(text, 0);
    } catch (Regex.TooSlow e) {
      String rest = pattern.source().replaceFirst("^\\.\\*\\??+(?!\\{)", "");
      if (rest.equals(pattern.source()) || withHost(rest, host).find(text, 0) != null) {
        throw e;
      }
      return null;
    }
  }

  boolean hasMatched() {
    return matched;
  }

  boolean mayMatchNothing() {
    return pattern.source().endsWith(OR_NEVER);
  }

  String perhapsMisspelt() {
    return matchesNothing() + ADVICE;
  }

  /** Refuses a pattern that only a slip has kept from matching. */
  void refuseSlip() {
    if (!matched && slip != null) {
      throw new BadInputException(matchesNothing() + ", because " + slip);
    }
  }

  private String matchesNothing() {
    return pattern.origin()
        + ": the pattern "
        + Names.excerpt(pattern.source())
        + " matches no event";
  }

  private Regex withHost(String source, String host) {
    return withHosts.computeIfAbsent(
        source.replace(OWN_HOST, "(?:" + Regex.quote(Normalizer.normalize(host, NFC)) + ")"),
        filled -> new Regex(engine, filled, pattern.origin()));
  }
}
