package io.cutwatch.report;

import io.cutwatch.api.Concern;
import io.cutwatch.api.Status;
import io.cutwatch.model.Clocks;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's status as plain text. Of hosts and processes it shows those furthest behind. */
public final class StatusText {
  private static final int MAX_ROWS = 8;
  private static final int MAX_CHECKERS = 3;

  /** Hosts whose clocks are so far from most come first. */
  private static final long NOTABLE_OFFSET_MICROS = Clocks.DEFAULT_TOLERANCE_MICROS / 2;

  private StatusText() {}

  public static String of(Status status) {
    StringBuilder text = new StringBuilder(nodes(status.nodes()));
    text.append(placement(status.placement()));
    text.append('\n').append(hosts(status.hosts()));
    for (Status.Run run : status.runs()) {
      text.append("\nRun " + SafeText.of(run.name()) + (run.finished() ? " (finished)\n" : "\n"))
          .append(behind(run.behind()))
          .append(watches(run.watches()))
          .append(run.spread() > 1 ? shares(run, status.nodes()) : "")
          .append(retention(run.retention()))
          .append(breaches(run.clocks()))
          .append(smallJumps(run.clocks()))
          .append(processes(run.processes()))
          .append(run.offRoster().isEmpty() ? "" : "  " + Layout.offRoster(run.offRoster()) + "\n");
    }
    return text.append(concerns(status.concerns())).toString();
  }

  private static String concerns(List<Concern> concerns) {
    return concerns.isEmpty()
        ? ""
        : concerns.stream()
                .limit(MAX_ROWS)
                .map(
                    concern -> "  " + SafeText.of(concern.title() + ". " + concern.advice()) + "\n")
                .collect(Collectors.joining("", "\nNeeds attention\n", ""))
            + more("  ", concerns.size());
  }

  private static String nodes(List<Status.Node> nodes) {
    Table table =
        new Table(
            "node",
            "state",
            "histories",
            "checkers' files",
            "disk free",
            "full in",
            "heap",
            "missing copies",
            "commit",
            "problems");
    for (Status.Node node : nodes) {
      table.add(
          node.address(),
          !node.up()
              ? "DOWN"
              : (node.leader() ? "up, leader" : "up") + (node.slow() ? ", slow" : ""),
          Units.bytes(node.diskUsedBytes()),
          Units.bytes(node.checkerDiskBytes()),
          Units.bytes(node.diskFreeBytes()),
          fullIn(node.diskFullSeconds()),
          Units.bytes(node.heapUsedBytes()),
          Units.number(node.missingCopies()),
          Objects.requireNonNullElse(node.commit(), ""),
          String.join("; ", node.problems()));
    }
    return table.text("");
  }

  private static String placement(Status.Placement placement) {
    StringBuilder text = new StringBuilder();
    placement
        .zones()
        .forEach(
            (zone, nodes) -> text.append("Zone " + zone + ": " + String.join(" ", nodes) + "\n"));
    if (!placement.zoneRisks().isEmpty()) {
      text.append("The cluster WOULD NOT SURVIVE the loss of a zone:\n");
      placement.zoneRisks().forEach(risk -> text.append("  " + risk + "\n"));
    } else if (!placement.zones().isEmpty()) {
      text.append("The layout survives the loss of any one zone.\n");
    }
    if (!placement.absent().isEmpty()) {
      text.append(
          "Absent, so others hold their copies: " + String.join(" ", placement.absent()) + "\n");
    }
    return text.isEmpty() ? "" : "\n" + text;
  }

  private static String fullIn(@Nullable Long seconds) {
    if (seconds == null) {
      return "";
    }
    Duration left = Duration.ofSeconds(seconds);
    if (left.toDays() >= 2) {
      return left.toDays() + " days";
    }
    return left.toHours() >= 2 ? left.toHours() + " h" : left.toMinutes() + " min";
  }

  private static String hosts(List<Status.Host> hosts) {
    if (hosts.isEmpty()) {
      return "No hosts. Run `cutwatch ship` on each host of the application.\n";
    }
    long[] offsets =
        hosts.stream()
            .filter(host -> host.clock() != null)
            .mapToLong(StatusText::offset)
            .sorted()
            .toArray();
    long median = offsets.length == 0 ? 0 : offsets[offsets.length / 2];
    Table table = new Table("host", "shipper", "waiting in spools", "clock");
    hosts.stream()
        .sorted(
            Comparator.comparing((Status.Host host) -> host.connected() && host.problem() == null)
                .thenComparing(host -> -Math.abs(offset(host) - median) / NOTABLE_OFFSET_MICROS)
                .thenComparing(Status.Host::spoolBytes, Comparator.reverseOrder()))
        .limit(MAX_ROWS)
        .forEach(
            host ->
                table.add(
                    host.name(),
                    shipper(host),
                    host.connected() ? Units.bytes(host.spoolBytes()) : "not known",
                    clock(host.clock())));
    return table.text("") + more("", hosts.size());
  }

  private static long offset(Status.Host host) {
    return host.clock() == null ? 0 : host.clock().offsetMicros();
  }

