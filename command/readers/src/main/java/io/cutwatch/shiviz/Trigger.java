package io.cutwatch.shiviz;

import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The compiled patterns that raise a flag, or those that lower it. */
final class Trigger {
  private static final String KEY = "key";
  private static final String OWN_HOST = "${host}";

  private final RegexEngine engine;
  private final FlagRule rule;
  private final List<FlagRule.Pattern> patterns;
  private final List<Regex> regexes = new ArrayList<>();
  private final Map<String, Regex> withHosts = new HashMap<>();
  private final boolean keyed;

  Trigger(RegexEngine engine, FlagRule rule, List<FlagRule.Pattern> patterns) {
    this.engine = engine;
    this.rule = rule;
    this.patterns = patterns;
    patterns.forEach(pattern -> regexes.add(new Regex(engine, pattern.source(), pattern.origin())));
    long keys = regexes.stream().filter(regex -> regex.groups().contains(KEY)).count();
    if (keys > 1) {
      throw rule.refusal("only one of the patterns that go together may have (?<key>...)");
    }
    keyed = keys == 1;
  }

  boolean isKeyed() {
    return keyed;
  }

  /** The flags that an event names: one for each key found, one with no key, or none. */
  Set<FlagName> match(Regex.Match event, String host) {
    Set<FlagName> flags = Set.of();
    for (int i = 0; i < patterns.size(); i++) {
      Regex regex = regexFor(i, host);
      String text = event.group(patterns.get(i).group());
      Regex.Match match = regex.find(text, 0);
      if (match == null) {
        return Set.of();
      }
      if (!keyed) {
        flags = Set.of(new FlagName(rule.name(), null));
      } else if (regex.groups().contains(KEY)) {
        flags = new LinkedHashSet<>();
        for (; match != null; match = regex.find(text, match.next())) {
          flags.add(new FlagName(rule.name(), Names.normalizeKey(match.group(KEY), "a key")));
        }
      }
    }
    return flags;
  }

  private Regex regexFor(int index, String host) {
    FlagRule.Pattern pattern = patterns.get(index);
    if (!pattern.source().contains(OWN_HOST)) {
      return regexes.get(index);
    }
    return withHosts.computeIfAbsent(
        pattern.source().replace(OWN_HOST, "(?:" + Regex.quote(host) + ")"),
        source -> new Regex(engine, source, pattern.origin()));
  }
}
