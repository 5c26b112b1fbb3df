package io.cutwatch.load.tidewater;

import java.util.List;
import java.util.Map;

/** The standard service's plants: double locks, and one split brain that two watches match. */
public final class TidewaterPlants implements Plants {
  @Override
  public int marksPerPlant(Mark mark) {
    return mark.subject() == Mark.SPLIT_BRAIN ? 3 : 2;
  }

  @Override
  public List<Plant> matches(List<Mark> marks) {
    long subject = marks.get(0).subject();
    if (subject != Mark.SPLIT_BRAIN) {
      return List.of(pair(Watches.DOUBLE_LOCK, "account", subject, marks));
    }
    List<Mark> leaders = marks.stream().filter(m -> m.process().startsWith("replica")).toList();
    return List.of(
        new Plant(Watches.SPLIT_BRAIN, Map.of(), marks),
        pair(Watches.TWO_LEADERS, "shard", Watches.SPLIT_SHARD, leaders));
  }

  private static Plant pair(String watch, String variable, long key, List<Mark> marks) {
    String a = marks.get(0).process();
    String b = marks.get(1).process();
    return new Plant(watch, Map.of(variable, Long.toString(key), "a", a, "b", b), marks);
  }
}
