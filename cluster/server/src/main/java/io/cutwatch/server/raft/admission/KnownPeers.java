package io.cutwatch.server.raft.admission;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node knows of the others: where to find them, and how far each voter's disk has been seen
 * to get. A disk cannot tell that it is an old copy, but those who saw it further on can.
 */
public final class KnownPeers {
  private static final Logger LOG = LoggerFactory.getLogger(KnownPeers.class);
  private static final Duration PATIENCE = Duration.ofMillis(700);
  private static final int MAX_REMEMBERED_IDS = 64;
  private static final int MAX_OTHER_CONTACTS = 5;
  private static final Duration HEARSAY_LASTS = Duration.ofSeconds(10);

  /** In place of an id, for a commit that is known of no voter in particular. */
  private static final String ANY_VOTER = "any";

  private final RaftLedgerConfig config;
  private final Rpc rpc;
  private final Path file;
  private final Map<String, Sighting> seen = new LinkedHashMap<>();
  private final Map<Address, Long> heardOfNanos = new HashMap<>();
  private final KnownMembers members;
  private final Object saving = new Object();
  private @Nullable UUID group;
  private Voters voters = Voters.NONE;
  private @Nullable Stored saved;

  private record Stored(@Nullable UUID group, Voters voters, Map<String, Sighting> seen) {}

  /**
   * The outcome of greeting some nodes.
   *
   * @param answers without those of strangers
   * @param silent as they were called, which need not be as they call themselves
   */
  public record Survey(List<PeerState> answers, List<Address> silent) {}

  public KnownPeers(RaftLedgerConfig config, Rpc rpc) {
    this.config = config;
    this.rpc = rpc;
    this.file = config.directory().resolve("peers");
    this.members = new KnownMembers(config.directory().resolve("members"), config.peers());
    if (Files.exists(file)) {
      try {
        saved = Codec.decode(CheckedFile.read(file), Stored.class);
        group = saved.group();
        voters = saved.voters();
        seen.putAll(saved.seen());
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("Carrying on without {}: {}", file, e.getMessage());
      }
    }
  }

  /** The cluster that this node belongs to. The first one that it learns of stays. */
  public synchronized @Nullable UUID group() {
    return group;
  }

  public synchronized Voters voters() {
    return voters;
  }

  /** Takes note of a cluster's voters. Returns false if it is not this node's cluster. */
  public synchronized boolean learn(UUID theirGroup, Voters theirVoters) {
    if (group != null && !group.equals(theirGroup)) {
      return false;
    }
    group = theirGroup;
    if (!theirVoters.current().isEmpty()) {
      voters = theirVoters;
    }
    return true;
  }

  public KnownMembers members() {
    return members;
  }

  /** Somebody takes these nodes for voters. That may be out of date, or this node may be. */
  public synchronized void hearOf(Collection<Address> nodes) {
    nodes.forEach(node -> heardOfNanos.put(node, System.nanoTime()));
  }

  /** The voters as this node knows them, and then those that it has lately heard of. */
  public synchronized List<Address> reputedVoters() {
    heardOfNanos.values().removeIf(then -> System.nanoTime() - then > HEARSAY_LASTS.toNanos());
    return Stream.of(voters.addresses(), heardOfNanos.keySet())
        .flatMap(nodes -> shuffledOthers(nodes).stream())
        .distinct()
        .toList();
  }

  /** Every other node that may vote by now, if this node's own list of voters is old. */
  public Set<Address> possibleVoters() {
    Set<Address> all =
        members.with(Stream.concat(reputedVoters().stream(), config.peers().stream()).toList());
    all.remove(config.self());
    return all;
  }

  /** Those, and the peers that the user gave though they are known to have left. */
  public Set<Address> possibleVotersAndPeers() {
    Set<Address> all = possibleVoters();
    all.addAll(shuffledOthers(config.peers()));
    return all;
  }

  /** Takes note that the cluster has committed so much. */
  public void witnessCommit(Sighting committed) {
    witness(ANY_VOTER, committed);
  }

  public synchronized void witness(String id, Sighting durable) {
    // Taking it out first keeps the ids in the order in which they were last heard of.
    Sighting before = seen.remove(id);
    seen.put(id, before == null ? durable : Collections.max(List.of(before, durable)));
    if (seen.size() > MAX_REMEMBERED_IDS) {
      seen.remove(seen.keySet().iterator().next());
    }
  }

  public synchronized Map<String, Sighting> seen() {
    return new LinkedHashMap<>(seen);
  }

  /**
   * Whom to ask, in this order: the voters, and then a few of the peers that the user gave, who may
   * be the whole cluster. Each group is shuffled, and this node is left out.
   */
  public List<Address> contacts() {
    List<Address> voting = reputedVoters();
    Stream<Address> rest =
        shuffledOthers(config.peers()).stream().filter(peer -> !voting.contains(peer));
    return Stream.concat(voting.stream(), rest.limit(MAX_OTHER_CONTACTS)).toList();
  }

  private List<Address> shuffledOthers(Collection<Address> nodes) {
    List<Address> others = new ArrayList<>(Set.copyOf(nodes));
    others.remove(config.self());
    Collections.shuffle(others);
    return others;
  }

  /** Asks all of these nodes at once, and returns the answers of those that are not strangers. */
  public List<PeerState> greet(Collection<Address> nodes) throws InterruptedException {
    return greet(nodes, PATIENCE);
  }

  public List<PeerState> greet(Collection<Address> nodes, Duration patience)
      throws InterruptedException {
    return survey(nodes, patience).answers();
  }

  public Survey survey(Collection<Address> nodes) throws InterruptedException {
    return survey(nodes, PATIENCE);
  }

  private Survey survey(Collection<Address> nodes, Duration patience) throws InterruptedException {
    var greeting = new Request.Greet(group(), voters());
    Map<Address, CompletableFuture<PeerState>> calls = new LinkedHashMap<>();
    nodes.stream()
        .distinct()
        .filter(node -> !node.equals(config.self()))
        .forEach(node -> calls.put(node, rpc.call(node, greeting, PeerState.class, patience)));
    List<PeerState> answers = new ArrayList<>();
    List<Address> silent = new ArrayList<>();
    for (Map.Entry<Address, CompletableFuture<PeerState>> call : calls.entrySet()) {
      try {
        answers.add(call.getValue().get());
      } catch (ExecutionException e) {
        silent.add(call.getKey());
        LOG.debug("No answer to a greeting", e);
      }
    }
    UUID own = group();
    answers.removeIf(peer -> own != null && peer.group() != null && !own.equals(peer.group()));
    answers.stream()
        .filter(peer -> peer.standing() == Standing.VOTING)
        .forEach(peer -> witness(peer.id(), peer.durable()));
    return new Survey(answers, silent);
  }

  /** Writes what has changed. A failure loses only evidence, so it stops nothing. */
  public void save() {
    synchronized (saving) {
      var now = new Stored(group(), voters(), seen());
      if (now.group() != null && !now.equals(saved)) {
        try {
          CheckedFile.write(file, Codec.encode(now));
          saved = now;
        } catch (IOException e) {
          LOG.debug("Could not write {}", file, e);
        }
      }
    }
  }
}
