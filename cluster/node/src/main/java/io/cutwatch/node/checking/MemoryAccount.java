package io.cutwatch.node.checking;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Divides a fixed amount of memory among the open checkers of a node. Each has a floor, and a part
 * of the rest by its {@link CacheWeight}. A checker that is not admitted waits, and may then insist
 * on a turn. Thread-safe.
 */
public final class MemoryAccount {
  /** With less, a checker would do little but read its scratch file. */
  static final long LEAST_BYTES = 2L << 20;

  /** What a checker needs beside its caches: for itself, and for each process. */
  private static final long OVERHEAD_BYTES = 3_584L << 10;

  private static final long OVERHEAD_PER_PROCESS_BYTES = 4L << 10;

  /** More than this holds nothing that a search comes back to. */
  private static final long MOST_PER_PROCESS_BYTES = 640L << 10;

  /** However few a run's processes, they may be very busy. */
  private static final int LEAST_WEIGHT = 600;

  /** {@link #OVERHEAD_BYTES} cover the matchers of so many watches. */
  private static final int FREE_MATCHERS = 32;

  final long heapBytes;
  final HeapInquest inquest;
  private final long totalBytes;

  /**
   * What one run's processes and declarations may be charged. Its store and ledger take half as
   * much again.
   */
  private final long largestRunBytes;

  /** Runs that grow once they are admitted may pass the total, but not this. */
  private final long ceilingBytes;

  private final FairPool termPool = new FairPool();
  private final FairPool matcherPool = new FairPool();
  private final Set<Grant> admitted = new LinkedHashSet<>();
  private final Set<Grant> waiting = new LinkedHashSet<>();
  private final Set<Grant> coveting = new LinkedHashSet<>();
  private final Set<Grant> borrowers = new LinkedHashSet<>();

  /** {@code totalBytes} are for caches. The watches themselves may take half as much again. */
  public MemoryAccount(long totalBytes) {
    this(totalBytes, 2 * totalBytes, HeapInquest.none());
  }

  MemoryAccount(long totalBytes, long heapBytes, HeapInquest inquest) {
    this.heapBytes = heapBytes;
    this.inquest = inquest;
    this.totalBytes = totalBytes;
    largestRunBytes = heapBytes / 2;
    ceilingBytes = heapBytes / 16 * 9;
    termPool.resize(totalTerms(), totalTerms());
    divide();
  }

  /** For a JVM that is a node, and nothing else. The collector needs the rest. */
  public static MemoryAccount ofNode() {
    return new MemoryAccount(
        Runtime.getRuntime().maxMemory() / 2,
        Runtime.getRuntime().maxMemory(),
        HeapInquest.OF_THIS_JVM);
  }

  /** For a JVM that has other work too. */
  public static MemoryAccount ofGuest() {
    return new MemoryAccount(
        Runtime.getRuntime().maxMemory() / 3, Runtime.getRuntime().maxMemory(), HeapInquest.none());
  }

  /** {@code changed} is called, on any thread, when the grant's size has. It must not block. */
  Grant newGrant(Runnable changed) {
    return new Grant(changed);
  }

  /** Whether a resting checker wants room, even if no idle one can make it. */
  synchronized boolean isRoomCoveted() {
    return !coveting.isEmpty();
  }

  private long admittedFloorBytes() {
    return admitted.stream().mapToLong(Grant::floorBytes).sum();
  }

  private long totalTerms() {
    return heapBytes / WatchSizes.HEAP_BYTES_PER_TERM;
  }

  /** Matchers take from the caches, but leave them an eighth. The floors leave matchers as much. */
  private long matcherRoom(long bytesAboveFloors) {
    long eighth = totalBytes / 8;
    return Math.max(eighth, bytesAboveFloors - eighth);
  }

  private void divide() {
    admit();
    long leftBytes = totalBytes - admittedFloorBytes();
    matcherPool.resize(matcherRoom(leftBytes), Math.max(totalBytes / 8, leftBytes));
    leftBytes -= admitted.stream().mapToLong(grant -> grant.matchers.held()).sum();
    long perWeight =
        Math.max(0, leftBytes) / Math.max(1, admitted.stream().mapToLong(Grant::weight).sum());
    for (Grant grant : admitted) {
      grant.offer(LEAST_BYTES + grant.weight() * Math.min(MOST_PER_PROCESS_BYTES, perWeight));
    }
    wakeThoseToReview();
  }

  private void wakeThoseToReview() {
    admitted.stream().filter(Grant::shouldReserveAgain).forEach(grant -> grant.changed.run());
  }

  /**
   * Admits those that fit, in the order in which they asked, but none ahead of one that insists.
   */
  private void admit() {
    long leftBytes = totalBytes - admittedFloorBytes();
    long lackingBytes = 0;
    for (Grant next : waiting.stream().sorted(Comparator.comparing(g -> !g.insists)).toList()) {
      if (next.floorBytes() <= leftBytes || admitted.isEmpty()) {
        leftBytes -= next.floorBytes();
        admitted.add(next);
        waiting.remove(next);
      } else if (next.insists) {
        lackingBytes = next.floorBytes() - leftBytes;
        break;
      }
    }
    for (Grant longestIn : admitted) {
      longestIn.askToGiveWay(lackingBytes > 0);
      lackingBytes -= longestIn.floorBytes();
    }
  }

