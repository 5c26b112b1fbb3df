package io.cutwatch.server.raft.admission;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's members as of this node's last vote, and the nodes that had left. The ledger knows
 * them too, but not before it has a leader. Thread-safe.
 */
public final class KnownMembers {
  private static final Logger LOG = LoggerFactory.getLogger(KnownMembers.class);

  private final Path file;
  private final List<Address> peers;
  private volatile Stored stored = new Stored(Set.of(), Set.of());

  private record Stored(Set<Address> present, Set<Address> departed) {}

  KnownMembers(Path file, List<Address> peers) {
    this.peers = peers;
    this.file = file;
    if (Files.exists(file)) {
      try {
        stored = Codec.decode(CheckedFile.read(file), Stored.class);
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("Carrying on without {}: {}", file, e.getMessage());
      }
    }
  }

  public Set<Address> present() {
    return stored.present();
  }

  /** The members, and those of these nodes that are not known to have left. */
  Set<Address> with(Collection<Address> nodes) {
    Stored known = stored;
    Set<Address> all = new HashSet<>(nodes);
    all.removeAll(known.departed());
    all.addAll(known.present());
    return all;
  }

  /** Stands in for the file, which releases up to 0.4.0 did not write. */
  synchronized void assumeDeparted(Set<Address> nodes) {
    if (stored.present().isEmpty()) {
      stored = new Stored(Set.of(), nodes);
    }
  }

  /**
   * Writes what has changed. After a failure, the next call tries again.
   *
   * @param hasLeft by the ledger, which knows of leaves since its version 8
   */
  public synchronized void update(
      Set<Address> present, Collection<Address> founders, Predicate<Address> hasLeft) {
    List<Address> gone = peers.stream().filter(hasLeft).toList();
    if (present.equals(stored.present()) && stored.departed().containsAll(gone)) {
      return;
    }
    Set<Address> departed = new HashSet<>(founders);
    departed.addAll(gone);
    departed.addAll(stored.departed());
    departed.addAll(stored.present());
    if (!present.containsAll(stored.present())) {
      departed.addAll(peers); // Some may have left before this node had its disk.
    }
    departed.removeAll(present);
    var now = new Stored(present, departed);
    try {
      CheckedFile.write(file, Codec.encode(now));
      stored = now;
    } catch (IOException e) {
      LOG.debug("Could not write {}", file, e);
    }
  }
}
