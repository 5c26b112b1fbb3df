package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunStart;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.Resources;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.os.Directories;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.server.raft.Relay;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A replaced store has heard every other, while what it lost still has one copy. */
@Timeout(240)
@Tag("slow")
class LastCopyTest {
  private static final String RUN = "run";
  private static final String CONTENT = "the history's bytes";

  @TempDir Path root;

  private final Resources resources = new Resources();
  private final Map<Address, Node> running = new HashMap<>();
  private final List<Address> free = FreePorts.forNodes(5);
  private final Address holder = free.get(0);
  private final Address replaced = free.get(1);
  private final Address absent = free.get(2);
  private final Address joiner = free.get(3);
  private final Address behindRelays = free.get(4);
  private final List<Address> founders = free.subList(0, 3);
  private final List<Address> members = free.subList(0, 4);
  private final long history = historyThatTheJoinMoves();
  private final List<Copy> whole = List.of(new Copy(history, CONTENT.length(), List.of()));
  private final Debugger client = resources.add(new ClusterClient(founders, null, PATIENCE));

  @AfterEach
  void stop() {
    running.values().parallelStream().forEach(Node::close);
    resources.close();
  }

  @Test
  void aSilentNodeStaysUntilAGroupThatHasMovedIsCopied() throws Exception {
    Relay toItsStore = leaveOneCopy();
    toItsStore.silenceAt(absent.toString(), joiner.toString());
    start(absent, Start.RESTART);
    start(joiner, Start.JOIN);
    awaitServing(List.of(absent, joiner));

    assertLeavesOnlyOnceCopied(toItsStore, members);
  }

  @Test
  void orUntilTheEndOfItsLogIsConfirmedAgain() throws Exception {
    Relay toItsStore = leaveOneCopy();
    stop(holder);
    toItsStore.silenceAt(CONTENT);
    start(holder, Start.RESTART);
    start(absent, Start.RESTART);

    assertLeavesOnlyOnceCopied(toItsStore, founders);
  }

  private Relay leaveOneCopy() throws IOException {
    resources.add(new Relay(holder, behindRelays));
    resources.add(new Relay(holder.ledger(), behindRelays.ledger()));
    Relay toItsStore = resources.add(new Relay(holder.store(), behindRelays.store()));
    founders.forEach(node -> start(node, Start.INITIALISE));
    awaitServing(founders);
    client.startRun(RUN, RunStart.watching(List.of()));
    stop(absent);
    confirm();
    LedgerView ledger = Objects.requireNonNull(running.get(holder)).ledger().view();
    eventually("it is recorded", () -> !ledger.confirmedLengths(RUN).isEmpty());
    stop(replaced);
    Directories.deleteTree(directory(replaced).resolve("store"));
    return toItsStore;
  }

  private void assertLeavesOnlyOnceCopied(Relay toItsStore, List<Address> nodes) {
    start(replaced, Start.RESTART);
    awaitServing(nodes);
    eventuallyAnswers(
        "it has heard all", () -> peer(replaced).inventory().blindSpots().unheard().isEmpty());

    stop(holder);

    assertThatThrownBy(() -> client.removeMember(holder)).hasMessageContaining("only copies");

    toItsStore.silenceAt();
    start(holder, Start.JOIN);
    awaitServing(nodes);
    eventuallyAnswers("it is copied", () -> whole.equals(peer(absent).copies(RUN)));
    stop(holder);
    client.removeMember(holder);
    eventuallyAnswers("it still has all", () -> whole.equals(peer(absent).copies(RUN)));
  }

  private long historyThatTheJoinMoves() {
    var joined =
        new Placement(
            members.stream()
                .map(node -> new ClusterView.Member(node.toString(), node.store(), false))
                .toList());
    return LongStream.range(1, Placement.GROUPS)
        .map(group -> group << 42)
        .filter(history -> !joined.storesOf(history).contains(replaced.store()))
        .findFirst()
        .orElseThrow();
  }

  private void confirm() {
    Page page = new PageBuilder().add(history, 0, CONTENT.getBytes(UTF_8), 0).build();
    var stream = new StreamId(RUN, Placement.groupOf(history), 1);
    var pages = new Message.Pages(List.of(new Stretch(stream, 0, 0, List.of(page))));
    try (var transport = new Transport("test", null)) {
      eventuallyAnswers(
          "both have it",
          () -> {
            transport.execute(
                () -> {
                  Link link = transport.dial(holder.store(), new Deaf());
                  link.send(new Message.Ship("host"));
                  link.send(pages);
                });
            Threads.sleep(Duration.ofSeconds(1));
            return whole.equals(peer(holder).copies(RUN))
                && whole.equals(peer(replaced).copies(RUN));
          });
    }
  }

  private void start(Address node, Start start) {
    Address listen = node.equals(holder) ? behindRelays : node;
    var config = new NodeConfig(node, listen, directory(node), start, founders, null, null);
    running.put(node, Node.start(config));
  }

  private void stop(Address node) {
    Objects.requireNonNull(running.remove(node)).close();
  }

  private Path directory(Address node) {
    return root.resolve("node-" + node.port());
  }

  private static void awaitServing(List<Address> nodes) {
    for (Address node : nodes) {
      eventuallyAnswers("it serves", () -> peer(node).health().quorum().inTouch());
    }
  }

  /** A node that is slow to answer has not said no. */
  private static void eventuallyAnswers(String what, BooleanSupplier condition) {
    eventually(
        what,
        () -> {
          try {
            return condition.getAsBoolean();
          } catch (UncheckedIOException noAnswer) {
            return false;
          }
        });
  }

  private static Peer peer(Address node) {
    return new RemotePeer(new HttpNode(node, null));
  }
}
