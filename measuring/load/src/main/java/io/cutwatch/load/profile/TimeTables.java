package io.cutwatch.load.profile;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Writes where a soak's time went, as tables in Markdown. */
public final class TimeTables {
  public static final List<Integer> PERCENTILES = List.of(50, 90, 99, 100);

  /** Rows with less of their table's total are summed as the rest. */
  private static final double LEAST_SHARE = 0.01;

  private static final double LEAST_THREADS_SHARE = 0.001;

  /** Threads with less of their node's CPU mostly wait for work, which says nothing. */
  private static final double BUSY_SHARE = 0.05;

  /** Waits that take less of one thread's time on each node are left out. */
  private static final double LEAST_WAIT = 0.02;

  private static final String REST = "the rest";

  private final List<MachineProfile> machines;
  private final double messagesPerSecond;
  private final StringBuilder text = new StringBuilder();

  private TimeTables(List<MachineProfile> machines, double messagesPerSecond) {
    this.machines = machines;
    this.messagesPerSecond = messagesPerSecond;
  }

  /** {@code delayMillis} has each stage's delays at the {@link #PERCENTILES}. */
  public static String of(
      List<MachineProfile> machines,
      double messagesPerSecond,
      Map<String, List<Double>> delayMillis,
      int unreported) {
    var tables = new TimeTables(machines, messagesPerSecond);
    tables.begin("A detection's delay, in ms", "stage", "50%", "90%", "99%", "the last");
    delayMillis.forEach((stage, millis) -> tables.row(stage, millis.toArray()));
    tables.text.append("\nPlants that had not been found, and are left out: " + unreported + ".\n");
    tables.addMachines();
    tables.addNodes();
    tables.addThreads();
    tables.addWork();
    tables.addWaits();
    return tables.text.toString().stripLeading();
  }

  private void addMachines() {
    begin(
        "Each machine's cores, whatever ran on them",
        "machine",
        "nodes",
        "shippers",
        "computing",
        "in the kernel",
        "waiting for a disk",
        "stolen",
        "idle");
    for (MachineProfile machine : machines) {
      MachineCounters cores = machine.cores();
      double seconds = machine.seconds();
      row(
          machine.name(),
          machine.nodes().size(),
          machine.shipperCount(),
          cores.computing() / seconds,
          cores.kernel() / seconds,
          cores.disk() / seconds,
          cores.stolen() / seconds,
          cores.idle() / seconds);
    }
  }

  private void addNodes() {
    begin(
        "Each node, and each machine's shippers, in cores",
        "part",
        "computing",
        "in the kernel",
        "waiting for a core",
        "waiting for a disk",
        "wake-ups a second");
    for (MachineProfile machine : machines) {
      for (MachineProfile.Node node : machine.nodes()) {
        double disk =
            node.stacks().diskSeconds().values().stream().mapToDouble(TimeTables::sum).sum();
        addPart("node " + node.address(), node.threads(), disk / machine.seconds(), machine);
      }
      if (machine.shipperCount() > 0) {
        addPart("shippers on " + machine.name(), machine.shippers(), "", machine);
      }
    }
  }

  private void addPart(
      String name, Map<String, Effort> threads, Object disk, MachineProfile machine) {
    Effort all = threads.values().stream().reduce(Effort.NONE, Effort::plus);
    row(
        name,
        all.computingSeconds() / machine.seconds(),
        all.kernelSeconds() / machine.seconds(),
        all.runnableSeconds() / machine.seconds(),
        disk,
        Math.round(all.turns() / machine.seconds()));
  }

  /** A thread's work may lie in many packages, none of which is large enough for the next table. */
  private void addThreads() {
    begin("All nodes' threads", "threads", "cores", "ns a message", "wake-ups a second");
    Map<String, Double> cores = new LinkedHashMap<>();
    Map<String, Double> wakeUps = new LinkedHashMap<>();
    for (MachineProfile machine : machines) {
      for (MachineProfile.Node node : machine.nodes()) {
        node.threads()
            .forEach(
                (role, effort) -> {
                  cores.merge(role, effort.cpuSeconds() / machine.seconds(), Double::sum);
                  wakeUps.merge(role, effort.turns() / machine.seconds(), Double::sum);
                });
      }
    }
    largest(cores, sum(cores) * LEAST_THREADS_SHARE)
        .forEach(
            (role, used) ->
                row(
                    role,
                    used,
                    Math.round(used * 1e9 / messagesPerSecond),
                    Math.round(wakeUps.getOrDefault(role, 0.0))));
  }

