package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Pieces;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Loop;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A store named "a", stepped by hand. The test plays its shippers and its peers. */
public final class SteppedStore implements Clock, Loop, Worker, GrowthListener, AutoCloseable {
  public static final String RUN = "../run";

  /** The store's end of a link. */
  public static final class TestLink implements Link {
    final List<Message> sent = new ArrayList<>();
    boolean reading = true;
    boolean closed;

    @Override
    public void send(Message message) {
      sent.add(message);
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReading(boolean read) {
      reading = read;
    }

    @Override
    public void close() {
      closed = true;
    }

    public void forget() {
      sent.clear();
    }

    public <T> List<T> sent(Class<T> type) {
      return sent.stream().filter(type::isInstance).map(type::cast).toList();
    }
  }

  public final CountingDisk disk;
  public final Store store;
  public final List<String> growth = new ArrayList<>();
  public final List<Pieces> pages = new ArrayList<>();
  public final Map<String, Link.Handler> peers = new HashMap<>();
  final Map<String, TestLink> peerLinks = new HashMap<>();
  public long nowMillis;
  int waits;

  private final Queue<Runnable> tasks = new ArrayDeque<>();

  private SteppedStore(StoreLimits limits, CountingDisk disk) throws IOException {
    this.disk = disk;
    Link.Dialer dialer =
        (address, handler) -> {
          peers.put(address.host(), handler);
          return peerLinks.computeIfAbsent(address.host(), host -> new TestLink());
        };
    var world = new Store.Environment(this, disk, dialer, name -> this, this);
    store = new Store("a", world, limits, this, request -> new CompletableFuture<>());
  }

  public SteppedStore(CountingDisk disk, StoreLimits limits, String... others) throws IOException {
    this(limits, disk);
    List<ClusterView.Member> members = new ArrayList<>(List.of(member("a")));
    Arrays.stream(others).map(SteppedStore::member).forEach(members::add);
    var run = new ClusterView.Run(RUN, ClusterView.RunState.RUNNING, List.of());
    store.viewChanged(new ClusterView("cluster", 1, members, List.of(run)));
    peers.forEach((name, peer) -> peer.received(new Message.Welcome("cluster", name)));
  }

  public static SteppedStore withNoView(CountingDisk disk, StoreLimits limits) throws IOException {
    return new SteppedStore(limits, disk);
  }

  static ClusterView.Member member(String id) {
    return new ClusterView.Member(id, new Address(id, 1));
  }

  static ClusterView.Member leaver(String id) {
    return new ClusterView.Member(id, new Address(id, 1), true);
  }

  void beginEpoch(long epoch, ClusterView.Member... members) {
    var run = new ClusterView.Run(RUN, ClusterView.RunState.RUNNING, List.of());
    store.viewChanged(
        new ClusterView("cluster", 1 + epoch, epoch, List.of(members), List.of(run), List.of()));
  }

  boolean mayRecord() {
    return Objects.requireNonNull(store.account().standing()).mayRecord();
  }

  /** Whether it reads a history back, if it is asked for longer than any pause after a failure. */
  boolean verifies(long history, long length) {
    for (int tick = 0; tick < 300 && store.account().verify(RUN, history, length) > 0; tick++) {
      ticks(1);
    }
    return store.account().verify(RUN, history, length) == 0;
  }

  /** What every test's histories hold. */
  public static byte[] bytes(long history, long offset, int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) (history * 31 + (offset + i) * 7 + (offset + i) / 251);
    }
    return bytes;
  }

  public static Page page(long history, long offset, int length, long aliveMicros) {
    return new PageBuilder()
        .add(history, offset, bytes(history, offset, length), aliveMicros)
        .build();
  }

  public Link.Handler shipper(TestLink link) {
    Link.Handler shipper = store.accept(link);
    shipper.received(new Message.Ship("host"));
    return shipper;
  }

  public void fromPeer(String name, Message message) {
    Objects.requireNonNull(peers.get(name)).received(message);
  }

  public TestLink linkTo(String name) {
    return Objects.requireNonNull(peerLinks.get(name));
  }

  public void assertServes(String run, long history, long offset, int length) {
    byte[] read = new byte[length];
    store.read(run, history, offset, read, length);
    assertThat(read).isEqualTo(bytes(history, offset, length));
  }

  public Map<Long, Long> lengths(String run) {
    Map<Long, Long> lengths = new HashMap<>();
    store.histories(run, (same, history, length, alive) -> lengths.put(history, length));
    return lengths;
  }

  /** Does the disk's work and the timers', with no tick. */
  public void work() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  public void ticks(int count) {
    work();
    for (int i = 0; i < count; i++) {
      nowMillis += Store.TICK_MILLIS;
      store.tick();
      work();
    }
  }

  /** Lets the log grow old, so that all is moved into segments. */
  public void fileAll() {
    nowMillis += 60_000;
    ticks(2);
  }

  @Override
  public void historyGrew(String run, long history, long length, long aliveMicros) {
    growth.add(length + " alive " + aliveMicros);
  }

  @Override
  public void pageConfirmed(String run, Pieces page, Page.Transit transit) {
    pages.add(page);
    GrowthListener.super.pageConfirmed(run, page, transit);
  }

  @Override
  public long millis() {
    return nowMillis;
  }

  @Override
  public long wallMicros() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void after(long millis, Runnable task) {
    waits++;
    tasks.add(task);
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    tasks.add(
        () -> {
          try {
            done.accept(job.run());
          } catch (IOException e) {
            failed.accept(e);
          }
        });
  }

  @Override
  public void close() {
    disk.close();
  }
}
