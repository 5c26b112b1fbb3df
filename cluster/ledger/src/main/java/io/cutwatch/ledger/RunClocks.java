package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.watch.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the hosts of a run have said of their clocks. The fields are a stored format. */
final class RunClocks {
  /** Beyond so many, the oldest two become one. */
  private static final int MAX_ENDED = 64;

  private record Lasting(long id, Breach breach) {}

  private final long toleranceMicros;
  private final Map<String, Lasting> lastingByHost = new TreeMap<>();
  private List<Breach> ended = List.of();
  private List<ClockJump> jumps = List.of();

  /** Two hosts have been compared if they share one of these, or each does with a third. */
  private final Map<String, TreeSet<Long>> referencesByHost = new TreeMap<>();

  @JsonCreator
  RunClocks(@JsonProperty("toleranceMicros") long toleranceMicros) {
    this.toleranceMicros = toleranceMicros;
  }

  void take(Command.ReportClock report) {
    if (!report.references().isEmpty()) {
      referencesByHost
          .computeIfAbsent(report.host(), host -> new TreeSet<>())
          .addAll(report.references());
    }
    if (report.jump() != null && !jumps.contains(report.jump())) {
      add(report.jump());
    }
    Breach breach = report.breach();
    if (breach == null) {
      return;
    }
    Lasting lasting = lastingByHost.get(report.host());
    if (breach.toMicros() == Long.MAX_VALUE) {
      // It takes the place of one that an earlier shipper of the host never ended.
      Breach whole = lasting == null ? breach : lasting.breach().join(breach);
      lastingByHost.put(report.host(), new Lasting(report.breachId(), whole));
    } else if (lasting != null && lasting.id() == report.breachId()) {
      lastingByHost.remove(report.host());
      end(new Breach(lasting.breach().fromMicros(), breach.toMicros(), lasting.breach().cause()));
    }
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
    List<Breach> all = new ArrayList<>(ended);
    lastingByHost.values().forEach(lasting -> all.add(lasting.breach()));
    Set<String> apart = hasEveryList ? notComparedWithTheFirst() : Set.of();
    if (!apart.isEmpty()) {
      String cause =
          "the clock of host "
              + Names.excerpt(Collections.min(apart))
              + " was never compared with that of host "
              + Names.excerpt(Collections.min(referencesByHost.keySet()));
      all.add(new Breach(-Clocks.FOREVER, Long.MAX_VALUE, cause));
    }
    return new Clocks(toleranceMicros, joined(all), jumps);
  }

  private Set<String> notComparedWithTheFirst() {
    Set<String> apart = new TreeSet<>(referencesByHost.keySet());
    Set<Long> reached = new HashSet<>();
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Map.Entry<String, TreeSet<Long>> host : referencesByHost.entrySet()) {
        if ((reached.isEmpty() || host.getValue().stream().anyMatch(reached::contains))
            && apart.remove(host.getKey())) {
          reached.addAll(host.getValue());
          grew = true;
        }
      }
    }
    return apart;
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
