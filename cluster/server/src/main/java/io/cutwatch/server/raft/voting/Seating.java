package io.cutwatch.server.raft.voting;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Member;
import io.cutwatch.wire.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who should vote. While three zones are up, the voters outside any one of them are to be a
 * majority. A member with no zone is a zone of its own.
 */
public final class Seating {
  static final int FEW_VOTERS = 3;
  private static final int MANY_VOTERS = 5;

  private final Map<Address, String> namedZones = new HashMap<>();
  private final Set<Address> staying = new HashSet<>();
  private final Predicate<Address> dead;
  private final boolean byZone;
  private final int wanted;

  Seating(List<Member> members, Set<String> leaving, Predicate<Address> dead) {
    this.dead = dead;
    for (Member member : members) {
      Address node = Address.parse(member.name());
      if (!member.zone().isEmpty()) {
        namedZones.put(node, member.zone());
      }
      if (!leaving.contains(member.name())) {
        staying.add(node);
      }
    }
    Collection<Long> sizes = liveByZone(staying).values();
    byZone = !namedZones.isEmpty() && sizes.size() >= FEW_VOTERS;
    long seatable = sizes.stream().mapToLong(size -> Math.min(size, MANY_VOTERS / 2)).sum();
    wanted = wantedOf(byZone ? (int) seatable : staying.size());
  }

  /** As if every member were alive. Only the leader knows better. */
  public static Seating of(LedgerView view) {
    return of(view, node -> false);
  }

  public static Seating of(LedgerView view, Predicate<Address> dead) {
    return new Seating(view.members(), view.leaving(), dead);
  }

  public static int wantedOf(int members) {
    return members >= MANY_VOTERS ? MANY_VOTERS : FEW_VOTERS;
  }

  /** Whether no seat is free, or no member is left to take one. */
  public boolean areEnough(int voters) {
    return voters >= Math.min(wanted, staying.size());
  }

  /** The live members that may take a free seat. */
  public List<Address> successors(List<Address> voters, Address leader) {
    if (areEnough(voters.size())) {
      return List.of();
    }
    return staying.stream()
        .filter(node -> !voters.contains(node) && !dead.test(node))
        .filter(node -> beside(node, voters, leader).isPresent())
        .toList();
  }

  /** The voters that stay if the applicant gets a seat. Nothing if it is to have none. */
  public Optional<List<Address>> beside(Address applicant, List<Address> voters, Address leader) {
    List<Address> rest = new ArrayList<>(voters);
    Map<String, Long> seated = liveByZone(voters);
    long inItsZone = 1 + seated.getOrDefault(zoneOf(applicant), 0L);
    if (!staying.contains(applicant) || (byZone && inItsZone > wanted / 2)) {
      return Optional.empty();
    }
    if (voters.size() < wanted) {
      return Optional.of(rest);
    }
    Stream<Address> crowded =
        voters.stream()
            .filter(voter -> !voter.equals(leader))
            .filter(voter -> seated.getOrDefault(zoneOf(voter), 0L) > inItsZone)
            .sorted(Comparator.comparing(voter -> -seated.getOrDefault(zoneOf(voter), 0L)));
    Optional<Address> displaced = Stream.concat(voters.stream().filter(dead), crowded).findFirst();
    displaced.ifPresent(rest::remove);
    return displaced.map(any -> rest);
  }

  /** Seated alone, the applicant would give its zone half of voters that now outlive any zone. */
  boolean needsPartner(Address applicant, List<Address> voters) {
    List<Address> more = Stream.concat(voters.stream(), Stream.of(applicant)).toList();
    return staying.contains(applicant)
        && more.size() < wanted
        && outliveAnyZone(voters)
        && !outliveAnyZone(more);
  }

  /** One voter from each of three zones, if the zones have too few members for more. */
  Optional<List<Address>> fewer(List<Address> voters, Address leader) {
    Set<String> zones = new HashSet<>();
    List<Address> kept =
        Stream.concat(Stream.of(leader), voters.stream())
            .filter(voter -> staying.contains(voter) && !dead.test(voter))
            .filter(voter -> zones.add(zoneOf(voter)))
            .limit(wanted)
            .toList();
    boolean due = byZone && voters.size() > wanted;
    return Optional.of(kept).filter(all -> due && all.size() == wanted && all.contains(leader));
  }

  private boolean outliveAnyZone(List<Address> voters) {
    Collection<Long> sizes = liveByZone(voters).values();
    long live = sizes.stream().mapToLong(size -> size).sum();
    return sizes.stream().allMatch(size -> 2 * (live - size) > voters.size());
  }

  private Map<String, Long> liveByZone(Collection<Address> nodes) {
    return nodes.stream().filter(dead.negate()).collect(groupingBy(this::zoneOf, counting()));
  }

  private String zoneOf(Address node) {
    return namedZones.getOrDefault(node, node.toString());
  }
}
