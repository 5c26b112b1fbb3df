package io.cutwatch.properties;

import static java.util.Objects.requireNonNull;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.GaugeTest;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.watch.KeyParts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The histories that real probes write for a scenario. */
public final class Recording {
  /**
   * One history, as far as it reaches the store.
   *
   * @param process the scenario's name for it
   * @param name the name in the history
   * @param cutOff there was more, which never arrives
   * @param sightings for some lengths, the latest wall time at which the history was no longer
   * @param whole all of it is there, its process ended, and it has no gap
   */
  public record History(
      long id,
      String process,
      String name,
      byte[] bytes,
      boolean cutOff,
      boolean whole,
      NavigableMap<Long, Long> sightings) {
    /** What a shipper could say along with so many bytes, or 0. */
    public long aliveMicros(long length) {
      Map.Entry<Long, Long> sighting = sightings.floorEntry(length);
      return sighting == null ? 0 : sighting.getValue();
    }
  }

  private static final class Recorder {
    final Map<Step.SetFlag, Hold> holds = new HashMap<>();
    final ScriptedProbe scripted;
    final NavigableMap<Long, Long> sightings = new TreeMap<>();
    long latestMicros;
    int lastStep = -1;
    long cutOffAt = Long.MAX_VALUE;
    boolean ended;
    boolean hasGap;
    boolean followsFault;

    Recorder(ScriptedProbe scripted) {
      this.scripted = scripted;
    }
  }

  private record Message(byte[] stamp, boolean followsFault) {}

  private static final String RUN = "scenario";

  private final List<Step> scenarioSteps;
  private final boolean live;
  private final boolean killed;
  private final boolean sealsAtOnce;
  private final Connections connections;
  private final byte[] afterCutOff;
  private final Map<String, Recorder> recorders = new LinkedHashMap<>();
  private final Map<String, Message> messages = new HashMap<>();
  private final BitSet followsFault = new BitSet();
  private final List<Long> lengths = new ArrayList<>();
  private final List<History> histories = new ArrayList<>();

  public static Recording of(Scenario scenario, StampKind kind) {
    return new Recording(scenario, kind, Faults.NONE);
  }

  public Recording(Scenario scenario, StampKind kind, Faults faults) {
    scenarioSteps = scenario.steps();
    live = faults.live();
    killed = faults.killed();
    sealsAtOnce = faults.sealsAtOnce();
    connections = new Connections(faults.overChannels() ? scenario.steps() : List.of());
    afterCutOff = faults.afterCutOff();
    Set<String> flagNames = flagNames(scenario);
    for (String process : scenario.roster()) {
      String name = faults.nameOf(process);
      long id = new Random(process.hashCode()).nextLong() >>> 16;
      long opened = openingOf(process, scenario);
      ScriptedProbe scripted =
          live
              ? ScriptedProbe.openLive(RUN, name, faults.hostOf(process), id, kind, opened)
              : ScriptedProbe.open(RUN, name, id, kind, opened);
      flagNames.forEach(each -> declare(scripted.probe(), each));
      recorders.put(process, new Recorder(scripted));
    }
    for (Step step : scenario.steps()) {
      // A lost host takes the earlier steps of its process with it.
      requireNonNull(recorders.get(step.process())).followsFault |=
          faults.before(step).contains(Fault.HOST_LOST);
    }
    for (int i = 0; i < scenario.steps().size(); i++) {
      Step step = scenario.steps().get(i);
      Recorder recorder = requireNonNull(recorders.get(step.process()));
      play(i, step, recorder, faults.before(step));
      followsFault.set(i, recorder.followsFault);
      lengths.add(recorder.scripted.length());
      recorder.lastStep = i;
    }
    recorders.values().stream().filter(each -> live && each.ended).forEach(this::lookAtEnded);
    recorders.forEach((process, recorder) -> keep(process, faults.nameOf(process), recorder));
  }

  /** A shipper goes on saying of an ended history that it has not grown. */
  private void lookAtEnded(Recorder ended) {
    long last = recorders.values().stream().mapToLong(each -> each.latestMicros).max().orElse(0);
    if (ended.scripted.length() <= ended.cutOffAt) {
      ended.sightings.put(ended.scripted.length(), last);
    }
  }

