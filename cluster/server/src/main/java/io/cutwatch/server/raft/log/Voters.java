package io.cutwatch.server.raft.log;

import io.cutwatch.wire.Address;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.RaftConfiguration;

/**
 * A Raft configuration.
 *
 * @param previous empty except during a change, when a quorum needs a majority of both lists
 */
public record Voters(List<Seat> current, List<Seat> previous) {
  public static final Voters NONE = new Voters(List.of(), List.of());

  public static Voters of(RaftConfiguration configuration) {
    return new Voters(
        configuration.getCurrentPeers().stream().map(Seat::of).toList(),
        configuration.getPreviousPeers().stream().map(Seat::of).toList());
  }

  public LogEntryProto toEntry(Position position) {
    var configuration = RaftConfigurationProto.newBuilder();
    current.forEach(seat -> configuration.addPeers(seat.toPeer().getRaftPeerProto()));
    previous.forEach(seat -> configuration.addOldPeers(seat.toPeer().getRaftPeerProto()));
    return LogEntryProto.newBuilder()
        .setTerm(position.term())
        .setIndex(position.index())
        .setConfigurationEntry(configuration)
        .build();
  }

  public List<Seat> all() {
    return Stream.concat(current.stream(), previous.stream()).distinct().toList();
  }

  public List<Address> addresses() {
    return all().stream().map(Seat::address).distinct().toList();
  }

  /** The nodes that this change leaves with no vote. */
  public Stream<Address> outgoing() {
    List<Address> staying = current.stream().map(Seat::address).toList();
    return previous.stream().map(Seat::address).filter(node -> !staying.contains(node));
  }

  public Optional<Seat> find(String id) {
    return find(current, id).or(() -> find(previous, id));
  }

  private static Optional<Seat> find(List<Seat> seats, String id) {
    for (Seat seat : seats) {
      if (seat.id().equals(id)) {
        return Optional.of(seat);
      }
    }
    return Optional.empty();
  }

  public boolean isQuorum(Set<String> ids) {
    return isMajority(current, ids) && (previous.isEmpty() || isMajority(previous, ids));
  }

  private static boolean isMajority(List<Seat> seats, Set<String> ids) {
    return 2 * seats.stream().filter(seat -> ids.contains(seat.id())).count() > seats.size();
  }
}