  /**
   * Shares out the terms that no watch has, first to those who need all that they ask. The others
   * can take turns, so they share only half of the rest.
   */
  private void lend() {
    long left = termPool.free();
    for (Grant grant : borrowers) {
      left -= grant.needsAll ? grant.lendUpTo(left) : 0;
    }
    List<Grant> modestFirst =
        borrowers.stream()
            .filter(grant -> !grant.needsAll)
            .sorted(Comparator.comparingLong(grant -> grant.wantedTerms))
            .toList();
    left /= 2;
    for (int i = 0; i < modestFirst.size(); i++) {
      left -= modestFirst.get(i).lendUpTo(left / (modestFirst.size() - i));
    }
  }

  /** One checker's part. */
  final class Grant {
    private final Runnable changed;
    private int processes;
    private int busyProcesses;
    private long declaredBytes;
    private final FairPool.Part terms = termPool.new Part();
    private final FairPool.Part matchers = matcherPool.new Part();
    private boolean insists;
    private volatile boolean idle;
    private long covetedTerms;
    private long covetedBytes;
    private volatile boolean shouldGiveWay;
    private long wantedTerms;
    private boolean needsAll;
    private volatile long lentTerms;
    private volatile long bytes;

    private Grant(Runnable changed) {
      this.changed = changed;
    }

    /** For the checker's caches. It is 0 unless the checker is admitted. */
    long bytes() {
      return bytes;
    }

    /** All the heap that its checker may hold. */
    long chargedBytes() {
      synchronized (MemoryAccount.this) {
        long termBytes = (terms.held() + lentTerms) * WatchSizes.HEAP_BYTES_PER_TERM / 4;
        return bytes + floorBytes() + matchers.held() + termBytes;
      }
    }

    /** Asks to be admitted, or says that the run has grown. */
    void ask(int processCount, int cacheWeight) {
      synchronized (MemoryAccount.this) {
        boolean grew = processCount != processes || cacheWeight != busyProcesses;
        processes = processCount;
        busyProcesses = cacheWeight;
        if (isTooLarge()) {
          waiting.remove(this);
          divide();
        } else if ((!admitted.contains(this) && waiting.add(this)) || grew) {
          divide();
        }
      }
    }

    /** It has waited long enough: those that have been in longest are to make room. */
    void insist() {
      synchronized (MemoryAccount.this) {
        if (!insists && waiting.contains(this)) {
          insists = true;
          divide();
        }
      }
    }

    /** Whether another checker insists on this one's memory. */
    boolean shouldGiveWay() {
      return shouldGiveWay;
    }

    private void askToGiveWay(boolean asked) {
      if (asked != shouldGiveWay) {
        shouldGiveWay = asked;
        changed.run();
      }
    }

    /** Says how much the flag names and peers of its run take. */
    void declare(long heapBytes) {
      synchronized (MemoryAccount.this) {
        declaredBytes = heapBytes;
        divide();
      }
    }

    /** Whether its run is too large for this heap, even if it had all of it. */
    boolean isTooLarge() {
      synchronized (MemoryAccount.this) {
        return runBytes() > largestRunBytes;
      }
    }

    /** Whether a checker that has just grown must close, and wait to be admitted again. */
    boolean isOverdrawn() {
      synchronized (MemoryAccount.this) {
        return isTooLarge() || (admitted.size() > 1 && admittedFloorBytes() > ceilingBytes);
      }
    }

    /**
     * Replaces its {@link WatchSizes terms} by those of each of these watches that fits, in their
     * order, and returns which do. It keeps none for one that must wait, or runs could starve each
     * other.
     */
    BitSet reserveTerms(long... sizes) {
      return reserve(sizes, new long[sizes.length], sizes.length);
    }

    /**
     * The same for watches that also need so many bytes for their matchers. Only the first {@code
     * needed} may take memory from other runs.
     */
    BitSet reserve(long[] sizes, long[] matcherSizes, int needed) {
      synchronized (MemoryAccount.this) {
        long mostTerms = terms.ask(Arrays.copyOf(sizes, needed));
        long mostBytes =
            matchers.ask(
                Arrays.stream(matcherSizes, 0, needed)
                    .filter(size -> size > 0)
                    .skip(FREE_MATCHERS)
                    .toArray());
        long termSum = 0;
        long byteSum = 0;
        var fitting = new BitSet();
        for (int i = 0, count = 0; i < sizes.length; i++) {
          long matcher = count < FREE_MATCHERS ? 0 : matcherSizes[i];
          if (termSum + sizes[i] > mostTerms) {
            terms.await(termSum + sizes[i]);
          } else if (byteSum + matcher > mostBytes) {
            matchers.await(byteSum + matcher);
          } else {
            fitting.set(i);
            count += matcherSizes[i] > 0 ? 1 : 0;
            termSum += sizes[i];
            byteSum += matcher;
          }
        }
        terms.hold(termSum);
        matchers.hold(byteSum);
        divide();
        lend();
        return fitting;
      }
    }

