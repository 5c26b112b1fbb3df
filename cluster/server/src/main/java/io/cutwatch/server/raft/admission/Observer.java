package io.cutwatch.server.raft.admission;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.log.CodeFaults;
import io.cutwatch.server.raft.log.EntryPrint;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.StopSignal;
import io.cutwatch.server.raft.voting.ObserverFeed;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies committed entries from a voter, picked at random so that the leader does no more than its
 * share. Every node does this while no leader feeds it: most nodes of a large cluster always, and a
 * voter while it waits to be admitted or is cut off from the leader alone.
 */
public final class Observer implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Observer.class);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration IDLE_PAUSE = Duration.ofMillis(250);
  private static final Duration SHUN = Duration.ofSeconds(2);
  private static final Duration SHORTEST_PATIENCE = ObserverFeed.FETCH_WAIT.plusMillis(250);
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(10);

  private final Replica replica;
  private final Divergence divergence;
  private final KnownPeers knownPeers;
  private final Caller rpc;
  private final Path download;
  private final BooleanSupplier mustRest;
  private final Runnable sourceChanged;
  private final StopSignal stop;
  private final CodeFaults faults = new CodeFaults("copying entries", System::nanoTime);

  /** When each voter last let a request time out. */
  private final Map<Address, Long> silentNanos = new HashMap<>();

  private Duration patience = SHORTEST_PATIENCE;
  private volatile @Nullable Source source;

  /** The voter that is being followed, and the leader that it knows. */
  public record Source(Address voter, Address leader) {}

  /** As {@code Rpc.await}. */
  public interface Caller {
    <T> T await(Address node, Request request, Class<T> answer, Duration silence)
        throws IOException;
  }

  public Observer(
      Replica replica,
      Divergence divergence,
      KnownPeers knownPeers,
      Caller rpc,
      Path download,
      BooleanSupplier mustRest,
      Runnable sourceChanged,
      StopSignal stop) {
    this.sourceChanged = sourceChanged;
    this.replica = replica;
    this.divergence = divergence;
    this.knownPeers = knownPeers;
    this.rpc = rpc;
    this.download = download;
    this.mustRest = mustRest;
    this.stop = stop;
  }

  public Optional<Source> source() {
    return Optional.ofNullable(source);
  }

  public CodeFaults faults() {
    return faults;
  }

  @Override
  public void run() {
    try {
      while (true) {
        while (mustRest.getAsBoolean()) {
          stop.sleep(IDLE_PAUSE);
        }
        contactsToTry().forEach(this::follow);
        stop.sleep(PAUSE);
      }
    } catch (InterruptedException e) {
      LOG.debug("The observer stops");
    }
  }

  /** A paused voter is left out for a while, or each round would wait for it again. */
  private List<Address> contactsToTry() {
    silentNanos.values().removeIf(then -> System.nanoTime() - then > SHUN.toNanos());
    List<Address> contacts = new ArrayList<>(knownPeers.contacts());
    if (!silentNanos.keySet().containsAll(contacts)) {
      contacts.removeAll(silentNanos.keySet());
    }
    return contacts;
  }

  private void follow(Address voter) {
    try {
      while (!stop.isRaised() && !mustRest.getAsBoolean() && !replica.isDamaged()) {
        // In this order, or Ratis might add an entry in between that the voter has yet to commit.
        EntryPrint held = replica.lastEntry();
        long index = replica.applied();
        var request = new Request.Fetch(index, replica.eraAt(index), held);
        Request.Fetched fetched = rpc.await(voter, request, Request.Fetched.class, patience);
        if (!knownPeers.learn(fetched.group(), fetched.voters())) {
          break;
        }
        if (fetched.diverged()) {
          LOG.warn("The cluster has lost entries that this node has applied, as after a restore");
          divergence.foundBy(voter);
          break;
        }
        boolean first = source == null;
        source = new Source(voter, fetched.leader());
        if (first) {
          sourceChanged.run();
        }
        if (fetched.snapshot() == null) {
          replica.lag().hearOfCommit(index + fetched.entries().size());
        } else {
          replica.lag().hearOfCommit(fetched.snapshot().position().index());
          copy(voter, fetched.snapshot());
        }
        for (Request.Committed entry : fetched.entries()) {
          replica.apply(new Position(entry.term(), ++index), entry.content());
        }
        patience = SHORTEST_PATIENCE;
      }
    } catch (IOException | RuntimeException e) {
      if (e instanceof SocketTimeoutException) {
        silentNanos.put(voter, System.nanoTime());
        // A large entry on a slow link needs longer than it should take to notice a paused voter.
        patience = Collections.min(List.of(patience.plusMillis(100), LONGEST_PATIENCE));
      }
      faults.note(e);
      LOG.debug("Cannot follow {}", voter, e);
    }
    source = null;
  }

  private void copy(Address voter, RaftSnapshots.Listing snapshot) throws IOException {
    Directories.deleteTree(download);
    Files.createDirectories(download);
    try {
      for (Map.Entry<String, Long> file : snapshot.files().entrySet()) {
        try (OutputStream out =
            Files.newOutputStream(RaftSnapshots.file(download, file.getKey()))) {
          long offset = 0;
          while (offset < file.getValue()) {
            var request = new Request.ReadSnapshot(snapshot.position(), file.getKey(), offset);
            byte[] chunk = rpc.await(voter, request, byte[].class, LONGEST_PATIENCE);
            if (chunk.length == 0) {
              throw new IOException(file.getKey() + " ends early");
            }
            out.write(chunk);
            offset += chunk.length;
          }
        }
      }
      replica.restore(snapshot.position().index(), download);
    } finally {
      Directories.deleteTree(download);
    }
  }
}
