package io.cutwatch.node.peers;

import io.cutwatch.api.HttpNode;
import io.cutwatch.api.Timing;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.os.Daemons;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Extent;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Puts questions to the nodes of the cluster, this one included. Thread-safe. */
public final class Peers implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Peers.class.getName());
  public static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Address self;
  private final Function<Address, Peer> byAddress;
  private final Supplier<List<Address>> members;
  private final Executor threads;

  /**
   * Those that failed a read and have not answered since. Each read could wait seconds for them.
   */
  private final Set<Address> unreadable = ConcurrentHashMap.newKeySet();

  public Peers(
      Address self, Peer local, Supplier<List<Address>> members, @Nullable Credential credential) {
    this(self, overHttp(self, local, credential), members);
  }

  Peers(Address self, Function<Address, Peer> byAddress, Supplier<List<Address>> members) {
    this(self, byAddress, members, Executors.newCachedThreadPool(Daemons.named("peers")));
  }

  /** {@code threads} put the questions that go to several nodes at once. */
  public Peers(
      Address self,
      Function<Address, Peer> byAddress,
      Supplier<List<Address>> members,
      Executor threads) {
    this.threads = threads;
    this.self = self;
    this.byAddress = byAddress;
    this.members = members;
  }

  private static Function<Address, Peer> overHttp(
      Address self, Peer local, @Nullable Credential credential) {
    SSLSocketFactory tls = credential == null ? null : credential.sslContext().getSocketFactory();
    return node -> node.equals(self) ? local : new RemotePeer(new HttpNode(node, tls));
  }

  public Address self() {
    return self;
  }

  public Peer local() {
    return at(self);
  }

  /** The members; this node is among them even before it has joined. */
  public List<Address> addresses() {
    return Stream.concat(members.get().stream(), Stream.of(self)).distinct().toList();
  }

  public Peer at(Address node) {
    return byAddress.apply(node);
  }

  /** Asks nodes all at once. One that fails or is slow is left out of the result. */
  public <T> Map<Address, T> ask(Collection<Address> nodes, Function<Peer, T> question) {
    return ask(nodes, question, PATIENCE);
  }

  public <T> Map<Address, T> ask(
      Collection<Address> nodes, Function<Peer, T> question, Duration patience) {
    Map<Address, CompletableFuture<T>> asked = new LinkedHashMap<>();
    for (Address node : nodes) {
      var answer = CompletableFuture.supplyAsync(() -> question.apply(at(node)), threads);
      asked.put(
          node,
          node.equals(self) ? answer : answer.orTimeout(patience.toNanos(), TimeUnit.NANOSECONDS));
    }
    Map<Address, T> answers = new LinkedHashMap<>();
    asked.forEach(
        (node, answer) -> {
          try {
            answers.put(node, answer.join());
            unreadable.remove(node);
          } catch (CompletionException e) {
            LOG.log(Level.DEBUG, () -> node + " did not answer", e);
          }
        });
    return answers;
  }

  /** Each history of a run, as far as those of these nodes that answer have it together. */
  public List<Peer.Held> histories(String run, Collection<Address> nodes) {
    return HistoryCensus.joined(ask(nodes, peer -> peer.histories(run)).values());
  }

  /** Each watch of a run, over all of its shares and checkers. */
  public Map<String, WatchProgress> progress(Run run, Collection<Address> nodes) {
    return ask(nodes, peer -> peer.progress(run.name())).values().stream()
        .flatMap(List::stream)
        .collect(
            Collectors.groupingBy(
                WatchProgress::watch,
                Collectors.collectingAndThen(
                    Collectors.toList(), all -> WatchProgress.merge(all, run.spread()))));
  }

  /** What the connected hosts have yet to ship. */
  public long spooledBytes() {
    return ask(addresses(), Peer::inventory).values().stream()
        .flatMap(inventory -> inventory.hosts().stream())
        .collect(
            Collectors.toMap(StoreStatus.Host::host, StoreStatus.Host::unconfirmedBytes, Math::max))
        .values()
        .stream()
        .reduce(0L, Long::sum);
  }

  public List<Timing> timings(String run, Collection<Address> nodes) {
    return ask(nodes, peer -> peer.timings(run)).values().stream().flatMap(List::stream).toList();
  }

  /** Reads from this node's copy, or else from any other. */
  public byte[] read(String run, long history, long offset, int length) {
    List<Address> nodes =
        Stream.concat(Stream.of(self), members.get().stream()).distinct().toList();
    return read(nodes, run, history, offset, length);
  }

  /** Reads from one of these nodes, or from several where a stand-in took over. */
  public byte[] read(List<Address> nodes, String run, long history, long offset, int length) {
    try {
      return readFromOne(nodes, run, history, offset, length);
    } catch (BadInputException noneHasAll) {
      Map<Address, List<Copy>> copies = ask(nodes, peer -> peer.copies(run));
      List<Extent> extents = extentsOf(history, copies.values());
      ByteBuffer bytes = ByteBuffer.allocate(length);
      do {
        long from = offset + bytes.position();
        long to =
            extents.stream()
                .filter(each -> each.from() <= from)
                .mapToLong(Extent::to)
                .reduce(from, Math::max);
        int count = (int) Math.min(to - from, bytes.remaining());
        if (count == 0) {
          throw noneHasAll;
        }
        bytes.put(readFromOne(List.copyOf(copies.keySet()), run, history, from, count));
      } while (bytes.hasRemaining());
      return bytes.array();
    }
  }

  private static List<Extent> extentsOf(long history, Collection<List<Copy>> copies) {
    return copies.stream()
        .flatMap(List::stream)
        .filter(copy -> copy.history() == history)
        .flatMap(
            copy ->
                Stream.concat(Stream.of(new Extent(0, copy.length())), copy.behindHoles().stream()))
        .toList();
  }

  /** Reads from the first of these nodes that can serve, and tries those last that just failed. */
  private byte[] readFromOne(
      List<Address> nodes, String run, long history, long offset, int length) {
    Set<Address> last = Set.copyOf(unreadable);
    for (Address node : nodes.stream().sorted(Comparator.comparing(last::contains)).toList()) {
      try {
        byte[] bytes = at(node).read(run, history, offset, length);
        unreadable.remove(node);
        return bytes;
      } catch (RuntimeException e) {
        if (e instanceof UncheckedIOException && !node.equals(self)) {
          unreadable.add(node);
        }
        LOG.log(Level.DEBUG, () -> node + " could not read a history", e);
      }
    }
    throw new BadInputException(
        "no node that answers has bytes %d to %d of history %s"
            .formatted(offset, offset + length, HistoryIds.format(history)));
  }

  @Override
  public void close() {
    if (threads instanceof ExecutorService pool) {
      pool.shutdown();
    }
  }
}
