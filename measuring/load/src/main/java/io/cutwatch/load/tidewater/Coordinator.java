package io.cutwatch.load.tidewater;

import io.cutwatch.load.tidewater.Topology.Job;
import java.util.ArrayDeque;
import java.util.BitSet;

/** Sends receipts, and settles accounts under the locks that {@link LockTable}s grant. */
final class Coordinator implements Behaviour {
  private final Seat seat;
  private final int[] gateways;
  private final Instruments.KeyedSignal lock;
  private final int[] timesLocked;
  private final BitSet held = new BitSet();
  private final ArrayDeque<Integer> heldForThisTick = new ArrayDeque<>();

  Coordinator(Seat seat) {
    this.seat = seat;
    gateways = seat.peers(Job.GATEWAY);
    lock = seat.instruments().keyedSignal(Watches.LOCK);
    timesLocked = new int[seat.accounts().count()];
  }

  @Override
  public void receive(int from, Kind kind, int account) {
    switch (kind) {
      case RECORD -> seat.send(seat.anyOf(gateways), Kind.RECEIPT, account);
      case LOCK -> {
        if (held.get(account)) {
          release(account);
        } else {
          heldForThisTick.add(account);
        }
        change(account, true);
      }
      case LOCK_AND_HOLD -> lockPlanted(from, account);
      case LOCK_AND_HUSH -> {
        lockPlanted(from, account);
        seat.network().hush();
        change(account, false);
      }
      case LET_GO -> {
        if (!held.get(account)) {
          seat.network().speak();
        }
        release(account);
      }
      default -> {}
    }
  }

  @Override
  public void tick(long nowMicros) {
    while (!heldForThisTick.isEmpty()) {
      release(heldForThisTick.remove());
    }
  }

  private void lockPlanted(int router, int account) {
    seat.mark(seat.accounts().number(account), timesLocked[account] + 1L);
    change(account, true);
    seat.send(router, Kind.LOCKED, account);
  }

  private void release(int account) {
    if (held.get(account)) {
      change(account, false);
    }
    seat.send(seat.topology().routerOf(seat.accounts().shard(account)), Kind.UNLOCKED, account);
  }

  private void change(int account, boolean locked) {
    held.set(account, locked);
    timesLocked[account] += locked ? 1 : 0;
    seat.tally().add(Counter.LOCK_CHANGES, 1);
    lock.change(seat.accounts().number(account), locked);
  }
}