  private static long openingOf(String process, Scenario scenario) {
    Step first =
        scenario.steps().stream()
            .filter(s -> s.process().equals(process))
            .findFirst()
            .orElseThrow();
    Long micros = first.op() instanceof Step.Restart ? null : first.wallMicros();
    return Objects.requireNonNullElse(micros, HistoryFormat.NO_WALL);
  }

  boolean isLive() {
    return live;
  }

  /** In the order of the scenario's roster. */
  public List<History> histories() {
    return histories;
  }

  public History history(long id) {
    return histories.stream().filter(history -> history.id() == id).findAny().orElseThrow();
  }

  /** The length of its process's history after the step with this index. */
  public long lengthAfter(int step) {
    return lengths.get(step);
  }

  /** Whether a fault happened before the step with this index, causally. */
  public boolean followsFault(int step) {
    return step >= 0 && followsFault.get(step);
  }

  /** Some changes of a flag carry a note. */
  static @Nullable String noteFor(@Nullable Long wallMicros) {
    return wallMicros != null && wallMicros % 70 == 0 ? "at " + wallMicros : null;
  }

  /** Leaves out each gap about a key's parts that a key with another number of them explains. */
  public Conclusion withoutGapsOfParts(Conclusion end) {
    List<Gap> gaps = end.gaps().stream().filter(gap -> !isOfOtherParts(gap)).toList();
    return gaps.size() == end.gaps().size()
        ? end
        : new Conclusion(
            end.watch(),
            end.factsVersion(),
            gaps,
            end.terms(),
            end.share(),
            end.shares(),
            end.takeovers());
  }

  private boolean isOfOtherParts(Gap gap) {
    Matcher lack =
        Pattern.compile("none of the keys of (.*) has (\\d+) parts").matcher(gap.reason());
    return lack.matches()
        && scenarioSteps.stream()
            .anyMatch(
                step ->
                    step.op() instanceof Step.SetFlag set
                        && set.flag().key() != null
                        && set.flag().name().equals(lack.group(1))
                        && KeyParts.split(set.flag().key()).size()
                            != Integer.parseInt(lack.group(2)));
  }

  /** In a live run, a watch on a flag that nobody declared would end incomplete. */
  private static Set<String> flagNames(Scenario scenario) {
    Set<String> names = new TreeSet<>();
    scenario.watches().forEach(watch -> watch.terms().forEach(term -> names.add(term.flag())));
    return names;
  }

  private static void declare(Probe probe, String name) {
    if (GaugeTest.named(name) == null) {
      probe.flag(name);
      probe.keyedFlag(name);
    } else {
      for (FlagId gauge : GaugeTest.sourcesOf(new FlagId(name, null))) {
        probe.gauge(gauge.name());
        probe.keyedGauge(gauge.name());
      }
    }
  }

  private static void hold(
      Recorder recorder, Probe probe, Step.SetFlag set, @Nullable String note) {
    String name = set.flag().name();
    String key = set.flag().key();
    var claim = new Step.SetFlag(set.flag(), true, set.number());
    if (set.value()) {
      recorder.holds.computeIfAbsent(
          claim,
          absent ->
              key == null
                  ? probe.flag(name).holdWithNote(note)
                  : probe.keyedFlag(name).hold(key, note));
    } else if (recorder.holds.containsKey(claim)) {
      recorder.holds.remove(claim).close(note);
    }
  }

  private static void setGauge(Probe probe, Step.SetFlag set, @Nullable String note) {
    String name = set.flag().name();
    String key = set.flag().key();
    if (key == null && set.value()) {
      probe.gauge(name).set(set.number(), note);
    } else if (key == null) {
      probe.gauge(name).clear();
    } else if (set.value()) {
      probe.keyedGauge(name).set(key, set.number(), note);
    } else {
      probe.keyedGauge(name).clear(key);
    }
  }

