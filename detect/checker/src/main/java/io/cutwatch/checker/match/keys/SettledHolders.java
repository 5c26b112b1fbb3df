package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.scratch.Scratch;
import java.util.BitSet;
import org.agrona.collections.LongArrayList;

/** The holders of one key that some track need not be paired with again. */
public final class SettledHolders {
  final BitSet timelines = new BitSet();

  // When a look at each holder last found all settled. A group only gains holders: the collector
  // puts those that it keeps in a new one.
  private long wholeGroup;
  private long holdersThen;

  public void add(int timeline) {
    timelines.set(timeline);
  }

  public int count() {
    return timelines.cardinality();
  }

  /** Whether every holder of the group is among them. */
  boolean cover(Groups groups, long group) {
    long holders = groups.holders(group);
    if (holders == 0 || (group == wholeGroup && holders == holdersThen)) {
      return true;
    }
    if (count() < holders) {
      return false;
    }
    var unsettled = new LongArrayList();
    groups.forEachTrack(group, timeline -> !timelines.get(timeline), unsettled::addLong);
    wholeGroup = unsettled.isEmpty() ? group : Scratch.NULL;
    holdersThen = holders;
    return unsettled.isEmpty();
  }
}
