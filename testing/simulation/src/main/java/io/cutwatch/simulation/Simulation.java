package io.cutwatch.simulation;

/**
 * One seed's story. A program runs while faults strike, and every promise is checked all along.
 * Then the faults end, and the system must reach the oracle's verdicts and three copies. The
 * operator only repeats leaves, and gives up what is gone from every disk.
 */
final class Simulation {
  private static final int DURABILITY_CHECKS = 6;
  private static final long MAX_HEALING_MILLIS = 120_000;
  private static final long TIDYING_MILLIS = 5_000;

  private Simulation() {}

  /** Returns the number of events. A broken promise throws an {@link AssertionError}. */
  static long run(long seed, Story story, PlantedBug bug) {
    return play(seed, story, bug).time.eventCount();
  }

  /** As {@link #run}. Returns the world at its end. */
  static World play(long seed, Story story, PlantedBug bug) {
    WorkLimit.start("seed " + seed + " of " + story);
    World world = new World(seed, bug, story);
    try {
      var operator = new Operator(world, !story.isGeneral() && world.random.nextBoolean());
      Saboteur saboteur = new Saboteur(world, story, operator);
      world.time.afterEachEvent(world.custody::check);
      runUnderFaults(world, story, saboteur);
      saboteur.heal();
      demandAnEnd(world, operator);
      return world;
    } catch (AssertionError | RuntimeException e) {
      var failure =
          new AssertionError(
              "seed " + seed + " (" + world + ") at " + world.time.millis() + " ms: " + e, e);
      failure.addSuppressed(new Exception("what had happened:\n" + world.diary()));
      throw failure;
    } finally {
      world.nodes.forEach(SimulatedNode::end);
    }
  }

  private static void runUnderFaults(World world, Story story, Saboteur saboteur) {
    long applicationMillis = (story.isLong() ? 6_000L : 500L) + world.random.nextInt(4_000);
    long faultMillis = applicationMillis + world.random.nextInt(story.isGeneral() ? 2_000 : 20_000);
    world.ledger.memberNodes().forEach(SimulatedNode::start);
    world.hosts.forEach(SimulatedHost::startShipper);
    if (story.isLong()) {
      new Application(world).scheduleWithinARun(applicationMillis);
    } else {
      new Application(world).schedule(applicationMillis);
    }
    if (world.random.nextBoolean()) {
      world.neighbour.schedule(faultMillis);
    }
    saboteur.schedule(faultMillis, applicationMillis + 2_000);
    if (story == Story.SPREADING || (story.isLong() && world.random.nextBoolean())) {
      world.spreading.schedule(applicationMillis, saboteur::followWithFaults);
    }
    for (int i = 0; i < DURABILITY_CHECKS; i++) {
      world.time.after(world.random.nextLong(faultMillis), world.promises::checkDurability);
    }
    world.time.runFor(faultMillis);
  }

  private static void demandAnEnd(World world, Operator operator) {
    Promises promises = world.promises;
    long end = world.time.millis() + MAX_HEALING_MILLIS;
    do {
      Promises.require(world.time.millis() < end, "after healing, " + promises.outstanding());
      operator.tidyUp();
    } while (!world.time.runUntil(() -> promises.outstanding().isEmpty(), TIDYING_MILLIS));
    promises.checkDurability();
  }
}