  private void addWork() {
    Map<String, Double> nodes = new LinkedHashMap<>();
    Map<String, Double> shippers = new LinkedHashMap<>();
    for (MachineProfile machine : machines) {
      for (MachineProfile.Node node : machine.nodes()) {
        divide(node.threads(), node.stacks().samples(), machine.seconds(), nodes);
      }
      divide(machine.shippers(), Map.of(), machine.seconds(), shippers);
    }
    addCores("All nodes' CPU", nodes);
    addCores("All shippers' CPU", shippers);
  }

  /** The kernel says how long threads computed, and their samples only divide that. */
  private static void divide(
      Map<String, Effort> threads,
      Map<String, Map<String, Double>> samplesByRole,
      double seconds,
      Map<String, Double> cores) {
    threads.forEach(
        (role, effort) -> {
          Map<String, Double> samples = samplesByRole.getOrDefault(role, Map.of("computing", 1.0));
          double coresPerSample = effort.computingSeconds() / seconds / sum(samples);
          samples.forEach(
              (part, count) ->
                  cores.merge(role + " | " + part, count * coresPerSample, Double::sum));
          cores.merge(role + " | kernel", effort.kernelSeconds() / seconds, Double::sum);
        });
  }

  private void addCores(String title, Map<String, Double> cores) {
    begin(title, "threads", "in", "cores", "ns a message");
    double all = sum(cores);
    Map<String, Double> shown = largest(cores, all * LEAST_SHARE);
    shown.put(REST + " | ", all - sum(shown));
    shown.put("all | ", all);
    shown.forEach((place, used) -> row(place, used, Math.round(used * 1e9 / messagesPerSecond)));
  }

  private void addWaits() {
    begin("Where the nodes' busy threads waited", "threads", "in", "threads, on the worst node");
    Map<String, Double> worst = new LinkedHashMap<>();
    for (MachineProfile machine : machines) {
      for (MachineProfile.Node node : machine.nodes()) {
        waitsOfBusyThreads(node)
            .forEach((place, waited) -> worst.merge(place, waited / machine.seconds(), Math::max));
      }
    }
    largest(worst, LEAST_WAIT).forEach(this::row);
  }

  private static Map<String, Double> waitsOfBusyThreads(MachineProfile.Node node) {
    double all = node.threads().values().stream().mapToDouble(Effort::cpuSeconds).sum();
    Map<String, Double> waits = new LinkedHashMap<>();
    node.threads()
        .forEach(
            (role, effort) -> {
              if (effort.cpuSeconds() >= all * BUSY_SHARE) {
                waits.put(role + " | the queue for a core", effort.runnableSeconds());
                for (var byRole :
                    List.of(node.stacks().diskSeconds(), node.stacks().waitSeconds())) {
                  byRole
                      .getOrDefault(role, Map.of())
                      .forEach(
                          (method, seconds) -> waits.put(role + " | `" + method + "`", seconds));
                }
              }
            });
    return waits;
  }

  private static Map<String, Double> largest(Map<String, Double> amounts, double least) {
    ToDoubleFunction<Map.Entry<String, Double>> amount = Map.Entry::getValue;
    Map<String, Double> largest = new LinkedHashMap<>();
    amounts.entrySet().stream()
        .filter(each -> each.getValue() >= least)
        .sorted(Comparator.comparingDouble(amount).reversed())
        .forEach(each -> largest.put(each.getKey(), each.getValue()));
    return largest;
  }

  private static double sum(Map<String, Double> amounts) {
    return amounts.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private void begin(String title, String... columns) {
    text.append("\n## ").append(title).append("\n\n");
    text.append("| ").append(String.join(" | ", columns)).append(" |\n");
    text.append("| --- ".repeat(columns.length)).append("|\n");
  }

  private void row(String name, Object... values) {
    text.append("| ").append(name);
    for (Object value : values) {
      text.append(" | ").append(cell(value));
    }
    text.append(" |\n");
  }

  private static String cell(Object value) {
    if (value instanceof Double number) {
      return String.format(Locale.ROOT, Math.abs(number) < 10 ? "%.2f" : "%,.0f", number);
    }
    return value instanceof Long whole
        ? String.format(Locale.ROOT, "%,d", whole)
        : value.toString();
  }
}
