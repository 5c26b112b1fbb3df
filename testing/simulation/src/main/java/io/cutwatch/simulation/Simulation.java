package io.cutwatch.simulation;

/**
 * One seed's story. A program runs while faults strike, and every promise is checked all along.
 * Then the faults end, and the system must reach the oracle's verdicts and three copies by itself.
 */
final class Simulation {
  private static final int DURABILITY_CHECKS = 6;
  private static final long MAX_HEALING_MILLIS = 120_000;
  private static final long WATCH_AFTER_DISASTER_MILLIS = 10_000;

  private Simulation() {}

  /** Returns the number of events. A broken promise throws an {@link AssertionError}. */
  static long run(long seed, Story story, PlantedBug bug) {
    World world = new World(seed, bug);
    try {
      Saboteur saboteur = new Saboteur(world, story);
      if (story == Story.CHANGING_MEMBERS) {
        world.time.afterEachEvent(world.custody::check);
      }
      runUnderFaults(world, story, saboteur);
      saboteur.heal();
      if (story == Story.ANY_FAULT) {
        demandAnEnd(world);
      }
      return world.time.eventCount();
    } catch (AssertionError | RuntimeException e) {
      var failure =
          new AssertionError(
              "seed " + seed + " (" + world + ") at " + world.time.millis() + " ms: " + e, e);
      failure.addSuppressed(new Exception("what had happened:\n" + world.diary()));
      throw failure;
    }
  }

  private static void runUnderFaults(World world, Story story, Saboteur saboteur) {
    long applicationMillis = 500L + world.random.nextInt(4_000);
    long faultMillis =
        applicationMillis + world.random.nextInt(story == Story.ANY_FAULT ? 2_000 : 12_000);
    world.ledger.memberNodes().forEach(SimulatedNode::start);
    world.hosts.forEach(SimulatedHost::startShipper);
    new Application(world).schedule(applicationMillis);
    if (world.random.nextBoolean()) {
      world.neighbour.schedule(faultMillis);
    }
    saboteur.schedule(faultMillis);
    for (int i = 0; i < DURABILITY_CHECKS; i++) {
      world.time.after(world.random.nextLong(faultMillis), world.promises::checkDurability);
    }
    world.time.runFor(faultMillis);
  }

  private static void demandAnEnd(World world) {
    Promises promises = world.promises;
    if (promises.copiesOwed() < 1) {
      // Every copy of something may be gone. That must end as a gap, which checkVerdicts sees to.
      world.time.runUntil(() -> promises.outstanding().isEmpty(), WATCH_AFTER_DISASTER_MILLIS);
    } else if (!world.time.runUntil(() -> promises.outstanding().isEmpty(), MAX_HEALING_MILLIS)) {
      throw new AssertionError("after healing, " + promises.outstanding());
    }
    promises.checkDurability();
  }
}
