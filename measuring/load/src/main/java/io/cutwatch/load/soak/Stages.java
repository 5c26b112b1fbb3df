package io.cutwatch.load.soak;

import io.cutwatch.api.Timing;
import io.cutwatch.model.Detection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Joins the nodes' timings of detections to their arrivals at the subscriber. Thread-safe. */
final class Stages {
  private final Map<List<String>, Long> arrivalMicros = new ConcurrentHashMap<>();

  void arrived(Detection detection, long micros) {
    arrivalMicros.put(List.of(detection.watch(), detection.instance()), micros);
  }

  /**
   * By stage, in their order. Of two racers' timings, the earlier commit is the one that counted.
   */
  Map<String, List<Delay>> of(List<Timing> timings) {
    Map<List<String>, Timing> winners = new LinkedHashMap<>();
    for (Timing timing : timings) {
      winners.merge(
          List.of(timing.watch(), timing.instance()),
          timing,
          (a, b) -> a.committedMicros() <= b.committedMicros() ? a : b);
    }
    Map<String, List<Delay>> stages = new LinkedHashMap<>();
    winners.forEach(
        (key, timing) -> {
          Long arrival = arrivalMicros.get(key);
          if (arrival != null) {
            Timing.STAGES.forEach(stage -> add(stages, stage, timing.stageMicros(stage)));
            add(stages, "delivery", arrival - timing.committedMicros());
          }
        });
    return stages;
  }

  private static void add(Map<String, List<Delay>> stages, String stage, long micros) {
    stages.computeIfAbsent(stage, name -> new ArrayList<>()).add(new Delay(0, micros));
  }
}
