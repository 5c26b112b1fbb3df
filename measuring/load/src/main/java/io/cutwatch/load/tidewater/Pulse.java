package io.cutwatch.load.tidewater;

import java.util.function.IntPredicate;

/**
 * A flag that every process raises and lowers ten times a second, yet that is never up on all.
 *
 * <p>One <em>veto</em> wanders from neighbour to neighbour, and keeps its holder's flag down. The
 * old holder is free only once the new one has answered that it has the veto. So in every
 * consistent cut somebody has it. Who that is keeps changing, so no part of the roster is enough to
 * rule out a match, and a checker has to follow every flag.
 */
final class Pulse implements Behaviour {
  private static final long PERIOD_MICROS = 100_000;
  private static final long VETO_MICROS = 25_000;

  private final Seat seat;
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

  /** The veto starts at {@code firstHolder}, and stays among the processes in {@code range}. */
  Pulse(Seat seat, int id, String name, long downMicros, int firstHolder, IntPredicate range) {
    this.seat = seat;
    this.id = id;
    this.downMicros = downMicros;
    flag = seat.instruments().signal(name);
    neighbours = seat.peers(peer -> range.test(peer) && !seat.topology().lags(seat.self(), peer));
    nextChangeMicros = seat.random().nextLong(PERIOD_MICROS);
    if (seat.self() == firstHolder) {
      vetoes = 1;
      mustPassVeto = true;
    }
  }

  @Override
  public void receive(int from, Kind kind, int subject) {
    if (kind == Kind.TAKE_VETO && subject == id) {
      vetoes++;
      show();
      seat.send(from, Kind.VETO_TAKEN, id);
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
      seat.send(seat.anyOf(neighbours), Kind.TAKE_VETO, id);
    }
  }

  private void show() {
    flag.set(wantsUp && vetoes == 0);
  }
}
