package io.cutwatch.simulation;

import io.cutwatch.checker.StoredLengths;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.Refill;
import io.cutwatch.node.checking.StoreCensus;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Stock;
import io.cutwatch.node.requests.CopyHandover;
import io.cutwatch.store.Store;
import io.cutwatch.store.StoreMark;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Placement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * Gives the real leave, refill and census their simulated surroundings. A store's note in shared
 * memory is modelled: it lasts while the machine stays up and the files are left alone.
 */
final class SimulatedHandover {
  private static final long REVIEW_MILLIS = 500;
  private static final Path NO_DIRECTORY = Path.of("/dev/null/store");

  private final World world;
  private final Map<SimulatedNode, Refill> refills = new HashMap<>();
  private final Map<SimulatedNode, StoreMark> notes = new HashMap<>();

  SimulatedHandover(World world) {
    this.world = world;
  }

  void started(SimulatedNode node, Store store) {
    var mark = new StoreMark(NO_DIRECTORY, node.id, null);
    StoreMark earlier = notes.put(node, mark);
    var refill = new Refill(mark);
    boolean neverHadCopies = refills.put(node, refill) == null;
    if (neverHadCopies || (earlier != null && earlier.vouches())) {
      refill.end();
    }
    node.life.every(
        REVIEW_MILLIS,
        () -> {
          if (!store.status().share().groups().isEmpty()) {
            refill.review(store.status(), world.ledger.isLeaving(node), () -> isMadeUpFor(node));
          }
        });
  }

  /** The node's note is gone, or no longer matches its files. */
  void forget(SimulatedNode node) {
    notes.remove(node);
  }

  private boolean isMadeUpFor(SimulatedNode node) {
    var stocks = ask(node, addresses(), (peer, store) -> Stock.of(store.status()));
    return Stock.makeUpFor(node.address, addresses(), stocks);
  }

  /** Blocks, as the real one does, while the rest of the world goes on. */
  void leave(SimulatedNode asked, SimulatedNode leaver) {
    try {
      world.ledger.apply(new Command.BeginLeave(leaver.id));
      new CopyHandover(
              world.ledger.state(),
              new Surroundings(asked, asked.life),
              () -> new Placement(world.ledger.members()),
              leaver.address)
          .await();
    } catch (BadInputException refusal) {
      return;
    }
    if (world.ledger.isLeaving(leaver) && world.ledger.isReachableFrom(asked)) {
      world.ledger.apply(new Command.EndLeave(leaver.id));
    }
  }

  CompletableFuture<StoredLengths> census(SimulatedNode node, String run) {
    var answers =
        ask(
            node,
            addresses(),
            (peer, store) -> new StoreCensus.Answer(health(peer, store), held(store, run)));
    StoredLengths lengths =
        StoreCensus.of(answers, addresses(), name -> world.ledger.state().wasAloneWith(name, run));
    for (FakeSpool spool : world.spools.values()) {
      long counted = lengths.byHistory().getOrDefault(spool.history.id(), 0L);
      if (lengths.isCertain() && namedLostFrom(spool) == 0 && counted < spool.everReleased()) {
        Promises.require(
            world.custody.firstMissing(spool) <= Math.max(counted, world.promises.start(spool)),
            "a census gave up confirmed bytes that survive");
      }
    }
    return CompletableFuture.completedFuture(lengths);
  }

  /** A loss has no length, so it is taken to name all of its history. */
  long namedLostFrom(FakeSpool spool) {
    boolean named =
        world.ledger.hasRun()
            && world.ledger.run().facts().losses().stream()
                .anyMatch(loss -> Long.valueOf(spool.history.id()).equals(loss.history()));
    return named ? 0 : Long.MAX_VALUE;
  }

  private static List<Peer.Held> held(Store store, String run) {
    List<Peer.Held> held = new ArrayList<>();
    store.kept(run, (same, id, length, alive) -> held.add(new Peer.Held(id, "", length, alive)));
    return held;
  }

  private NodeHealth.Store health(SimulatedNode node, Store store) {
    StoreStatus status = store.status();
    boolean refilling = Objects.requireNonNull(refills.get(node)).mayLackCopies(status);
    return new NodeHealth.Store(0, status.missingCopies(), status.problem(), refilling);
  }

  private List<Address> addresses() {
    return world.ledger.memberNodes().stream().map(node -> node.address).toList();
  }

  private <T> Map<Address, T> ask(
      SimulatedNode from, Collection<Address> nodes, BiFunction<SimulatedNode, Store, T> question) {
    Map<Address, T> answers = new LinkedHashMap<>();
    for (SimulatedNode node : world.nodes) {
      if (nodes.contains(node.address) && from.reaches(node)) {
        answers.put(node.address, question.apply(node, Objects.requireNonNull(node.store())));
      }
    }
    return answers;
  }

  private final class Surroundings implements CopyHandover.Cluster {
    private final SimulatedNode asked;
    private final Life life;

    Surroundings(SimulatedNode asked, Life life) {
      this.asked = asked;
      this.life = life;
    }

    @Override
    public List<Address> addresses() {
      return SimulatedHandover.this.addresses();
    }

    @Override
    public Map<Address, NodeHealth> healths(Set<Address> nodes) {
      var quorum = new NodeHealth.Quorum(true, false, "");
      return ask(
          asked,
          nodes,
          (peer, store) -> new NodeHealth(quorum, 1, 0, 0, health(peer, store), List.of()));
    }

    @Override
    public Map<Address, List<Copy>> copies(Set<Address> nodes, String run) {
      return ask(asked, nodes, (peer, store) -> store.copies(run));
    }

    @Override
    public long nanos() {
      return TimeUnit.MILLISECONDS.toNanos(world.time.millis());
    }

    @Override
    public void sleep(Duration duration) {
      world.time.runFor(duration.toMillis());
      if (!life.isRunning()) {
        throw new BadInputException("the node that was asked has stopped");
      }
    }
  }
}
