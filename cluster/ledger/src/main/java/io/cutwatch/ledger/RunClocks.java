package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.watch.Names;
import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the hosts of a run have said of their clocks. The fields are a stored format. */
final class RunClocks {
  /** Beyond so many, the oldest two become one. */
  private static final int MAX_ENDED = 64;

  /**
   * A breach that a shipper has yet to end.
   *
   * @param reporter null if the run did not wait for it, or before version 8
   * @param steady it lasts only because its clock has agreed with no other since it was set. Only a
   *     log of version 8 has such a breach
   * @param aloneAtMicros where it ends for as long as the run waits for no other clock
   */
  private record Lasting(
      long id,
      Breach breach,
      @Nullable HostId reporter,
      long marginMicros,
      boolean steady,
      @Nullable Long aloneAtMicros) {
    Lasting aloneAt(@Nullable Long toMicros) {
      return new Lasting(id, breach, reporter, marginMicros, steady, toMicros);
    }

    Breach soFar() {
      return aloneAtMicros == null ? breach : endedAt(aloneAtMicros);
    }

    boolean isOrphaned(Predicate<HostId> awaited) {
      return reporter != null && !awaited.test(reporter);
    }

    Breach endedAt(long toMicros) {
      return new Breach(breach.fromMicros(), toMicros, breach.cause());
    }
  }

  /** A comparison covers the records of so long before it, as it does those after it. */
  private static final long COVERED_MICROS = 3_000_000;

  /** Between a host's name and the key of its clock. No name has it. */
  private static final String KEY_MARK = "\n";

  private final long toleranceMicros;
  private final Map<String, Lasting> lastingByHost = new TreeMap<>();
  private List<Breach> ended = List.of();
  private List<ClockJump> jumps = List.of();
  private final Map<Long, ClockSettings> settingsByClock = new TreeMap<>();

  /** By clock, the jumps that were reported before version 8, with no settings to know them by. */
  private final Map<Long, List<ClockJump>> jumpsBeforeSettings = new TreeMap<>();

  /** Two hosts have been compared if they share one of these, or each does with a third. */
  private final Map<String, TreeSet<Long>> referencesByHost = new TreeMap<>();

  /** Reports from before version 8 leave it, so that they replay as they first did. */
  private final UncomparedClocks uncompared = new UncomparedClocks();

  private final LastOffsets lastOffsets = new LastOffsets();

  /** The most by which two clocks have differed. Null until a report of version 9. */
  private @Nullable Long widestMarginMicros;

  @JsonCreator
  RunClocks(@JsonProperty("toleranceMicros") long toleranceMicros) {
    this.toleranceMicros = toleranceMicros;
  }

  void take(Command.ReportClock report, RunHosts hosts) {
    Predicate<HostId> awaited = hosts::awaitsExactly;
    ClockAccount account = report.account();
    if (account == null || account.uncoveredSinceMicros() == null) {
      takeFindings(report, awaited);
      return;
    }
    long lastReportMicros =
        settingsByClock.getOrDefault(account.clock(), ClockSettings.UNKNOWN).lastWallMicros();
    takeFindings(report, awaited);
    widestMarginMicros = Math.max(widestMargin(), account.marginMicros());
    if (account.strayClock() != null) {
      distrust(account.keys(), account.strayClock());
    }
    lastOffsets.take(report.host(), account);
    long awayMicros = Math.max(account.uncoveredSinceMicros(), lastReportMicros);
    long backMicros = account.settings().lastWallMicros();
    if (backMicros - awayMicros > COVERED_MICROS) {
      spreadBreachesOver(awayMicros, backMicros);
      if (account.meetsNobody()) {
        lastOffsets
            .breachesOf(report.host(), awayMicros, hosts::awaitsName, toleranceMicros)
            .forEach(this::end);
      }
    }
  }

  /** Nothing bounds a faked clock, so its host has a jump of any size, all through the run. */
  private void distrust(List<Long> host, String cause) {
    end(new Breach(-Clocks.FOREVER, Long.MAX_VALUE, cause));
    if (jumps.stream()
        .noneMatch(it -> it.sizeMicros() >= Clocks.FOREVER && it.hosts().containsAll(host))) {
      add(new ClockJump(new Breach(-Clocks.FOREVER, Clocks.FOREVER, cause), Clocks.FOREVER, host));
    }
  }

