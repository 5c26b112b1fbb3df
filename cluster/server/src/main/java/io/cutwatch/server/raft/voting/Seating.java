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
  private final Set<Address> leavers = new HashSet<>();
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
      (leaving.contains(member.name()) ? leavers : staying).add(node);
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

  /** The live members that may take a free seat, or that of a leaving voter. */
  public List<Address> successors(List<Address> voters) {
    if (withoutLeavers(voters).size() >= wanted) {
      return List.of();
    }
    return staying.stream()
        .filter(node -> !voters.contains(node) && !dead.test(node))
        .filter(node -> hasRoomInItsZone(node, voters))
        .toList();
  }

  /**
   * The voters that stay if the applicant gets a seat. Nothing if it is to have none. The leader is
   * left out only if it is leaving.
   */
  public Optional<List<Address>> beside(Address applicant, List<Address> voters, Address leader) {
    List<Address> rest = new ArrayList<>(voters);
    Map<String, Long> seated = liveByZone(withoutLeavers(voters));
    long inItsZone = 1 + seated.getOrDefault(zoneOf(applicant), 0L);
    if (!staying.contains(applicant) || !hasRoomInItsZone(applicant, voters)) {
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
    Stream<Address> leaving =
        voters.stream()
            .filter(leavers::contains)
            .sorted(
                Comparator.comparing((Address voter) -> !zoneOf(voter).equals(zoneOf(applicant)))
                    .thenComparing(leader::equals));
    Optional<Address> displaced =
        Stream.of(voters.stream().filter(dead), leaving, crowded).flatMap(each -> each).findFirst();
    displaced.ifPresent(rest::remove);
    return displaced.map(any -> rest);
  }

  private boolean hasRoomInItsZone(Address applicant, List<Address> voters) {
    return !byZone
        || liveByZone(withoutLeavers(voters)).getOrDefault(zoneOf(applicant), 0L) < wanted / 2;
  }

  /** Seated alone, the applicant would give its zone half of voters that now outlive any zone. */
  boolean needsPartner(Address applicant, List<Address> voters) {
    List<Address> more = Stream.concat(voters.stream(), Stream.of(applicant)).toList();
    return staying.contains(applicant)
        && more.size() < wanted
        && outliveAnyZone(voters)
        && !outliveAnyZone(more);
  }

  /** A leave may be refused or take hours, so the voters become fewer only at its end. */
  boolean awaitsALeave(List<Address> voters) {
    return !byZone && voters.stream().anyMatch(leavers::contains);
  }

  /** The voters that stay, spread over the zones, if there are more than are wanted. */
  Optional<List<Address>> fewer(List<Address> voters, Address leader) {
    // The founders vote before they are members.
    if (voters.size() <= wanted
        || !staying.contains(leader)
        || !(byZone || staying.containsAll(withoutLeavers(voters)))) {
      return Optional.empty();
    }
    List<Address> kept = new ArrayList<>(List.of(leader));
    while (kept.size() < wanted) {
      Map<String, Long> seated = liveByZone(kept);
      Optional<Address> next =
          voters.stream()
              .filter(
                  voter -> staying.contains(voter) && !dead.test(voter) && !kept.contains(voter))
              .filter(voter -> !byZone || !seated.containsKey(zoneOf(voter)))
              .min(Comparator.comparing(voter -> seated.getOrDefault(zoneOf(voter), 0L)));
      if (next.isEmpty()) {
        return Optional.empty();
      }
      kept.add(next.get());
    }
    return Optional.of(kept);
  }

  private List<Address> withoutLeavers(List<Address> voters) {
    return voters.stream().filter(voter -> !leavers.contains(voter)).toList();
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
