package io.cutwatch.simulation;

import io.cutwatch.shipper.Dispatcher;
import io.cutwatch.shipper.Spools;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** An application's host: its spools, and the real shipper. */
final class SimulatedHost implements Spools, Spools.Run {
  final String name;
  final Map<Long, FakeSpool> spools = new LinkedHashMap<>();
  Life life;

  private final String run;
  private final World world;

  SimulatedHost(String name, String run, World world) {
    this.run = run;
    this.name = name;
    this.world = world;
    life = new Life(name, world.time, () -> {});
    life.end();
  }

  void startShipper() {
    if (life.isAlive()) {
      return;
    }
    life = new Life(name, world.time, () -> {});
    List<Address> seeds = world.ledger.members().stream().map(member -> member.store()).toList();
    var environment = new Dispatcher.Environment(world.time, this, world.network.dialerOf(life));
    String onlyRun = run.equals(World.RUN) ? null : run;
    tick(new Dispatcher(name, seeds, onlyRun, environment));
  }

  private void tick(Dispatcher shipper) {
    life.after(shipper.tick(), () -> tick(shipper));
  }

  void killShipper() {
    life.end();
    world.network.closeLinksOf(life);
  }

  /** Its processes end for good. */
  void losePower() {
    life.end();
    for (FakeSpool spool : spools.values()) {
      spool.reboot(world.random.nextBoolean());
    }
  }

  @Override
  public List<String> runNames(boolean fresh) {
    return spools.isEmpty() ? List.of() : List.of(run);
  }

  @Override
  public Run run(String runName) {
    return this;
  }

  @Override
  public boolean claimFor(String cluster) {
    return true;
  }

  @Override
  public List<Long> histories(boolean fresh) {
    return spools.values().stream()
        .filter(spool -> spool.hasStarted() && !spool.deleted)
        .map(spool -> spool.history.id())
        .toList();
  }

  @Override
  public History open(long id) throws IOException {
    if (world.faulty && world.random.nextInt(10) == 0) {
      throw new IOException("Too many open files");
    }
    return Objects.requireNonNull(spools.get(id));
  }

  @Override
  public void markFinished() {
    // The simulation starts no process after the finish.
  }

  @Override
  public void delete() {
    Promises.require(!run.equals(World.RUN), "the shipper deleted a run that the ledger still has");
    spools.clear();
  }
}
