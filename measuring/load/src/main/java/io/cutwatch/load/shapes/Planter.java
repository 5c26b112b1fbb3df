package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Workload;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Makes a manager's plants. A free key is granted to holders that must not have it together. They
 * are told to let go only when all have locked, and until then each holds the lock or is silent, so
 * none starts after another's end. All other holders of the key come before all or after all, and
 * no instance is planted twice, so this is the instance's only match.
 */
final class Planter {
  /** A holder, and the flag that it is to raise. */
  record Grant(int holder, int flag) {}

  private static final int NONE = -1;

  private record Instance(int rank, Set<Grant> grants) {}

  private static final class Plant {
    final List<Grant> grants;
    int locked;

    Plant(List<Grant> grants) {
      this.grants = grants;
    }
  }

  private final Workload workload;
  private final Mail mail;
  private final double quota;
  private final double phase;
  private final Set<Instance> planted = new HashSet<>();
  private final Map<Integer, Plant> underWay = new HashMap<>();
  private int silentRank = NONE;

  /** It makes this share of the workload's plants, evenly over the window. */
  Planter(Workload workload, Mail mail, double share) {
    this.workload = workload;
    this.mail = mail;
    quota = workload.plants() * share;
    phase = mail.random().nextDouble();
  }

  boolean isDue(long nowMicros) {
    double elapsed = (nowMicros / 1000.0 - workload.warmUpMillis()) / workload.windowMillis();
    return elapsed >= 0 && elapsed < 1 && planted.size() < (int) (quota * elapsed + phase);
  }

  /** Whether the holders of one of its plants may be silent now. */
  boolean isSilencing() {
    return silentRank != NONE;
  }

  /**
   * All holders have answered. Only now is a silence surely over, since relays reorder messages.
   */
  void freed(int rank) {
    if (rank == silentRank) {
      silentRank = NONE;
    }
  }

  /** Returns false, and does nothing, if this instance has had its match. */
  boolean plant(int rank, List<Grant> grants, boolean silent) {
    if (!planted.add(new Instance(rank, Set.copyOf(grants)))) {
      return false;
    }
    if (silent) {
      silentRank = rank;
    }
    underWay.put(rank, new Plant(grants));
    Kind kind = silent ? Kind.LOCK_AND_HUSH : Kind.LOCK_AND_HOLD;
    grants.forEach(grant -> mail.send(grant.holder(), kind, rank, grant.flag(), planted.size()));
    return true;
  }

  /** Plants on two holders at random, unless they are the same or have had their match. */
  boolean plantAnyTwo(int rank, int flag) {
    Grant first = new Grant(mail.anyHolder(), flag);
    Grant second = new Grant(mail.anyHolder(), flag);
    return !first.equals(second) && plant(rank, List.of(first, second), false);
  }

  void locked(int rank) {
    Plant plant = Objects.requireNonNull(underWay.get(rank));
    if (++plant.locked == plant.grants.size()) {
      underWay.remove(rank);
      plant.grants.forEach(grant -> mail.send(grant.holder(), Kind.LET_GO, rank, grant.flag(), 0));
    }
  }
}
