package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The compiled patterns that raise a flag, or those that lower it. */
final class Trigger {
  private static final String KEY = "key";

  private final FlagRule rule;
  private final List<CompiledPattern> patterns;
  private final boolean keyed;
  private final boolean readsText;

  /** The pattern for the group {@code event}, with any word in place of the host. */
  private final @Nullable CompiledPattern onAnyHost;

  Trigger(RegexEngine engine, FlagRule rule, List<FlagRule.Pattern> sources) {
    this.rule = rule;
    patterns = sources.stream().map(source -> new CompiledPattern(engine, source)).toList();
    long keys = patterns.stream().filter(pattern -> pattern.groups().contains(KEY)).count();
    if (keys > 1) {
      throw rule.refusal("only one of the patterns that go together may have (?<key>...)");
    }
    keyed = keys == 1;
    FlagRule.Pattern forText =
        sources.stream().filter(each -> each.group().equals("event")).findAny().orElse(null);
    readsText = forText != null && new Regex(engine, forText.source(), "").find("", 0) == null;
    onAnyHost = forText == null ? null : CompiledPattern.onAnyHost(engine, forText);
  }

  /** Whether it looks for something in the group {@code event}, unlike {@code ^(?!ERROR)}. */
  boolean readsText() {
    return readsText;
  }

  /** Whether an event's text has what it looks for, or what it rules out, on some host. */
  boolean heeds(Regex.Match event) {
    return onAnyHost != null && onAnyHost.find(event, "", false).isEmpty() != readsText;
  }

  /** Whether it fires on an event for the lack of something that the further text has. */
  boolean isRuledOutBy(Regex.Match further, Regex.Match event, String host) {
    return !readsText && match(further, host).isEmpty() && !match(event, host).isEmpty();
  }

  boolean isKeyed() {
    return keyed;
  }

  /** The flags that an event names: one for each key found, one with no key, or none. */
  Set<FlagName> match(Regex.Match event, String host) {
    Set<FlagName> flags = Set.of();
    for (CompiledPattern pattern : patterns) {
      boolean hasKey = pattern.groups().contains(KEY);
      List<Regex.Match> matches = pattern.find(event, host, hasKey);
      if (matches.isEmpty()) {
        return Set.of();
      }
      if (!keyed) {
        flags = Set.of(new FlagName(rule.name(), null));
      } else if (hasKey) {
        flags = new LinkedHashSet<>();
        for (Regex.Match match : matches) {
          flags.add(new FlagName(rule.name(), key(match)));
        }
      }
    }
    return flags;
  }

  /**
   * After the last event, refuses a mistyped pattern, and returns a sentence for any other that
   * kept the trigger from ever firing, unless it says that it may.
   */
  List<String> checkMatched() {
    patterns.forEach(CompiledPattern::refuseSlip);
    return suspect().map(CompiledPattern::perhapsMisspelt).stream().toList();
  }

  boolean hasMatched() {
    return patterns.stream().allMatch(CompiledPattern::hasMatched);
  }

  boolean mayBeMisspelt() {
    return suspect().isPresent();
  }

  /** The patterns after one that never matched have not been tried. */
  private Optional<CompiledPattern> suspect() {
    return patterns.stream()
        .filter(pattern -> !pattern.hasMatched())
        .findFirst()
        .filter(pattern -> !pattern.mayMatchNothing());
  }

  /** Keys that differ only in their stray bytes would pass for one. */
  private static String key(Regex.Match match) {
    if (InputFiles.hasStrayByte(match.group(KEY))) {
      throw new BadInputException("a key is " + InputFiles.STRAY_BYTE);
    }
    return Names.normalizeKey(TerminalText.plain(match.group(KEY)), "a key");
  }
}
