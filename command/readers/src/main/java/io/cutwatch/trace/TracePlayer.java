package io.cutwatch.trace;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Gauge;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.KeyedGauge;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Watch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays a trace through the real probe. Every stamp is self-contained, since any message may be
 * received never, late, twice or by anyone.
 */
public final class TracePlayer {
  private final Trace trace;
  private final Steps steps;
  private final List<Player> players = new ArrayList<>();
  private final int[] receivesToCome;
  private final byte[][] stampsInFlight;

  private TracePlayer(Trace trace, String run, StampKind kind) {
    this.trace = trace;
    steps = trace.steps();
    long[] openings = new long[trace.roster().size()];
    Arrays.fill(openings, HistoryFormat.NO_WALL);
    for (int step = steps.size() - 1; step >= 0; step--) {
      // A restart's time is not one at which the process before it was alive.
      long micros = steps.op(step) == Op.RESTART ? Steps.NO_TIME : steps.micros(step);
      openings[steps.process(step)] = micros == Steps.NO_TIME ? HistoryFormat.NO_WALL : micros;
    }
    for (String process : trace.roster()) {
      // Ids need only differ within the run. Counting makes every check of a trace alike.
      int index = players.size();
      players.add(
          new Player(process, ScriptedProbe.open(run, process, index + 1L, kind, openings[index])));
    }
    stampsInFlight = new byte[trace.messageCount()][];
    receivesToCome = new int[trace.messageCount()];
    for (int step = 0; step < steps.size(); step++) {
      if (steps.op(step) == Op.RECV) {
        receivesToCome[steps.subject(step)]++;
      }
    }
  }

  /**
   * Returns a history for each process of the roster.
   *
   * @param watches their flags are declared, because in a trace a flag that no line sets is false
   * @param progress is told each percentage as it is reached
   */
  public static List<PlayedHistory> play(
      Trace trace, List<Watch> watches, String run, StampKind kind, IntConsumer progress) {
    TracePlayer player = new TracePlayer(trace, run, kind);
    player.declare(watches);
    int size = player.steps.size();
    for (int percent = 1, step = 0; percent <= 100; percent++) {
      for (long end = (long) size * percent / 100; step < end; step++) {
        player.play(step);
      }
      progress.accept(percent);
    }
    return player.players.stream().map(Player::history).toList();
  }

  private void declare(List<Watch> watches) {
    if (players.isEmpty()) {
      return;
    }
    players.forEach(player -> trace.markers().forEach(player::flag));
    for (Watch watch : watches) {
      for (Term term : watch.condition().terms()) {
        if (term.comparison() != null) {
          term.sides().forEach(side -> players.get(0).gauge(side.flag()));
        } else if (term.key() == null) {
          players.get(0).flag(term.flag());
        } else {
          players.get(0).keyedFlag(term.flag());
        }
      }
    }
  }

  private void play(int step) {
    Player player = players.get(steps.process(step));
    ScriptedProbe script = player.script;
    Op op = steps.op(step);
    int subject = steps.subject(step);
    if (op == Op.RESTART) {
      player.markLastSeen();
    }
    if (steps.micros(step) != Steps.NO_TIME) {
      script.setWall(steps.micros(step));
      player.timed = true;
    }
    switch (op) {
      case RAISE, LOWER -> player.set(trace.flags().get(subject), op == Op.RAISE, steps.note(step));
      case SET_GAUGE -> player.set(trace.flags().get(subject), steps.value(step), steps.note(step));
      case BEGIN_HOLD, END_HOLD ->
          player.hold(
              new Claim(trace.flags().get(subject), steps.value(step)),
              op == Op.BEGIN_HOLD,
              steps.note(step));
      case CLEAR_GAUGE -> player.clear(trace.flags().get(subject));
      case SEND -> {
        byte[] stamp = script.probe().stamp();
        stampsInFlight[subject] = receivesToCome[subject] > 0 ? stamp : null;
      }
      case RECV -> {
        script.probe().accept(stampsInFlight[subject]);
        if (--receivesToCome[subject] == 0) {
          stampsInFlight[subject] = null;
        }
      }
      case END -> script.probe().close();
      case RESTART -> {
        player.holds.clear();
        script.restart();
      }
      case BEGIN_GAP -> script.beginGap();
      case END_GAP -> script.endGap();
      case ALIVE -> {}
    }
    player.ended = op == Op.END;
  }

  private record Claim(FlagName flag, long holder) {}

  /** One process of the trace. */
  private static final class Player {
    private final String process;
    private final ScriptedProbe script;
    private final Map<String, Flag> flags = new HashMap<>();
    private final Map<String, KeyedFlag> keyedFlags = new HashMap<>();
    private final Map<String, Gauge> gauges = new HashMap<>();
    private final Map<String, KeyedGauge> keyedGauges = new HashMap<>();
    private final Map<Claim, Hold> holds = new HashMap<>();
    private boolean timed;
    private boolean ended;

    Player(String process, ScriptedProbe script) {
      this.process = process;
      this.script = script;
    }

    Flag flag(String name) {
      return flags.computeIfAbsent(name, script.probe()::flag);
    }

    KeyedFlag keyedFlag(String name) {
      return keyedFlags.computeIfAbsent(name, script.probe()::keyedFlag);
    }

    Gauge gauge(String name) {
      return gauges.computeIfAbsent(name, script.probe()::gauge);
    }

    KeyedGauge keyedGauge(String name) {
      return keyedGauges.computeIfAbsent(name, script.probe()::keyedGauge);
    }

    void clear(FlagName gauge) {
      if (gauge.key() == null) {
        gauge(gauge.name()).clear();
      } else {
        keyedGauge(gauge.name()).clear(gauge.key());
      }
    }

    void set(FlagName gauge, long value, @Nullable String note) {
      if (gauge.key() == null) {
        gauge(gauge.name()).set(value, note);
      } else {
        keyedGauge(gauge.name()).set(gauge.key(), value, note);
      }
    }

    void set(FlagName flag, boolean value, @Nullable String note) {
      if (flag.key() == null) {
        flag(flag.name()).set(value, note);
      } else {
        keyedFlag(flag.name()).set(flag.key(), value, note);
      }
    }

    void hold(Claim claim, boolean begins, @Nullable String note) {
      String name = claim.flag.name();
      String key = claim.flag.key();
      if (begins) {
        holds.computeIfAbsent(
            claim,
            absent ->
                key == null ? flag(name).holdWithNote(note) : keyedFlag(name).hold(key, note));
      } else if (holds.containsKey(claim)) {
        holds.remove(claim).close(note);
      }
    }

    /** The latest time may be that of a line which records none, such as a send. */
    void markLastSeen() {
      if (timed && !ended) {
        script.markAlive();
      }
    }

    PlayedHistory history() {
      markLastSeen();
      return new PlayedHistory(script.id(), process, script.bytes());
    }
  }
}