  /**
   * A breach ends when the clocks that are being compared agree, which says nothing of one that is
   * away. So it covers the whole of each absence that it touches.
   */
  private void spreadBreachesOver(long awayMicros, long backMicros) {
    List<Breach> touching = new Clocks(0, foundBreaches()).breachesIn(awayMicros, backMicros);
    if (!touching.isEmpty()) {
      long margin = widestMargin();
      end(new Breach(awayMicros - margin, backMicros + margin, touching.get(0).cause()));
    }
  }

  /** Jumps and breaches that an earlier release recorded count too. */
  private long widestMargin() {
    return LongStream.concat(
            jumps.stream().mapToLong(jump -> jump.sizeMicros() + toleranceMicros),
            lastingByHost.values().stream().mapToLong(Lasting::marginMicros))
        .reduce(Objects.requireNonNullElse(widestMarginMicros, 0L), Math::max);
  }

  private List<Breach> foundBreaches() {
    List<Breach> all = new ArrayList<>(ended);
    lastingByHost.values().forEach(lasting -> all.add(lasting.soFar()));
    return all;
  }

  private void takeFindings(Command.ReportClock report, Predicate<HostId> awaited) {
    ClockAccount account = report.account();
    // One boot, or one spool root, cannot vouch for another of the same name.
    String host = report.host() + (account == null ? "" : KEY_MARK + account.clock());
    if (!report.references().isEmpty()) {
      referencesByHost.computeIfAbsent(host, key -> new TreeSet<>()).addAll(report.references());
    }
    if (report.jump() != null && !jumps.contains(report.jump())) {
      add(report.jump());
    }
    HostId reporter = null;
    long marginMicros = 0;
    if (account != null) {
      takeSettings(report.host(), account);
      var shipper = new HostId(report.host(), account.spool());
      if (referencesByHost.containsKey(host)) {
        uncompared.reported(host, shipper, referencesByHost);
      }
      reporter = awaited.test(shipper) ? shipper : null;
      marginMicros = account.marginMicros();
    }
    // A clock that comes, or comes back, has yet to agree with one that was set.
    lastingByHost.replaceAll(
        (clock, its) ->
            its.aloneAtMicros() == null || isAlone(clock, awaited) ? its : its.aloneAt(null));
    Breach breach = report.breach();
    if (breach == null) {
      return;
    }
    Lasting lasting = lastingByHost.get(host);
    if (breach.toMicros() == Long.MAX_VALUE) {
      // Before version 8, a breach was kept under the host's name alone.
      lasting = lasting != null ? lasting : lastingByHost.remove(report.host());
      boolean steady = account != null && account.calm();
      Long aloneAtMicros = null;
      if (lasting != null) {
        aloneAtMicros =
            steady && lasting.id() == report.breachId() ? lasting.aloneAtMicros() : null;
        // It takes the place of one that an earlier shipper of the host never ended.
        breach = lasting.breach().join(breach);
        marginMicros = Math.max(marginMicros, lasting.marginMicros());
      }
      lastingByHost.put(
          host,
          new Lasting(report.breachId(), breach, reporter, marginMicros, steady, aloneAtMicros));
    } else if (lasting != null && lasting.id() == report.breachId()) {
      lastingByHost.remove(host);
      end(lasting.endedAt(breach.toMicros()));
    }
  }

  private void takeSettings(String host, ClockAccount account) {
    if (!settingsByClock.containsKey(account.clock())) {
      jumpsBeforeSettings.put(
          account.clock(),
          jumps.stream().filter(jump -> jump.hosts().contains(account.clock())).toList());
    }
    List<ClockJump> reported = jumpsBeforeSettings.getOrDefault(account.clock(), List.of());
    ClockSettings before = settingsByClock.getOrDefault(account.clock(), ClockSettings.UNKNOWN);
    ClockSettings all = before.with(account.settings().sightings());
    List<ClockSettings.Change> known = before.changes();
    for (ClockSettings.Change change : all.changes()) {
      ClockJump jump = change.toJump(host, account.keys());
      if (jump.isMadeUpOf(reported)) {
        continue;
      }
      if (known.stream().noneMatch(each -> each.covers(change))) {
        add(jump);
      }
      if (change.isUnseenBreach(toleranceMicros)) {
        end(change.toBreach(host, toleranceMicros));
      }
    }
    settingsByClock.put(account.clock(), all.recent());
  }

  boolean hasBreachOfOneGone(Predicate<HostId> awaited) {
    return lastingByHost.values().stream().anyMatch(lasting -> lasting.isOrphaned(awaited))
        || lastingByHost.keySet().stream().anyMatch(clock -> waitsInVain(clock, awaited))
        || uncompared.canEnd(awaited, referencesByHost);
  }

