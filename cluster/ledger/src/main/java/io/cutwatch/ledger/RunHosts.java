package io.cutwatch.ledger;

import static io.cutwatch.wire.HostId.UNKNOWN_SPOOL;

import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The hosts of a run. Each spool under a name stands for itself, since only its own shipper can say
 * that it holds no more. The fields are a stored format.
 */
final class RunHosts {
  /** Where a spool stands with the run. Of two that prove to be one spool, the later counts. */
  enum State {
    /** Awaited because its shipper is registered. Retiring excuses it. */
    REGISTERED,
    /**
     * Awaited because the user named its host, which must be heard from after the finish. While no
     * spool is known under the name, any will do.
     */
    NAMED,
    CONFIRMED,
    ABANDONED;

    boolean awaited() {
      return this == REGISTERED || this == NAMED;
    }
  }

  private final Map<String, Map<Long, State>> byName = new TreeMap<>();

  /** Takes a host from a catalog before version 6, which knew no spools. */
  void restore(String name, State state) {
    spoolsOf(name).put(UNKNOWN_SPOOL, state);
  }

  /** Returns whether that changed anything. */
  boolean name(String name) {
    Map<Long, State> spools = spoolsOf(name);
    if (spools.isEmpty()) {
      spools.put(UNKNOWN_SPOOL, State.NAMED);
      return true;
    }
    boolean changed = spools.containsValue(State.REGISTERED);
    spools.replaceAll((spool, state) -> state == State.REGISTERED ? State.NAMED : state);
    return changed;
  }

  /**
   * Gives a spool the places of its earlier ids, and one that the user has kept for its name.
   *
   * @param joins whether it takes part even if it has no such place
   */
  void register(HostId host, List<Long> earlierSpools, boolean joins) {
    Map<Long, State> spools = spoolsOf(host.name());
    List<Long> ids = new ArrayList<>(earlierSpools);
    ids.add(host.spool());
    if (isKeptForAny(spools)) {
      ids.add(UNKNOWN_SPOOL);
    }
    List<State> places = new ArrayList<>(joins ? List.of(State.REGISTERED) : List.of());
    ids.stream().filter(spools::containsKey).forEach(id -> places.add(spools.remove(id)));
    if (places.isEmpty()) {
      byName.remove(host.name(), Map.of());
    } else {
      spools.put(host.spool(), Collections.max(places));
    }
  }

  boolean isNamed(String name) {
    return known(name).containsValue(State.NAMED);
  }

  /** Lets a spool go before the finish. */
  void release(HostId host) {
    Map<Long, State> spools = spoolsOf(host.name());
    if (spools.remove(host.spool(), State.NAMED) && !spools.containsValue(State.NAMED)) {
      spools.put(UNKNOWN_SPOOL, State.NAMED);
    }
    spools.remove(host.spool(), State.REGISTERED);
    byName.remove(host.name(), Map.of());
  }

  boolean awaits(HostId host) {
    return !placesOf(host).isEmpty();
  }

  /** A place that is kept for any spool of its name does not count. */
  boolean awaitsExactly(HostId host) {
    return awaitedSpools(host.name()).contains(host.spool());
  }

  /** Returns whether it was awaited. */
  boolean confirm(HostId host) {
    List<Long> places = placesOf(host);
    places.forEach(spool -> spoolsOf(host.name()).put(spool, State.CONFIRMED));
    return !places.isEmpty();
  }

  /**
   * Gives up the awaited spools under a name whose shippers are away. If none is, it gives up all,
   * unless this is a repeat. Returns them.
   */
  List<HostId> abandon(String run, String name, List<Long> connected) {
    if (known(name).isEmpty()) {
      throw new BadInputException("run \"" + run + "\" has no host \"" + name + '"');
    }
    List<Long> awaited = awaitedSpools(name);
    if (awaited.isEmpty() && !known(name).containsValue(State.ABANDONED)) {
      throw new BadInputException(
          "host \"" + name + "\" has listed its histories; abandon those that will never arrive");
    }
    List<Long> away = awaited.stream().filter(spool -> !connected.contains(spool)).toList();
    boolean repeat = known(name).containsValue(State.ABANDONED);
    List<Long> lost = away.isEmpty() && !repeat ? awaited : away;
    lost.forEach(spool -> spoolsOf(name).put(spool, State.ABANDONED));
    return lost.stream().map(spool -> new HostId(name, spool)).toList();
  }

  List<HostId> awaited() {
    return byName.keySet().stream()
        .flatMap(name -> awaitedSpools(name).stream().map(spool -> new HostId(name, spool)))
        .toList();
  }

  Stream<String> confirmedNames() {
    return byName.keySet().stream().filter(name -> known(name).containsValue(State.CONFIRMED));
  }

  boolean awaitsName(String name) {
    return !awaitedSpools(name).isEmpty();
  }

  /** The awaited spools for which this host may speak. */
  private List<Long> placesOf(HostId host) {
    boolean any = isKeptForAny(known(host.name()));
    return awaitedSpools(host.name()).stream()
        .filter(spool -> spool == host.spool() || (any && spool == UNKNOWN_SPOOL))
        .toList();
  }

  boolean isKeptForAny(HostId place) {
    return place.spool() == UNKNOWN_SPOOL && isKeptForAny(known(place.name()));
  }

  private static boolean isKeptForAny(Map<Long, State> spools) {
    return spools.get(UNKNOWN_SPOOL) == State.NAMED;
  }

  private List<Long> awaitedSpools(String name) {
    return known(name).entrySet().stream()
        .filter(spool -> spool.getValue().awaited())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<Long, State> known(String name) {
    return byName.getOrDefault(name, Map.of());
  }

  private Map<Long, State> spoolsOf(String name) {
    return byName.computeIfAbsent(name, absent -> new TreeMap<>());
  }
}