  private void play(int index, Step step, Recorder recorder, Set<Fault> faults) {
    ScriptedProbe scripted = recorder.scripted;
    Probe probe = scripted.probe();
    inflict(faults, recorder);
    if (killed && step.op() instanceof Step.End) {
      scripted.seal(requireNonNull(step.wallMicros()));
      recorder.ended = true;
      return;
    }
    if (step.op() instanceof Step.Restart) {
      recordDeath(index, step, recorder);
    }
    if (step.wallMicros() != null) {
      scripted.setWall(step.wallMicros());
      recorder.latestMicros = Math.max(recorder.latestMicros, step.wallMicros());
    }

    if (step.op() instanceof Step.SetFlag set) {
      if (set.flag().isGauge()) {
        setGauge(probe, set, noteFor(step.wallMicros()));
      } else if (set.number() > 0) {
        hold(recorder, probe, set, noteFor(step.wallMicros()));
      } else if (set.flag().key() == null) {
        probe.flag(set.flag().name()).set(set.value(), noteFor(step.wallMicros()));
      } else {
        probe
            .keyedFlag(set.flag().name())
            .set(set.flag().key(), set.value(), noteFor(step.wallMicros()));
      }
    } else if (step.op() instanceof Step.Send send) {
      connections.send(index, probe);
      messages.put(send.message(), new Message(probe.stamp(), recorder.followsFault));
    } else if (step.op() instanceof Step.Receive receive) {
      Message message = requireNonNull(messages.get(receive.message()));
      byte[] stamp =
          Objects.requireNonNullElse(connections.stampFor(index), message.stamp()).clone();
      boolean missing = faults.contains(Fault.BAD_STAMP);
      int choice = receive.message().hashCode();
      recorder.followsFault |= message.followsFault() || missing;
      if (missing && choice % 2 == 0) {
        probe.acceptLost();
      } else {
        stamp[Math.floorMod(choice / 2, stamp.length)] ^= (byte) (missing ? 4 : 0);
        connections.accept(index, probe, stamp);
      }
    } else if (step.op() instanceof Step.Restart) {
      recorder.holds.clear();
      scripted.restart();
    } else {
      probe.close();
      recorder.ended = true;
    }
    if (live && scripted.length() <= recorder.cutOffAt) {
      recorder.sightings.put(scripted.length(), recorder.latestMicros);
    }
  }

  /** The dead process's last sign of life goes into the history, with a seal or without. */
  private void recordDeath(int index, Step restart, Recorder recorder) {
    ScriptedProbe scripted = recorder.scripted;
    if (!live || (killed && index % 2 == 0)) {
      scripted.markAlive();
    } else if (killed) {
      scripted.seal(requireNonNull(restart.wallMicros()));
    } else {
      scripted.seal();
      if (sealsAtOnce && recorder.lastStep >= 0) {
        lengths.set(recorder.lastStep, scripted.length());
      }
    }
  }

  private static void inflict(Set<Fault> faults, Recorder recorder) {
    if (faults.contains(Fault.CUT_OFF)) {
      recorder.cutOffAt = Math.min(recorder.cutOffAt, recorder.scripted.length());
      recorder.followsFault = true;
    }
    if (faults.contains(Fault.HOST_LOST)) {
      recorder.cutOffAt = 0;
    }
    if (faults.contains(Fault.SPOOL_FREED)) {
      recorder.scripted.endGap();
    }
    if (faults.contains(Fault.SPOOL_FULL)) {
      recorder.scripted.beginGap();
      recorder.hasGap = true;
      recorder.followsFault = true;
    }
  }

  private void keep(String process, String name, Recorder recorder) {
    if (!live) {
      recorder.scripted.markAlive();
    }
    byte[] all = recorder.scripted.bytes();
    boolean cutOff = recorder.cutOffAt < all.length;
    byte[] stored = cutOff ? Arrays.copyOf(all, (int) recorder.cutOffAt) : all;
    if (cutOff && stored.length > 0) {
      stored =
          ByteBuffer.allocate(stored.length + afterCutOff.length)
              .put(stored)
              .put(afterCutOff)
              .array();
    }
    histories.add(
        new History(
            recorder.scripted.id(),
            process,
            name,
            stored,
            cutOff,
            recorder.ended && !cutOff && !recorder.hasGap,
            recorder.sightings));
  }
}
