package io.cutwatch.load.soak;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.cutwatch.api.Json;
import io.cutwatch.load.rig.Product;
import io.cutwatch.load.rig.Rig;
import io.cutwatch.load.rig.Usage;
import io.cutwatch.load.shapes.Layouts;
import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Workload;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a soak prints. A figure that could not be measured is null, and a note says why. */
public final class Figures {
  private static final int COPIES = 3;
  private static final double BEHIND_MILLIS = 1_000;
  private static final double RATE_TOLERANCE = 0.99;

  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();
  private final List<String> notes = new ArrayList<>();
  private final Answers answers;

  Figures(
      Soak.Plan plan,
      Rig rig,
      Trial.Outcome main,
      Answers answers,
      @Nullable Rise rise,
      @Nullable NodeFaults faults) {
    this.answers = answers;
    boolean allMeasured = main.finalUsage().nodes().size() == rig.nodes().size();
    if (!allMeasured) {
      notes.add("some nodes are on machines with no agent, so CPU and traffic lack their totals");
    }
    addSetting(plan, rig, main);
    addLoad(plan.workload().rate() * plan.setup().runs(), main.window());
    addAnswers(main, faults);
    put("clock_error_ms", rig.service(0).clockErrorMicros() / 1e3);
    addCpu(main.window(), rise, allMeasured);
    put("stamp_bytes", main.window().perMessage(Counter.STAMP_BYTES));
    put("traffic_share", allMeasured ? main.window().trafficShare() : null);
    putEach("traffic_share_by_part", main.window().trafficShareByPart());
    fields.put("node_peak_resident_bytes", peakResident(main.finalUsage().nodes()));
    fields.put("shipper_peak_resident_bytes", peakResident(main.finalUsage().shippers()));
    double copies = Math.min(COPIES, rig.nodes().size());
    put("disk_bytes_per_message", main.diskBytes() / copies / main.messages());
    put("history_bytes_per_message", main.historyBytes() / (double) main.messages());
    put("finish_to_verdicts_s", main.report().settled() ? main.finishSeconds() : null);
    if (!main.report().settled()) {
      notes.add(
          "the verdicts had not come " + Math.round(main.finishSeconds()) + " s after the finish");
    }
    if (main.nodesDown() > 0) {
      notes.add(main.nodesDown() + " of the nodes were down at the end, and were not compared");
    }
    notes.addAll(answers.problems());
    fields.put("notes", notes);
  }

  private void addSetting(Soak.Plan plan, Rig rig, Trial.Outcome main) {
    Workload workload = plan.workload();
    Layout layout = Layouts.of(workload);
    fields.put("run", main.runs().get(0));
    fields.put("runs", main.runs().size());
    fields.put("scale", workload.scale());
    fields.put("seconds", workload.windowMillis() / 1000);
    fields.put("seed", workload.seed());
    fields.put("stamps", plan.setup().stamps().toString());
    fields.put("shape", workload.shape().name().toLowerCase(Locale.ROOT));
    fields.put("shape_parameters", layout.parameters());
    fields.put("transport", workload.transport().name().toLowerCase(Locale.ROOT));
    fields.put("product", Product.chosen().map(Object::toString).orElse(null));
    fields.put("processes", layout.processes());
    fields.put("os_processes", main.window().to().service().jvms());
    fields.put("hosts", rig.shippers().size());
    fields.put("nodes", rig.nodes().size());
    fields.put("watches", layout.watches().size());
    fields.put("accounts_locked", main.accountsLocked());
  }

  private void addLoad(double offered, Window window) {
    double delivered = window.perSecond(Counter.DELIVERED);
    fields.put("offered_per_s", Math.round(offered));
    fields.put("messages_per_s", Math.round(delivered));
    fields.put("shed_per_s", Math.round(window.perSecond(Counter.SHED)));
    put("payload_bytes", window.perMessage(Counter.PAYLOAD_BYTES));
    put("messages_per_write", 1 / window.perMessage(Counter.SOCKET_WRITES));
    fields.put("flag_changes_per_s", Math.round(window.perSecond(Counter.FLAG_CHANGES)));
    fields.put("lock_changes_per_s", Math.round(window.perSecond(Counter.LOCK_CHANGES)));
    if (!window.isAligned()) {
      notes.add("the machine was too busy to be measured on time, so CPU and traffic are rough");
    }
    if (delivered < offered * RATE_TOLERANCE) {
      notes.add("the service delivered less than was offered");
    }
  }

