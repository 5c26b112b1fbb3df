package io.cutwatch.load.tidewater;

import io.cutwatch.load.tidewater.Topology.Job;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A router's account locks. A lock goes to a coordinator chosen at random, with all the settlements
 * that wait for it, and to nobody else until each has been answered. So a lock changes hands as
 * often as messages allow, and every change of hands is a near miss.
 *
 * <p>A plant grants a free lock to two coordinators. Both are told to let go only when both have
 * locked, and until then each either holds the lock or is silent, so neither can start after the
 * other's end. All other holders of the account come before both or after both, so this is the
 * instance's only match. Silent pairs need not overlap on any clock, Lamport's included.
 *
 * <p>In an enlarged service the router also audits an account now and then, between two holders.
 */
final class LockTable implements Behaviour {
  private static final int GRANTS_PER_AUDIT = 16;

  /** A plant whose coordinators have not both locked yet. */
  private static final class Plant {
    final int first;
    final int second;
    final Kind grant;
    int locked;

    Plant(int first, int second, Kind grant) {
      this.first = first;
      this.second = second;
      this.grant = grant;
    }
  }

  private final Seat seat;
  private final int[] coordinators;
  private final int[] unanswered;
  private final int[] waiting;
  private final BitSet planted = new BitSet();
  private final Map<Integer, Plant> underWay = new HashMap<>();
  private final BitSet everGranted = new BitSet();
  private final Instruments.@Nullable KeyedSignal auditing;
  private final int quota;
  private final double phase;

  /** No two routers hush the same coordinator, or they could wait for each other for ever. */
  private final int ownPair;

  private boolean ownPairHushed;
  private int plantsMade;
  private int plantsDue;

  LockTable(Seat seat) {
    this.seat = seat;
    Topology topology = seat.topology();
    int region = topology.region(seat.self());
    coordinators =
        seat.peers(
            peer -> topology.job(peer) == Job.COORDINATOR && topology.region(peer) == region);
    unanswered = new int[seat.accounts().count()];
    waiting = new int[seat.accounts().count()];
    auditing = topology.isEnlarged() ? seat.instruments().keyedSignal(Watches.AUDITING) : null;
    int routers = topology.count(Job.ROUTER);
    int ordinal = topology.ordinal(seat.self());
    quota = (seat.workload().plants() + ordinal) / routers;
    phase = (ordinal + 1.0) / routers;
    ownPair = 2 * (ordinal % topology.perRegion(Job.ROUTER));
  }

  /** Aims to be done with a twentieth of the window left, since a plant waits for an account. */
  @Override
  public void tick(long nowMicros) {
    Workload workload = seat.workload();
    double elapsed = (nowMicros / 1000.0 - workload.warmUpMillis()) / workload.windowMillis();
    boolean inWindow = elapsed >= 0 && elapsed < 1;
    plantsDue = inWindow ? Math.min(quota, (int) (quota * elapsed / 0.95 + phase)) : 0;
  }

  @Override
  public void receive(int from, Kind kind, int account) {
    switch (kind) {
      case PAYMENT_TO_SETTLE -> {
        waiting[account]++;
        grantIfFree(account);
      }
      case UNLOCKED -> {
        unanswered[account]--;
        grantIfFree(account);
      }
      case LOCKED -> locked(account);
      default -> {}
    }
  }

  private void grantIfFree(int account) {
    if (unanswered[account] > 0 || waiting[account] == 0) {
      return;
    }
    if (!everGranted.get(account)) {
      everGranted.set(account);
      seat.tally().add(Counter.ACCOUNTS_LOCKED, 1);
    }
    if (auditing != null && seat.random().nextInt(GRANTS_PER_AUDIT) == 0) {
      auditing.change(seat.accounts().number(account), true);
      auditing.change(seat.accounts().number(account), false);
    }
    if (plantsMade < plantsDue && !planted.get(account)) {
      plant(account);
      return;
    }
    int holder = seat.anyOf(coordinators);
    for (; waiting[account] > 0; waiting[account]--) {
      unanswered[account]++;
      seat.send(holder, Kind.LOCK, account);
    }
  }

  private void plant(int account) {
    Plant plant;
    if (plantsMade % 2 == 1 && !ownPairHushed && ownPair + 1 < coordinators.length) {
      ownPairHushed = true;
      plant = new Plant(coordinators[ownPair], coordinators[ownPair + 1], Kind.LOCK_AND_HUSH);
    } else {
      int first = seat.random().nextInt(coordinators.length);
      int second = (first + seat.random().nextInt(1, coordinators.length)) % coordinators.length;
      plant = new Plant(coordinators[first], coordinators[second], Kind.LOCK_AND_HOLD);
    }
    plantsMade++;
    planted.set(account);
    underWay.put(account, plant);
    waiting[account]--;
    unanswered[account] = 2;
    seat.send(plant.first, plant.grant, account);
    seat.send(plant.second, plant.grant, account);
  }

  private void locked(int account) {
    Plant plant = Objects.requireNonNull(underWay.get(account));
    if (++plant.locked == 2) {
      underWay.remove(account);
      ownPairHushed &= plant.grant != Kind.LOCK_AND_HUSH;
      seat.send(plant.first, Kind.LET_GO, account);
      seat.send(plant.second, Kind.LET_GO, account);
    }
  }
}
