package io.cutwatch.checker.index;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.Caveats;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Numbers the flag names that a run has declared. A name's plain flag has an even number, and its
 * keyed flags share the next.
 */
public final class FlagNames {
  /** The flag of an event that changes none, and of a name that no process has declared. */
  public static final int NONE = 0;

  // These include the copies that a snapshot makes.
  private static final long BYTES_PER_NAME = 256;
  private static final long BYTES_PER_CHARACTER = 8;

  private final Map<String, Integer> numbers = new HashMap<>();
  private final List<String> names = new ArrayList<>();

  /** Names that encoders have numbered beside the shards, which see them only once settled. */
  private Map<String, Integer> fresh = new LinkedHashMap<>();

  /** By half their numbers. */
  private final BitSet gauges = new BitSet();

  /** The flags, plain or keyed, that some process has declared in that very shape. */
  private final BitSet declared = new BitSet();

  /** The markers of {@link Caveats.Scope}s, by the flag and then the keys that they are about. */
  private final Map<String, Map<String, List<Integer>>> scopes = new HashMap<>();

  private volatile int declarations;
  private long heapBytes;

  public static boolean isKeyed(int flag) {
    return (flag & 1) != 0;
  }

  public int find(String name, boolean keyed) {
    int plain = numbers.getOrDefault(name, NONE);
    return plain != NONE && keyed ? plain + 1 : plain;
  }

  public synchronized boolean isDeclared(String name, boolean keyed) {
    return declared.get(find(name, keyed));
  }

  /** It rises whenever a further flag {@link #isDeclared}. */
  public int declarations() {
    return declarations;
  }

  public String name(int flag) {
    return names.get(flag / 2 - 1);
  }

  /** False for an event that only begins or ends one of several holds. */
  public boolean isChange(int flag, boolean hasValue) {
    return !hasValue || gauges.get(flag / 2);
  }

  public List<String> all() {
    return names;
  }

  /** Numbers the flags that a watch derives from gauges. A new one needs that no shard runs. */
  public void declareDerived(Condition condition) {
    Stream.concat(
            FlagsOnly.derived(condition).terms().stream(),
            FlagsOnly.testsUnderOnce(condition).stream())
        .map(Term::flag)
        .filter(name -> DerivedFlag.isDerived(name) && find(name, false) == NONE)
        .forEach(this::settle);
  }

  /** Returns the plain flag. {@code shapes} is the argument of a FLAG record. */
  synchronized int declare(String name, long shapes) {
    int plain = settle(name);
    if (shapes != HistoryFormat.FLAG_KEYED) {
      markDeclared(plain);
    }
    if (shapes != HistoryFormat.FLAG_PLAIN) {
      markDeclared(plain + 1);
    }
    return plain;
  }

  private synchronized void markDeclared(int flag) {
    declarations += declared.get(flag) ? 0 : 1;
    declared.set(flag);
  }

  /** Returns the plain flag. Encoders may call this at once, and beside the shards. */
  synchronized int number(String name) {
    int plain = find(name, false);
    return plain != NONE
        ? plain
        : fresh.computeIfAbsent(name, added -> 2 * (names.size() + fresh.size() + 1));
  }

  /** The same, but all can {@link #find} it. Call it while no task runs. */
  private synchronized int settle(String name) {
    int plain = number(name);
    numbers.putAll(fresh);
    for (String added : fresh.keySet()) {
      names.add(added);
      heapBytes += BYTES_PER_NAME + BYTES_PER_CHARACTER * added.length();
      gauges.set(names.size(), HistoryFormat.isGaugeFlag(added));
      noteScope(added, 2 * names.size());
    }
    fresh = fresh.isEmpty() ? fresh : new LinkedHashMap<>();
    return plain;
  }

  private void noteScope(String name, int flag) {
    Caveats.Scope scope = Caveats.Scope.ofMarker(name);
    if (scope != null) {
      scopes
          .computeIfAbsent(scope.flag(), first -> new HashMap<>())
          .computeIfAbsent(scope.keys(), first -> new ArrayList<>())
          .add(flag);
    }
  }

  /** For each group of the flag's keys that has several scopes, their markers. */
  public synchronized List<List<Integer>> rivalScopesOf(String flag) {
    return scopes.getOrDefault(Caveats.shortened(flag), Map.of()).values().stream()
        .filter(markers -> markers.size() > 1)
        .map(List::copyOf)
        .toList();
  }

  synchronized long heapBytes() {
    return heapBytes;
  }

  void save(Saver out) {
    out.put(names.size());
    names.forEach(out::put);
    out.put(declared.stream().toArray(), declarations);
  }

  void load(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      settle(in.nextText());
    }
    Arrays.stream(in.nextInts()).forEach(this::markDeclared);
  }
}
