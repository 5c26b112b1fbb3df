package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.OrderedDelivery;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunInfo;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Detection;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A finished run, whose cluster is restored just as a reader asks for what follows its last. */
public final class RestoredCluster {
  private final List<Reported> restored;
  private List<Reported> detections;

  /** Each list has the watch of each detection. */
  public RestoredCluster(List<String> before, List<String> after) {
    detections = numbered(before);
    restored = numbered(after);
  }

  @SuppressWarnings("unchecked")
  public Debugger debugger() {
    return (Debugger)
        Proxy.newProxyInstance(
            Debugger.class.getClassLoader(),
            new Class<?>[] {Debugger.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "runs" ->
                      List.of(
                          new RunInfo(
                              "r",
                              null,
                              true,
                              null,
                              1,
                              detections.size(),
                              0,
                              0,
                              0L,
                              null,
                              List.of(),
                              Clocks.EXACT,
                              null,
                              null));
                  case "watches" -> List.of();
                  case "awaitVerdicts" -> true;
                  case "report" -> new Report("r", true, true, 0, List.of(), List.of());
                  case "detections" -> page((long) arguments[2], (int) arguments[3]);
                  case "follow" -> follow((Consumer<Reported>) arguments[2]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private List<Reported> page(long after, int limit) {
    if (after == detections.size()) {
      detections = restored;
    }
    return detections.stream().skip(after).limit(limit).toList();
  }

  private OrderedDelivery follow(Consumer<Reported> subscriber) {
    var delivery = new OrderedDelivery(0, subscriber);
    detections.forEach(delivery::offer);
    return delivery;
  }

  private static List<Reported> numbered(List<String> watches) {
    return IntStream.range(0, watches.size())
        .mapToObj(
            i ->
                new Reported(
                    i + 1L,
                    new Detection(watches.get(i), "i", Map.of(), List.of(), null, null, List.of())))
        .toList();
  }
}