  private static String clock(Status.@Nullable Clock clock) {
    if (clock == null) {
      return "";
    }
    return Units.duration(Math.abs(clock.offsetMicros()))
        + (clock.offsetMicros() < 0 ? " behind " : " ahead of ")
        + clock.node()
        + ", +/- "
        + Units.duration(clock.errorMicros());
  }

  private static String behind(Status.@Nullable Behind behind) {
    return behind == null
        ? ""
        : "  BEHIND for " + behind.millis() / 1_000 + " s. " + SafeText.of(behind.advice()) + "\n";
  }

  private static String breaches(Clocks clocks) {
    return clocks.breaches().stream()
        .skip(Math.max(0, clocks.breaches().size() - MAX_ROWS))
        .map(
            breach ->
                "  Beyond the clock tolerance of "
                    + Units.duration(clocks.toleranceMicros())
                    + (breach.toMicros() == Long.MAX_VALUE
                        ? ", and not yet back: "
                        : ", until " + Units.time(breach.toMicros()) + ": ")
                    + SafeText.of(breach.cause())
                    + "\n")
        .collect(Collectors.joining());
  }

  private static String smallJumps(Clocks clocks) {
    return clocks.breachesAndJumpsIn(Long.MIN_VALUE, Long.MAX_VALUE).stream()
        .skip(clocks.breaches().size())
        .limit(MAX_ROWS)
        .map(
            jump -> "  By " + Units.time(jump.toMicros()) + ", " + SafeText.of(jump.cause()) + "\n")
        .collect(Collectors.joining());
  }

  private static String shipper(Status.Host host) {
    if (!host.connected()) {
      return host.problem() == null ? "DISCONNECTED" : "DISCONNECTED: " + host.problem();
    }
    return host.problem() == null ? "connected" : "FAILING: " + host.problem();
  }

  private static String watches(List<Status.Watch> watches) {
    Table table =
        new Table("watch", "detections", "confirmed, unchecked", "checked on", "waiting for");
    for (Status.Watch watch : watches) {
      table.add(
          watch.name(),
          Units.number(watch.detections()),
          Units.bytes(watch.lagBytes()),
          watch.checkers().size() <= MAX_CHECKERS
              ? String.join(" ", watch.checkers())
              : Units.count(watch.checkers().size(), "node"),
          watch.waitingFor());
    }
    return table.text("  ");
  }

  private static String shares(Status.Run run, List<Status.Node> nodes) {
    Table table = new Table("node", "shares (spread " + run.spread() + ")", "behind");
    for (Status.Node node : nodes) {
      List<Status.Job> jobs =
          node.jobs().stream().filter(job -> job.run().equals(run.name())).toList();
      String shares = parts(jobs.stream());
      String behind = parts(jobs.stream().filter(Status.Job::behind));
      if (!shares.isEmpty() || !behind.isEmpty()) {
        table.add(node.address(), shares, behind);
      }
    }
    return "\n" + table.text("  ");
  }

  private static String parts(Stream<Status.Job> jobs) {
    return jobs.map(Status.Job::part).collect(Collectors.joining(" "));
  }

  private static String retention(Status.@Nullable Retention retention) {
    if (retention == null) {
      return "";
    }
    Long until = retention.trimmedMicros();
    StringBuilder text =
        new StringBuilder("\n  Retention " + Units.duration(retention.retainMillis() * 1000));
    text.append(
        until == null
            ? ": nothing trimmed yet\n"
            : ": "
                + Units.bytes(retention.trimmedBytes())
                + " trimmed, up to "
                + Units.time(until)
                + "\n");
    for (Status.Hold hold : retention.holds()) {
      text.append(
          "  Held back since "
              + Units.time(hold.sinceMicros())
              + ": "
              + SafeText.of(hold.reason())
              + "\n");
    }
    Status.HoldCost cost = retention.cost();
    return text.append(cost == null ? "" : costOfHolds(cost)).toString();
  }

  private static String costOfHolds(Status.HoldCost cost) {
    return "  Each copy keeps "
        + Units.bytes(cost.keptBytes())
        + ", and may grow by "
        + Units.bytes(3_600 * cost.bytesPerSecond())
        + " an hour"
        + (cost.diskFullSeconds() == null
            ? "\n"
            : ". A disk is full in " + fullIn(cost.diskFullSeconds()) + "\n");
  }

  private static String processes(List<Status.Process> processes) {
    Table table = new Table("process", "history", "confirmed", "lag");
    processes.stream()
        .sorted(Comparator.comparingLong(StatusText::lagMillis).reversed())
        .limit(MAX_ROWS)
        .forEach(
            process ->
                table.add(
                    process.name(),
                    process.history(),
                    Units.bytes(process.confirmedBytes()),
                    process.lagMillis() == null ? "" : Units.duration(lagMillis(process) * 1000)));
    return processes.isEmpty() ? "" : "\n" + table.text("  ") + more("  ", processes.size());
  }

  private static long lagMillis(Status.Process process) {
    return Objects.requireNonNullElse(process.lagMillis(), -1L);
  }

  private static String more(String indent, int rows) {
    return rows <= MAX_ROWS ? "" : indent + Layout.andMore(rows - MAX_ROWS) + "\n";
  }
}
