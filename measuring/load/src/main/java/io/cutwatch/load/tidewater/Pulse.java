package io.cutwatch.load.tidewater;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;

/**
 * A flag that every process raises and lowers ten times a second, yet that is never up on all.
 *
 * <p>One <em>veto</em> wanders from neighbour to neighbour, and keeps its holder's flag down. The
 * old holder is free only once the new one has answered that it has the veto. So in every
 * consistent cut somebody has it. Who that is keeps changing, so no part of the roster is enough to
 * rule out a match, and a checker has to follow every flag.
 */
public final class Pulse implements Behaviour {
  private static final long PERIOD_MICROS = 100_000;
  private static final long VETO_MICROS = 25_000;

  /** One flag is up nearly always, so that it nearly matches nearly always. One is up by halves. */
  public enum Setting {
    IDLE(0, Watches.IDLE, 10_000),
    FLUSHING(1, Watches.FLUSHING, 50_000);

    private final int id;
    private final String flag;
    private final long downMicros;

    Setting(int id, String flag, long downMicros) {
      this.id = id;
      this.flag = flag;
      this.downMicros = downMicros;
    }
  }

  private final Sender sender;
  private final SplittableRandom random;
  private final int id;
  private final long downMicros;
  private final Instruments.Signal flag;
  private final int[] neighbours;
  private boolean wantsUp;
  private long nextChangeMicros;
  private int vetoes;
  private boolean mustPassVeto;
  private long passVetoMicros;
  private long lastTickMicros;

  /** The veto goes to the {@code neighbours}. It starts at the one process that is its first. */
  public Pulse(
      Sender sender,
      Instruments instruments,
      SplittableRandom random,
      Setting setting,
      int[] neighbours,
      boolean first) {
    this.sender = sender;
    this.random = random;
    this.neighbours = neighbours;
    id = setting.id;
    downMicros = setting.downMicros;
    flag = instruments.signal(setting.flag);
    nextChangeMicros = random.nextLong(PERIOD_MICROS);
    vetoes = first ? 1 : 0;
    mustPassVeto = first;
  }

  /** The veto starts at {@code firstHolder}, and stays among the processes in {@code range}. */
  static Pulse of(Seat seat, Setting setting, int firstHolder, IntPredicate range) {
    int[] neighbours =
        seat.peers(peer -> range.test(peer) && !seat.topology().lags(seat.self(), peer));
    return new Pulse(
        seat.network(),
        seat.instruments(),
        seat.random(),
        setting,
        neighbours,
        seat.self() == firstHolder);
  }

  @Override
  public void receive(int from, Kind kind, int subject) {
    if (kind == Kind.TAKE_VETO && subject == id) {
      vetoes++;
      show();
      sender.send(from, Kind.VETO_TAKEN, id);
      mustPassVeto = true;
      passVetoMicros = lastTickMicros + VETO_MICROS;
    } else if (kind == Kind.VETO_TAKEN && subject == id) {
      vetoes--;
      show();
    }
  }

  @Override
  public void tick(long nowMicros) {
    lastTickMicros = nowMicros;
    while (nextChangeMicros <= nowMicros) {
      wantsUp = !wantsUp;
      nextChangeMicros += wantsUp ? PERIOD_MICROS - downMicros : downMicros;
      show();
    }
    if (mustPassVeto && nowMicros >= passVetoMicros) {
      mustPassVeto = false;
      sender.send(neighbours[random.nextInt(neighbours.length)], Kind.TAKE_VETO, id);
    }
  }

  private void show() {
    flag.set(wantsUp && vetoes == 0);
  }
}