  /** Its breach waits for agreement with another clock, and all of those have gone. */
  private boolean waitsInVain(String clock, Predicate<HostId> awaited) {
    Lasting lasting = lastingByHost.get(clock);
    return lasting != null
        && lasting.steady()
        && lasting.aloneAtMicros() == null
        && isAlone(clock, awaited);
  }

  private boolean isAlone(String clock, Predicate<HostId> awaited) {
    return uncompared.present(awaited).allMatch(clock::equals)
        && referencesByHost.keySet().stream().noneMatch(this::hasOnlyOldReports);
  }

  /** Reports from before version 8 name no shipper, so such a host may still be awaited. */
  private boolean hasOnlyOldReports(String host) {
    return !host.contains(KEY_MARK)
        && referencesByHost.keySet().stream().noneMatch(key -> key.startsWith(host + KEY_MARK));
  }

  /** Hosts that have gone cannot end their breaches. Another has shown this time since. */
  void endBreachesOfThoseGone(Predicate<HostId> awaited, long wallMicros) {
    lastingByHost.replaceAll(
        (clock, its) ->
            waitsInVain(clock, awaited) ? its.aloneAt(wallMicros + its.marginMicros()) : its);
    for (var each = lastingByHost.values().iterator(); each.hasNext(); ) {
      Lasting lasting = each.next();
      if (lasting.isOrphaned(awaited)) {
        each.remove();
        end(lasting.endedAt(wallMicros + lasting.marginMicros()));
      }
    }
    if (uncompared.canEnd(awaited, referencesByHost)) {
      uncompared.end(awaited, wallMicros + toleranceMicros + 1);
    }
  }

  /** The latest of the times that the hosts' clocks showed at their last reports. */
  long latestWallMicros() {
    return settingsByClock.values().stream()
        .mapToLong(ClockSettings::lastWallMicros)
        .max()
        .orElse(-Clocks.FOREVER);
  }

  private void add(ClockJump jump) {
    List<ClockJump> all = new ArrayList<>(jumps);
    all.add(jump);
    jumps = new ArrayList<>(ClockJump.joined(all));
    if (jumps.size() > MAX_ENDED) {
      jumps.set(0, jumps.remove(0).join(jumps.get(0)));
    }
  }

  private void end(Breach breach) {
    List<Breach> all = new ArrayList<>(ended);
    all.add(breach);
    ended = joined(all);
    if (ended.size() > MAX_ENDED) {
      ended.set(0, ended.remove(0).join(ended.get(0)));
    }
  }

  /** {@code hasEveryList}: no host will say more. */
  Clocks toClocks(boolean hasEveryList) {
    List<Breach> all = foundBreaches();
    Long uncomparedUntil = hasEveryList ? Long.valueOf(Long.MAX_VALUE) : uncompared.untilMicros();
    if (uncomparedUntil != null) {
      neverCompared()
          .ifPresent(cause -> all.add(new Breach(-Clocks.FOREVER, uncomparedUntil, cause)));
    }
    return new Clocks(
        toleranceMicros, joined(all), jumps, hasEveryList ? List.of() : goneUncompared());
  }

  /** A log of version 8 has none, since replaying it must count the same changes as at first. */
  private List<Long> goneUncompared() {
    return widestMarginMicros == null
        ? List.of()
        : uncompared.leftBehind(referencesByHost).stream()
            .filter(host -> host.contains(KEY_MARK))
            .map(host -> Long.valueOf(host.substring(host.indexOf(KEY_MARK) + 1)))
            .sorted()
            .toList();
  }

  /** Names two clocks that were not, if there are any. */
  private Optional<String> neverCompared() {
    if (referencesByHost.isEmpty()) {
      return Optional.empty();
    }
    String first = Collections.min(referencesByHost.keySet());
    return UncomparedClocks.apartFrom(first, referencesByHost).stream()
        .min(Comparator.naturalOrder())
        .map(
            other ->
                "the clock of host "
                    + nameOf(other)
                    + " was never compared with that of host "
                    + nameOf(first));
  }

  private static String nameOf(String host) {
    return Names.excerpt(host.split(KEY_MARK, 2)[0]);
  }

  /** In order, with none that overlap. */
  private static List<Breach> joined(List<Breach> breaches) {
    List<Breach> joined = new ArrayList<>();
    for (Breach next :
        breaches.stream().sorted(Comparator.comparingLong(Breach::fromMicros)).toList()) {
      int last = joined.size() - 1;
      if (last >= 0 && next.fromMicros() <= joined.get(last).toMicros()) {
        joined.set(last, joined.get(last).join(next));
      } else {
        joined.add(next);
      }
    }
    return joined;
  }
}