    /** Asks for so many terms in all for ended armings. Any run's watches may take them back. */
    void borrowTerms(long wanted, boolean needsAllAtOnce) {
      synchronized (MemoryAccount.this) {
        wantedTerms = wanted;
        needsAll = needsAllAtOnce;
        if (wanted > 0) {
          borrowers.add(this);
        } else {
          borrowers.remove(this);
          lentTerms = 0;
        }
        lend();
      }
    }

    private long lendUpTo(long most) {
      long lent = Math.min(wantedTerms, most);
      if (lent != lentTerms) {
        lentTerms = lent;
        changed.run();
      }
      return lent;
    }

    long lentTerms() {
      return lentTerms;
    }

    /** Whether a watch that waits would now fit, or it holds what another run is owed. */
    boolean shouldReserveAgain() {
      synchronized (MemoryAccount.this) {
        return terms.couldHaveMore()
            || matchers.couldHaveMore()
            || terms.hasTooMuch()
            || matchers.hasTooMuch();
      }
    }

    /** Once it has given all back, this says whether more of its watches would fit than do now. */
    BooleanSupplier roomForMore() {
      synchronized (MemoryAccount.this) {
        covetedTerms = terms.wanted();
        covetedBytes = wantedMatcherBytes();
        return () -> hasRoomWithout(grant -> false);
      }
    }

    /** Whether there would be {@link #roomForMore} once those checkers had closed. */
    private boolean hasRoomWithout(Predicate<Grant> closing) {
      synchronized (MemoryAccount.this) {
        long termCount = termPool.unclaimed();
        long matcherBytes = matcherPool.unclaimed();
        long leftBytes = totalBytes - admittedFloorBytes();
        long freedFloorBytes = 0;
        for (Grant grant : admitted) {
          if (closing.test(grant)) {
            termCount += grant.terms.claimed();
            matcherBytes += grant.matchers.claimed();
            freedFloorBytes += grant.floorBytes();
          }
        }
        matcherBytes += matcherRoom(leftBytes + freedFloorBytes) - matcherRoom(leftBytes);
        return Math.max(0, termCount) >= covetedTerms && Math.max(0, matcherBytes) >= covetedBytes;
      }
    }

    /** Says whether its checker would rest if its memory were {@link #isCoveted coveted}. */
    void setIdle(boolean wouldRest) {
      idle = wouldRest;
    }

    /** Whether there would be {@link #roomForMore} once every checker had closed. */
    boolean couldHaveMoreAlone() {
      synchronized (MemoryAccount.this) {
        return terms.wanted() <= totalTerms() && wantedMatcherBytes() <= matcherRoom(totalBytes);
      }
    }

    private long wantedMatcherBytes() {
      return matchers.waits() ? matchers.wanted() + floorBytes() : matchers.held();
    }

    /** Says whether it wants idle checkers to rest, although it asks for nothing itself. */
    void covet(boolean wantsRoom) {
      synchronized (MemoryAccount.this) {
        if (wantsRoom) {
          coveting.add(this);
        } else {
          coveting.remove(this);
        }
      }
    }

    void giveBack() {
      synchronized (MemoryAccount.this) {
        admitted.remove(this);
        waiting.remove(this);
        bytes = 0;
        insists = false;
        shouldGiveWay = false;
        borrowTerms(0, false);
        reserveTerms();
      }
    }

    /** Whether another checker waits for memory that this one could leave to it. */
    boolean isCoveted() {
      synchronized (MemoryAccount.this) {
        return !waiting.isEmpty()
            || coveting.stream().anyMatch(g -> g != this && isInTheWayOf(g))
            || admitted.stream().anyMatch(g -> g != this && g.hasWaitingWatch());
      }
    }

    /** A rest makes timed matches late, so the largest go first, and none goes in vain. */
    private boolean isInTheWayOf(Grant resting) {
      long size = chargedBytes();
      return resting.hasRoomWithout(g -> g.idle)
          && !(admitted.contains(this)
              && resting.hasRoomWithout(g -> g.idle && g.chargedBytes() > size));
    }

    private long floorBytes() {
      return LEAST_BYTES + OVERHEAD_BYTES + runBytes();
    }

    private long runBytes() {
      return OVERHEAD_PER_PROCESS_BYTES * processes + declaredBytes;
    }

    private boolean hasWaitingWatch() {
      return terms.waits() || matchers.waits();
    }

    private long weight() {
      return Math.max(LEAST_WEIGHT, busyProcesses);
    }

    /** Resizing has a cost, so a grant falls by more than it must, and rises only by much. */
    private void offer(long fairBytes) {
      if (fairBytes < bytes || fairBytes > bytes + bytes / 4) {
        bytes = bytes == 0 ? fairBytes : Math.max(LEAST_BYTES, fairBytes - fairBytes / 8);
        changed.run();
      }
    }
  }
}
