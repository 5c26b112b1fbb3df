package io.cutwatch.load.tidewater;

import io.cutwatch.load.tidewater.Topology.Job;

/** A gateway's customers. They pay at a fixed rate, whatever became of earlier payments. */
final class Payers implements Behaviour {
  private final Seat seat;
  private final double perMicro;
  private final double settledShare;
  private final long maxBacklog;
  private long made;
  private double settlementsOwed;

  Payers(Seat seat) {
    this.seat = seat;
    Workload workload = seat.workload();
    double perSecond = workload.paymentsPerSecond() / seat.topology().count(Job.GATEWAY);
    perMicro = perSecond / 1e6;
    maxBacklog = (long) perSecond + 1;
    settledShare = Workload.settlementsPerSecond(workload.rate()) / workload.paymentsPerSecond();
  }

  @Override
  public void receive(int from, Kind kind, int subject) {}

  @Override
  public void tick(long nowMicros) {
    long due = (long) (nowMicros * perMicro);
    if (due - made > maxBacklog) {
      seat.tally().add(Counter.SHED, due - made - maxBacklog);
      made = due - maxBacklog;
    }
    for (; made < due; made++) {
      settlementsOwed += settledShare;
      boolean settled = settlementsOwed >= 1;
      if (settled) {
        settlementsOwed--;
      }
      pay(settled);
    }
  }

  private void pay(boolean settled) {
    if (seat.workload().shape() == Shape.MESH && !settled) {
      Relay.send(seat, Workload.MESSAGES_PER_PAYMENT);
      return;
    }
    int account = seat.accounts().draw(seat.random());
    int router = seat.topology().routerOf(seat.accounts().shard(account));
    seat.send(router, settled ? Kind.PAYMENT_TO_SETTLE : Kind.PAYMENT, account);
  }
}
