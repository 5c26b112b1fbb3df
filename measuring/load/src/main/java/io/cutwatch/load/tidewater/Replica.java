package io.cutwatch.load.tidewater;

import io.cutwatch.load.tidewater.Topology.Job;

/** Copies payments within its shard, and leads it for about half a second in its turn. */
final class Replica implements Behaviour {
  private static final long SHORTEST_TERM_MICROS = 250_000;
  private static final long LONGEST_TERM_MICROS = 750_000;

  private enum State {
    FOLLOWING,
    CHOSEN,
    CATCHING_UP,
    LEADING,
    USURPING
  }

  private final Seat seat;
  private final int shard;
  private final int router;
  private final int[] siblings;
  private final int[] coordinators;
  private final Instruments.KeyedSignal leader;
  private final Instruments.KeyedSignal catchingUp;
  private State state;
  private long terms;
  private long termEndMicros;

  Replica(Seat seat) {
    this.seat = seat;
    Topology topology = seat.topology();
    shard = topology.shardOf(seat.self());
    router = topology.routerOf(shard);
    siblings =
        seat.peers(peer -> topology.job(peer) == Job.REPLICA && topology.shardOf(peer) == shard);
    coordinators = seat.peers(Job.COORDINATOR);
    leader = seat.instruments().keyedSignal(Watches.LEADER);
    catchingUp = seat.instruments().keyedSignal(Watches.CATCHING_UP);
    state = seat.self() == topology.replica(shard, 0) ? State.CHOSEN : State.FOLLOWING;
  }

  @Override
  public void receive(int from, Kind kind, int subject) {
    switch (kind) {
      case APPLY -> {
        int recorder = seat.random().nextInt(2);
        seat.send(siblings[recorder], Kind.COPY_AND_RECORD, subject);
        seat.send(siblings[1 - recorder], Kind.COPY, subject);
      }
      case COPY_AND_RECORD -> seat.send(seat.anyOf(coordinators), Kind.RECORD, subject);
      case LEAD -> state = State.CHOSEN;
      case USURP -> {
        seat.mark(Mark.SPLIT_BRAIN, terms + 1);
        lead(State.USURPING);
        seat.send(router, Kind.USURPED, shard);
      }
      case RESIGN -> resign();
      default -> {}
    }
  }

  @Override
  public void tick(long nowMicros) {
    if (state == State.CHOSEN) {
      catchingUp.change(shard, true);
      state = State.CATCHING_UP;
    } else if (state == State.CATCHING_UP) {
      catchingUp.change(shard, false);
      lead(State.LEADING);
      termEndMicros = nowMicros + seat.random().nextLong(SHORTEST_TERM_MICROS, LONGEST_TERM_MICROS);
    } else if (state == State.LEADING && nowMicros >= termEndMicros) {
      resign();
    }
  }

  private void lead(State how) {
    terms++;
    state = how;
    leader.change(shard, true);
  }

  private void resign() {
    state = State.FOLLOWING;
    leader.change(shard, false);
    seat.send(router, Kind.RESIGNED, shard);
  }
}
