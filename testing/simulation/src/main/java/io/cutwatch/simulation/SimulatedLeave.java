package io.cutwatch.simulation;

import io.cutwatch.ledger.Command;
import io.cutwatch.node.handover.Leave;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * One leave, at the node that was asked, by that node's copy of the ledger. It ends with that node.
 * Some seeds ask the ledger to finish it at every look, since safety must rest on the ledger alone.
 */
final class SimulatedLeave {
  private static final long LOOK_MILLIS = 100;
  private static final int MAX_VOTE_CHANGE_MILLIS = 1_000;
  private static final int MAX_LINGER_MILLIS = 1_000;

  private final World world;
  private final SimulatedNode asked;
  private final SimulatedNode leaver;
  private final SimulatedReplica ledger;
  private final Life life;
  private final boolean hasty;
  private final Runnable stalled;
  private boolean ended;

  /** {@code stalled} runs if the leave is refused because nothing moves. */
  SimulatedLeave(World world, SimulatedNode asked, SimulatedNode leaver, Runnable stalled) {
    this.world = world;
    this.asked = asked;
    this.leaver = leaver;
    this.stalled = stalled;
    ledger = Objects.requireNonNull(asked.replica);
    life = asked.life;
    hasty = world.faulty && world.random.nextInt(3) == 0;
  }

  boolean isUnderWay(SimulatedNode node) {
    return node == leaver && !ended && life.isAlive();
  }

  /** The ledger's voters are asked only now whether they can do without the node. */
  void begin(BooleanSupplier isDispensable) {
    Runnable change =
        () -> {
          if (isDispensable.getAsBoolean()) {
            world.ledger.apply(new Command.BeginLeave(leaver.id));
          }
        };
    commit(change, this::follow);
  }

  private void follow() {
    look(new Leave(ledger.view(), leaver.id, world.time.nanos()));
  }

  private void look(Leave leave) {
    switch (leave.look(world.time.nanos())) {
      case READY ->
          life.after(
              world.random.nextInt(MAX_VOTE_CHANGE_MILLIS),
              () -> commit(this::finish, this::follow));
      case WAITING -> {
        Runnable again = () -> life.after(LOOK_MILLIS, () -> look(leave));
        if (leave.isIdle(world.time.nanos()) && world.faulty) {
          stall(leave);
        } else if (hasty) {
          commit(this::finish, again);
        } else {
          again.run();
        }
      }
      case STALLED -> stall(leave);
      case CALLED_OFF -> ended = true;
    }
  }

  private void stall(Leave leave) {
    world.note("the leave of " + leaver.name + " stalls: " + leave.obstacle());
    ended = true;
    stalled.run();
  }

  private void finish() {
    world.custody.aboutToRemove(leaver);
    if (world.ledger.isLeaving(leaver)
        && world.ledger.tryToApply(new Command.FinishLeave(leaver.id))) {
      leaver.checks = false;
      world.time.after(
          world.random.nextInt(MAX_LINGER_MILLIS),
          () -> {
            if (!world.ledger.memberNodes().contains(leaver)) {
              leaver.kill();
            }
          });
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are dealt with.
  private void commit(Runnable change, Runnable then) {
    world
        .ledger
        .commit(asked, change)
        .whenComplete(
            (done, failure) -> {
              ended = failure != null;
              if (!ended) {
                life.execute(
                    () -> {
                      ledger.catchUp();
                      then.run();
                    });
              }
            });
  }
}
