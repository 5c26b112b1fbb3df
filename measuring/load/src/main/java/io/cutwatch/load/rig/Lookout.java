package io.cutwatch.load.rig;

import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads an agent that only measures nodes. Its machine is one that tests break, so it may fall
 * silent, restart or be replaced; the sums go on, and no reading waits long for it. Thread-safe.
 */
final class Lookout implements AutoCloseable {
  private static final long PATIENCE_MS = 500;

  private final Address agent;
  private final @Nullable Credential credential;
  private final List<Address> members;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Daemons.named("lookout"));
  private final Map<String, Usage.Part> sums = new TreeMap<>();
  private Map<String, Usage.Part> lastReading = Map.of();
  private CompletableFuture<?> reading = CompletableFuture.completedFuture(true);

  /** After {@link #start}, only {@link #thread} sets it. */
  private volatile @Nullable RemoteHost host;

  Lookout(Address agent, @Nullable Credential credential, List<Address> members) {
    this.agent = agent;
    this.credential = credential;
    this.members = members;
  }

  /** The first reading, which must succeed. */
  Usage start() throws IOException {
    read();
    return sums();
  }

  /** A profile needs its machine to stay up. */
  Host host() {
    return Objects.requireNonNull(host, "an agent has fallen silent");
  }

  /** Starts a reading, unless one is under way. */
  synchronized void refresh() {
    if (reading.isDone()) {
      reading = CompletableFuture.runAsync(this::readOrHangUp, thread);
    }
  }

  Usage usage() {
    CompletableFuture<?> awaited;
    synchronized (this) {
      refresh();
      awaited = reading.copy();
    }
    awaited.completeOnTimeout(null, PATIENCE_MS, TimeUnit.MILLISECONDS).join();
    return sums();
  }

  private void readOrHangUp() {
    try {
      read();
    } catch (IOException unreachable) {
      hangUp();
    }
  }

  private void read() throws IOException {
    if (host == null) {
      host = new RemoteHost(agent, credential);
      host.beImpatient();
      host.measure(members);
    }
    add(host.usage().nodes());
  }

  private synchronized void add(Map<String, Usage.Part> now) {
    now.forEach(
        (node, part) ->
            sums.put(
                node,
                sums.getOrDefault(node, Usage.Part.NOTHING)
                    .plusGrowth(lastReading.getOrDefault(node, Usage.Part.NOTHING), part)));
    lastReading = now;
  }

  private synchronized Usage sums() {
    return new Usage(Mark.nowMicros(), new TreeMap<>(sums), Map.of());
  }

  /** Holds no lock while it closes, since TLS then waits for the silent peer. */
  private void hangUp() {
    synchronized (this) {
      sums.replaceAll((node, part) -> part.withNothingResident());
    }
    try {
      if (host != null) {
        host.close();
      }
    } catch (IOException alreadyBroken) {
      // There is nothing left to release.
    }
    host = null;
  }

  @Override
  public void close() {
    thread.execute(this::hangUp);
    thread.shutdown();
  }
}
