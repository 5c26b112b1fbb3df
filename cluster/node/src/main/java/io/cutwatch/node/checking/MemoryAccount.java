package io.cutwatch.node.checking;

import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Divides a fixed amount of memory among the open checkers of a node. Each has a floor, and a part
 * of the rest by its {@link CacheWeight}. A checker that is not admitted waits. Thread-safe.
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

  private static final long NOT_WAITING = Long.MAX_VALUE;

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

  private long termsLeft;
  private final Set<Grant> admitted = new LinkedHashSet<>();
  private final Set<Grant> waiting = new LinkedHashSet<>();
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
    termsLeft = heapBytes / WatchSizes.HEAP_BYTES_PER_TERM;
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

  private long admittedFloorBytes() {
    return admitted.stream().mapToLong(Grant::floorBytes).sum();
  }

  /** Matchers take from the caches, but leave an eighth, so that further runs can be admitted. */
  private long matcherRoom() {
    return totalBytes / 8 * 7 - admittedFloorBytes();
  }

  private void wakeThoseWithRoom() {
    admitted.stream().filter(Grant::couldHaveMoreTerms).forEach(other -> other.changed.run());
  }

  /** Admits those that fit, in the order in which they asked, and then shares out the rest. */
  private void divide() {
    long leftBytes = totalBytes - admittedFloorBytes();
    for (var queue = waiting.iterator(); queue.hasNext(); ) {
      Grant next = queue.next();
      if (next.floorBytes() <= leftBytes || admitted.isEmpty()) {
        leftBytes -= next.floorBytes();
        admitted.add(next);
        queue.remove();
      }
    }
    long perWeight =
        Math.max(0, leftBytes) / Math.max(1, admitted.stream().mapToLong(Grant::weight).sum());
    for (Grant grant : admitted) {
      grant.offer(LEAST_BYTES + grant.weight() * Math.min(MOST_PER_PROCESS_BYTES, perWeight));
    }
  }

  /**
   * Shares out the terms that no watch has, first to those who need all that they ask. The others
   * can take turns, so they share only half of the rest.
   */
  private void lend() {
    long left = termsLeft;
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
    private long matcherBytes;
    private long terms;

    /** As {@link #awaitedTerms}, for a watch whose matcher had no room. */
    private long awaitedMatcherBytes = NOT_WAITING;

    /** With so many terms free, a watch that had to wait would fit. */
    private long awaitedTerms = NOT_WAITING;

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
        return bytes + floorBytes() + (terms + lentTerms) * WatchSizes.HEAP_BYTES_PER_TERM / 4;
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
        } else if ((!admitted.contains(this) && waiting.add(this)) || grew) {
          divide();
        }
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
      return reserve(sizes, new long[sizes.length]);
    }

    /** The same for watches that also need so many bytes for their matchers. */
    BitSet reserve(long[] sizes, long[] matchers) {
      synchronized (MemoryAccount.this) {
        long before = terms;
        long bytesBefore = matcherBytes;
        termsLeft += terms;
        terms = 0;
        matcherBytes = 0;
        long room = matcherRoom();
        awaitedMatcherBytes = NOT_WAITING;
        long leastLacking = NOT_WAITING;
        var fitting = new BitSet();
        for (int i = 0, count = 0; i < sizes.length; i++) {
          long matcher = count < FREE_MATCHERS ? 0 : matchers[i];
          if (sizes[i] > termsLeft) {
            leastLacking = Math.min(leastLacking, sizes[i] - termsLeft);
          } else if (matcherBytes + matcher > Math.max(room, bytesBefore)) {
            awaitedMatcherBytes = Math.min(awaitedMatcherBytes, matcher);
          } else {
            fitting.set(i);
            count += matchers[i] > 0 ? 1 : 0;
            terms += sizes[i];
            termsLeft -= sizes[i];
            matcherBytes += matcher;
          }
        }
        awaitedTerms = leastLacking == NOT_WAITING ? NOT_WAITING : termsLeft + leastLacking;
        if (matcherBytes != bytesBefore) {
          divide();
        }
        if (terms < before || matcherBytes < bytesBefore) {
          wakeThoseWithRoom();
        }
        if (terms != before) {
          lend();
        }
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

    /** Whether other checkers have given back enough terms for a watch that waits. */
    boolean couldHaveMoreTerms() {
      synchronized (MemoryAccount.this) {
        return termsLeft >= awaitedTerms
            || (awaitedMatcherBytes != NOT_WAITING && matcherRoom() >= awaitedMatcherBytes);
      }
    }

    void giveBack() {
      synchronized (MemoryAccount.this) {
        boolean known = admitted.remove(this) || waiting.remove(this);
        bytes = 0;
        borrowTerms(0, false);
        reserveTerms();
        if (known) {
          divide();
          wakeThoseWithRoom();
        }
      }
    }

    /** Whether another checker waits for memory. */
    boolean isCoveted() {
      synchronized (MemoryAccount.this) {
        return !waiting.isEmpty()
            || admitted.stream().anyMatch(g -> g != this && g.hasWaitingWatch());
      }
    }

    private long floorBytes() {
      return LEAST_BYTES + OVERHEAD_BYTES + runBytes() + matcherBytes;
    }

    private long runBytes() {
      return OVERHEAD_PER_PROCESS_BYTES * processes + declaredBytes;
    }

    private boolean hasWaitingWatch() {
      return awaitedTerms != NOT_WAITING || awaitedMatcherBytes != NOT_WAITING;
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
