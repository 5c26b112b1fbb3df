package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/**
 * The instances that were proposed but could not be decided at once, in scratch.
 *
 * <pre>
 * entry:  low half of the id, is pending, six words for {@link RetryQueues}, parts, high half, size,
 *         each part's place, then its {@link StoredBindings binding}
 * </pre>
 *
 * <p>A closed entry is used again for another of its size. It may still be in a retry queue, so it
 * keeps its words for those, and at worst the new instance gets a try too many.
 */
public final class PendingInstances {
  private static final int PENDING = 1;
  static final int RETRY_WORDS = 2;
  private static final int PART_COUNT = 8;
  private static final int ID_HIGH = 9;
  private static final int SIZE = 10;
  private static final int PLACES = 11;

  private final StoredBindings bindings;
  private final Scratch scratch;
  private final Pattern pattern;
  private final HashIndex index;

  private final FreeLists records;
  private long count;

  public PendingInstances(Shard shard, Pattern pattern) {
    bindings = new StoredBindings(shard, IntStream.range(0, pattern.variables().size()).toArray());
    this.pattern = pattern;
    scratch = shard.scratch();
    index = new HashIndex(scratch);
    records = new FreeLists(scratch, Arena.INSTANCES);
  }

  public long find(Instance instance) {
    return index.find(
        instance.idHigh(), pendingInstance -> scratch.get(pendingInstance) == instance.idLow());
  }

  /** Those whose ids have this high half. */
  LongArrayList allWith(long idHigh) {
    var all = new LongArrayList();
    index.find(idHigh, each -> !all.addLong(each));
    return all;
  }

  public long create(Instance instance, Binding binding, int parts) {
    long words = PLACES + parts + bindings.wordsFor(binding);
    long pendingInstance = records.allocate(words);
    scratch.set(pendingInstance + ID_HIGH, instance.idHigh());
    scratch.set(pendingInstance + SIZE, words);
    scratch.set(pendingInstance, instance.idLow());
    scratch.set(pendingInstance + PART_COUNT, parts);
    bindings.write(pendingInstance + PLACES + parts, binding);
    count++;
    index.add(instance.idHigh(), pendingInstance);
    return pendingInstance;
  }

  public Binding binding(long pendingInstance) {
    Binding binding = new Binding(pattern);
    bindings.read(pendingInstance + PLACES + scratch.get(pendingInstance + PART_COUNT), binding);
    return binding;
  }

  public boolean isPending(long pendingInstance) {
    return pendingInstance != NULL && scratch.get(pendingInstance + PENDING) != 0;
  }

  boolean isEmpty() {
    return count == 0;
  }

  public long place(long pendingInstance, int part) {
    return scratch.get(pendingInstance + PLACES + part);
  }

  /** Makes it pending, to go on from where these parts are. */
  void suspend(long pendingInstance, List<TrackedIntervals> parts) {
    scratch.set(pendingInstance + PENDING, 1);
    for (int i = 0; i < parts.size(); i++) {
      scratch.set(pendingInstance + PLACES + i, parts.get(i).from());
    }
  }

  /** Makes it pending, with these words in place of the parts' places. */
  public void suspend(long pendingInstance, long[] places) {
    scratch.set(pendingInstance + PENDING, 1);
    for (int i = 0; i < places.length; i++) {
      scratch.set(pendingInstance + PLACES + i, places[i]);
    }
  }

  public void close(long pendingInstance) {
    if (isPending(pendingInstance)) {
      scratch.set(pendingInstance + PENDING, 0);
      count--;
      index.remove(scratch.get(pendingInstance + ID_HIGH), pendingInstance);
      records.free(pendingInstance, scratch.get(pendingInstance + SIZE));
    }
  }

  public void save(Saver out) {
    index.save(out.put(count));
    records.save(out);
  }

  public void load(Loader in) {
    count = in.nextLong();
    index.load(in);
    records.load(in);
  }
}
