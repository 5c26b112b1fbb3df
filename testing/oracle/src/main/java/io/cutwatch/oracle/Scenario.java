package io.cutwatch.oracle;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** An execution, in an order in which it could have happened, and the watches on it. */
public record Scenario(List<Step> steps, List<Watch> watches) {
  /** The processes that have a step, in order of appearance. */
  public List<String> roster() {
    return steps.stream().map(Step::process).distinct().toList();
  }

  /** The processes that never end. */
  public Set<String> unfinished() {
    Set<String> unfinished = new TreeSet<>(roster());
    steps.stream()
        .filter(step -> step.op() instanceof Step.End)
        .forEach(step -> unfinished.remove(step.process()));
    return unfinished;
  }

  public String traceFile() {
    return steps.stream().map(step -> step.toJson() + "\n").collect(Collectors.joining());
  }

  /** A watch's {@link Watch#sinceMicros} appears only as a comment. */
  public String watchesFile() {
    StringBuilder yaml = new StringBuilder();
    for (Watch watch : watches) {
      yaml.append(watch.name()).append(": '").append(watch.condition()).append('\'');
      yaml.append(watch.sinceMicros() == null ? "\n" : " # since " + watch.sinceMicros() + "us\n");
    }
    return yaml.toString();
  }

  @Override
  public String toString() {
    return watchesFile() + traceFile();
  }
}
