package io.cutwatch.properties;

import io.cutwatch.checker.Findings;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects the findings of a checker that checks a run again, and commits none of them. */
record Rechecking(
    Set<List<String>> committed,
    Findings ledger,
    Map<List<String>, Detection> found,
    Map<String, Conclusion> conclusions)
    implements Findings {
  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    return committed.contains(List.of(watch, instance));
  }

  @Override
  public List<Gap> gapsOfCommitted(String watch, String instance) {
    return ledger.gapsOfCommitted(watch, instance);
  }

  @Override
  public void detected(Detection detection) {
    detected(detection.watch(), detection);
  }

  @Override
  public void detected(String watch, Detection detection) {
    found.putIfAbsent(List.of(watch, detection.instance()), detection);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    conclusions.put(conclusion.watch(), conclusion);
  }

  /** The number and the start of each interval. */
  static List<List<Long>> intervalsOf(Detection detection) {
    return detection.cut().stream().map(entry -> List.of(entry.interval(), entry.from())).toList();
  }
}
