package io.cutwatch.load.tidewater;

import io.cutwatch.load.tidewater.Topology.Job;

/**
 * Sends payments to their shards' leaders, and hands on leadership and the lease. A successor is
 * named only once its predecessor has given up, except for the one planted split brain:
 *
 * <ol>
 *   <li>When shard 0 has no leader, the coordinator of the first narrow watch is frozen with no
 *       handoff pending. So its earlier intervals end before the two leaderships start.
 *   <li>Replicas a and b are both told to lead.
 *   <li>All three are released only when both have answered. So each start precedes each end.
 * </ol>
 */
final class Router implements Behaviour {
  private static final int USURPERS = 2;

  private final Seat seat;
  private final Topology topology;
  private final int[] leaders;
  private final int frozenCoordinator;
  private boolean splitBrainDue;
  private boolean splitBrainPlanted;
  private int usurpersLeading;

  Router(Seat seat) {
    this.seat = seat;
    topology = seat.topology();
    leaders = new int[topology.shards()];
    for (int shard = 0; shard < leaders.length; shard++) {
      leaders[shard] = topology.replica(shard, 0);
    }
    frozenCoordinator = topology.process(Job.COORDINATOR, 0);
  }

  @Override
  public void tick(long nowMicros) {
    Workload workload = seat.workload();
    splitBrainDue =
        !splitBrainPlanted
            && nowMicros >= workload.splitBrainMicros()
            && nowMicros < workload.windowEndMicros();
  }

  @Override
  public void receive(int from, Kind kind, int subject) {
    switch (kind) {
      case PAYMENT, PAYMENT_TO_SETTLE -> route(subject);
      case LEASE -> seat.send(subject, Kind.LEASE, from);
      case RESIGNED -> resigned(from, subject);
      case FROZEN -> tellUsurpers(Kind.USURP);
      case USURPED -> {
        if (++usurpersLeading == USURPERS) {
          tellUsurpers(Kind.RESIGN);
          seat.send(frozenCoordinator, Kind.THAW, 0);
        }
      }
      default -> {}
    }
  }

  private void route(int account) {
    if (seat.workload().shape() == Shape.MESH) {
      Relay.send(seat, Workload.MESSAGES_PER_PAYMENT - 1);
    } else {
      seat.send(leaders[seat.accounts().shard(account)], Kind.APPLY, account);
    }
  }

  private void resigned(int replica, int shard) {
    boolean splitShard = shard == Watches.SPLIT_SHARD;
    if (splitShard && usurpersLeading > 0 && --usurpersLeading > 0) {
      return;
    }
    if (splitShard && splitBrainDue) {
      splitBrainDue = false;
      splitBrainPlanted = true;
      seat.send(frozenCoordinator, Kind.FREEZE, 0);
      return;
    }
    int next = (topology.ordinal(replica) + 1) % Topology.REPLICAS_PER_SHARD;
    leaders[shard] = topology.replica(shard, next);
    seat.send(leaders[shard], Kind.LEAD, shard);
  }

  private void tellUsurpers(Kind kind) {
    for (int place = 0; place < USURPERS; place++) {
      seat.send(topology.replica(Watches.SPLIT_SHARD, place), kind, Watches.SPLIT_SHARD);
    }
  }
}
