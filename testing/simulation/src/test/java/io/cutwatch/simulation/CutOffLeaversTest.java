package io.cutwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Two of five nodes leave while they are cut off. The shippers restart on their side of the cut.
 */
@Tag("slow")
class CutOffLeaversTest {
  private static final int WORLDS = 10;
  private static final long APPLICATION_MILLIS = 15_000;
  private static final long PATIENCE_MILLIS = 120_000;

  @Test
  void theyConfirmNothingAndTheMembersGetItAllLater() {
    LongStream.iterate(0, seed -> seed + 1)
        .mapToObj(seed -> new World(seed, PlantedBug.NONE))
        .filter(world -> world.ledger.members().size() == 5)
        .limit(WORLDS)
        .forEach(CutOffLeaversTest::play);
  }

  private static void play(World world) {
    List<SimulatedNode> nodes = world.ledger.memberNodes();
    List<String> names = nodes.stream().map(node -> node.name).toList();
    List<String> staying = names.subList(2, 5);
    List<String> hosts = world.hosts.stream().map(host -> host.name).toList();
    world.faulty = false;
    world.time.afterEachEvent(world.custody::check);
    nodes.forEach(SimulatedNode::start);
    world.hosts.forEach(SimulatedHost::startShipper);
    new Application(world).schedule(APPLICATION_MILLIS);
    await(world, world.ledger::hasRun);
    world.time.runFor(1_000);

    between(names.subList(0, 2), staying, world.network::cut);
    for (SimulatedNode leaver : nodes.subList(0, 2)) {
      world.ledger.apply(new Command.BeginLeave(leaver.id));
      world.custody.check();
      await(world, () -> world.ledger.tryToApply(new Command.FinishLeave(leaver.id)));
      world.custody.check();
    }
    between(hosts, staying, world.network::cut);
    world.hosts.forEach(SimulatedHost::restartShipper);
    List<Long> freed = freed(world);
    world.time.runFor(APPLICATION_MILLIS);

    assertThat(freed(world)).as("what each spool has freed").isEqualTo(freed);

    between(hosts, staying, world.network::mend);
    nodes.get(2).checks = true;
    await(world, () -> world.promises.outstanding().isEmpty());
  }

  private static List<Long> freed(World world) {
    return world.spools.values().stream().map(FakeSpool::everReleased).toList();
  }

  private static void between(
      List<String> some, List<String> others, BiConsumer<String, String> change) {
    for (String one : some) {
      for (String other : others) {
        change.accept(one, other);
        change.accept(other, one);
      }
    }
  }

  private static void await(World world, BooleanSupplier condition) {
    assertThat(world.time.runUntil(condition, PATIENCE_MILLIS))
        .as(() -> world + ": " + world.diary())
        .isTrue();
  }
}