  private void addAnswers(Trial.Outcome main, @Nullable NodeFaults faults) {
    fields.put("planted", answers.planted());
    fields.put("missed", answers.missed());
    fields.put("found_late", answers.foundLate());
    fields.put("missed_in_gaps", answers.missedInGaps());
    fields.put("false_alarms", answers.falseAlarms());
    fields.put("wrong_verdicts", answers.wrongVerdicts());
    fields.put("verdicts_with_gaps", answers.verdictsWithGaps());
    fields.put("retracted", answers.retracted());
    addDelays("delay", main.delays());
    addStages(main.stages(), 50);
    addStages(main.stages(), 99);
    Double median = Delay.percentileMillis(main.delays(), 50);
    if (median != null && median > BEHIND_MILLIS) {
      notes.add("the checkers were behind, so the window holds only part of their CPU time");
    }
    if (faults != null) {
      fields.put("faults", faults.count());
      addDelays("fault_delay", faults.during(main.delays()));
    }
  }

  private void addDelays(String prefix, List<Delay> delays) {
    put(prefix + "_p50_ms", Delay.percentileMillis(delays, 50));
    put(prefix + "_p99_ms", Delay.percentileMillis(delays, 99));
    put(prefix + "_p999_ms", Delay.percentileMillis(delays, 99.9));
    put(prefix + "_max_ms", Delay.percentileMillis(delays, 100));
  }

  private void addStages(Map<String, List<Delay>> stages, int percent) {
    Map<String, @Nullable BigDecimal> shown = new LinkedHashMap<>();
    stages.forEach(
        (stage, spans) -> shown.put(stage, rounded(Delay.percentileMillis(spans, percent))));
    fields.put("delay_stages_p" + percent + "_ms", shown);
  }

  private void addCpu(Window window, @Nullable Rise rise, boolean allMeasured) {
    Long perCore = null;
    if (rise == null) {
      notes.add("messages_per_core_s needs the application's rise, from at least one pair of runs");
    } else if (allMeasured) {
      perCore =
          Math.round(
              window.perSecond(Counter.DELIVERED) / (window.debuggerCores() + rise.charged()));
    }
    fields.put("messages_per_core_s", perCore);
    put("debugger_cores", allMeasured ? window.debuggerCores() : null);
    putEach("debugger_cores_by_part", window.debuggerCoresByPart());
    put("node_cores_mean", window.meanNodeCores());
    put("node_cores_max", window.busiestNodeCores());
    put("application_cores", window.serviceCores());
    put("application_rise_cores", rise == null ? null : rise.estimate());
    put("application_rise_cores_error", rise == null ? null : rise.standardError());
    put("application_rise_cores_min", rise == null ? null : rise.least());
    put("application_rise_cores_max", rise == null ? null : rise.most());
    fields.put("pairs", rise == null || rise.byPhases() ? 0 : rise.cores().size());
    fields.put("phase_pairs", rise != null && rise.byPhases() ? rise.cores().size() : 0);
    if (rise != null && rise.estimate() < 0) {
      notes.add("the application's rise came out negative, so messages_per_core_s counts it as 0");
    }
  }

  private void put(String name, @Nullable Double value) {
    fields.put(name, rounded(value));
  }

  private void putEach(String name, Map<String, Double> parts) {
    Map<String, @Nullable BigDecimal> shown = new TreeMap<>();
    parts.forEach((part, value) -> shown.put(part, rounded(value)));
    fields.put(name, shown);
  }

  static @Nullable BigDecimal rounded(@Nullable Double value) {
    if (value == null || !Double.isFinite(value)) {
      return null;
    }
    return BigDecimal.valueOf(value).setScale(Math.abs(value) < 10 ? 4 : 1, RoundingMode.HALF_UP);
  }

  private static @Nullable Long peakResident(Map<String, Usage.Part> parts) {
    return parts.values().stream()
        .map(Usage.Part::peakResidentBytes)
        .max(Long::compare)
        .orElse(null);
  }

  public boolean allRight() {
    return answers.allRight();
  }

  /** One object on one line. */
  public String toJson() throws JsonProcessingException {
    return Json.MAPPER.writeValueAsString(fields) + "\n";
  }

  /** The same fields, one to a line, and then the outcome. */
  public String toText() {
    StringBuilder text = new StringBuilder();
    fields.forEach(
        (name, value) -> {
          if (value instanceof Map<?, ?> parts) {
            text.append(name.startsWith("delay_stages") ? name + "\n" : "");
            parts.forEach((part, share) -> text.append(line("  " + part, share)));
          } else if (!(value instanceof List)) {
            text.append(line(name, name.equals("seed") ? String.valueOf(value) : value));
          }
        });
    text.append('\n');
    notes.forEach(note -> text.append("note: ").append(note).append('\n'));
    return text + (allRight() ? "Every answer was right.\n" : "SOME ANSWERS WERE WRONG.\n");
  }

  private static String line(String name, @Nullable Object value) {
    Object shown = value instanceof Long whole ? String.format(Locale.ROOT, "%,d", whole) : value;
    return String.format(Locale.ROOT, "%-30s %18s\n", name, shown == null ? "-" : shown);
  }
}
