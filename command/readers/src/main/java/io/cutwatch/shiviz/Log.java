package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.trace.Script;
import io.cutwatch.trace.Trace;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.NearestName;
import io.cutwatch.watch.RosterCheck;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.UnmatchedPattern;
import io.cutwatch.watch.Watch;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One execution of a ShiViz or GoVector log, as a trace.
 *
 * @param trace has the flags that the watches use, and suits only those watches
 * @param gaps a sentence, with a file and line, for each stretch of events that the log lacks, and
 *     for unread text that would change a flag
 * @param unmatched a sentence, with a file and line, for each pattern that matched no event
 * @param dayless its times have no date, and have been put on the first days of 1970
 */
public record Log(
    Trace trace, int eventCount, List<String> gaps, List<String> unmatched, boolean dayless) {
  /**
   * Reads one file, or several that each have some of the events.
   *
   * @param progress is now and then told the line that is being read
   * @throws BadInputException naming the file, the line and the cause
   */
  public static Log read(
      List<LogText> files,
      LogFormat format,
      Map<String, FlagRule> rules,
      List<Watch> watches,
      IntConsumer progress) {
    try (RegexEngine engine = new RegexEngine()) {
      Map<String, CompiledFlag> defined = new LinkedHashMap<>();
      rules.forEach((name, rule) -> defined.put(name, new CompiledFlag(engine, rule)));
      List<CompiledFlag> flags = watchedFlags(defined, watches, format);
      List<Section> sections = files.stream().map(new Sections(engine, format)::choose).toList();
      try {
        return read(engine, sections, format, flags, watches, Numbering.FROM_ONE, progress);
      } catch (Numbering.StartsAtZero e) {
        return read(engine, sections, format, flags, watches, Numbering.of(sections), progress);
      }
    }
  }

  private static Log read(
      RegexEngine engine,
      List<Section> sections,
      LogFormat format,
      List<CompiledFlag> flags,
      List<Watch> watches,
      Numbering numbering,
      IntConsumer progress) {
    Hosts hosts = new Hosts(numbering);
    Map<Integer, HostFlags> byHost = new HashMap<>();
    IntFunction<HostFlags> flagsOf =
        host ->
            byHost.computeIfAbsent(host, h -> new HostFlags(hosts.names().get(h), flags, watches));
    EventReader reader = new EventReader(engine, hosts, flagsOf, flags, format, progress);
    sections.forEach(reader::read);
    List<Unread> unread = reader.unread();
    Causality causality = new Causality(hosts, reader.events(), unread);
    List<String> unmatched = flags.stream().flatMap(flag -> flag.checkMatched().stream()).toList();
    var roster = new RosterCheck(hosts.names());
    watches.forEach(watch -> watch.checkRoster(roster));
    watches.forEach(watch -> watch.checkCounts(List.copyOf(hosts.names())));
    List<LogText> files = sections.stream().map(Section::source).toList();
    Playback playback = new Playback(files, hosts.names(), flagsOf, watches);
    List<Event> order = causality.order();
    if (reader.hasDaylessTimes()) {
      Midnight.pass(order, watches.stream().anyMatch(w -> w.condition().wallKeyword() != null));
    }
    order.forEach(playback::play);
    return new Log(
        playback.finish(markers(flags, byHost.values(), watches)),
        reader.events().size(),
        Stream.concat(causality.gaps().stream(), playback.gaps().stream()).toList(),
        unmatched,
        reader.hasDaylessTimes());
  }

  /** See {@link UnmatchedPattern}. Every host declares them. */
  private static List<String> markers(
      List<CompiledFlag> flags, Collection<HostFlags> hosts, List<Watch> watches) {
    Set<String> neverRaised =
        flags.stream()
            .filter(CompiledFlag::mayMissRaisings)
            .map(flag -> flag.rule().name())
            .collect(Collectors.toSet());
    return Stream.concat(
            watches.stream()
                .flatMap(watch -> watch.condition().terms().stream())
                .filter(term -> neverRaised.contains(term.flag()))
                .map(
                    term ->
                        term.negated()
                            ? Script.mayBeTrue(term.flag())
                            : UnmatchedPattern.marker(term)),
            hosts.stream().flatMap(HostFlags::perhapsHidden).map(UnmatchedPattern::marker))
        .distinct()
        .toList();
  }

  /** Refuses a watch that could only ever be reported as never held. */
  private static List<CompiledFlag> watchedFlags(
      Map<String, CompiledFlag> defined, List<Watch> watches, LogFormat format) {
    Set<CompiledFlag> watched = new LinkedHashSet<>();
    for (Watch watch : watches) {
      String keyword = watch.condition().wallKeyword();
      if (keyword != null && format.timeFormat() == null) {
        throw watch.refusal(keyword + " needs the log's times: give --time-format");
      }
      if (watch.condition().hasGauges()) {
        throw watch.refusal("a log has only flags; to check gauges, use a probe or a trace");
      }
      for (Term term : watch.condition().terms()) {
        CompiledFlag flag = defined.get(term.flag());
        if (flag == null) {
          throw watch.refusal(
              "the flags file does not define "
                  + Names.spell(term.flag())
                  + NearestName.hint(term.flag(), defined.keySet()));
        }
        if (flag.isKeyed() != (term.key() != null)) {
          throw watch.refusal(
              term
                  + (flag.isKeyed() ? " has no key, but" : " has a key, but")
                  + " the pattern at "
                  + flag.rule().origin()
                  + (flag.isKeyed() ? " has (?<key>...)" : " has no (?<key>...)"));
        }
        watched.add(flag);
      }
    }
    return List.copyOf(watched);
  }
}
