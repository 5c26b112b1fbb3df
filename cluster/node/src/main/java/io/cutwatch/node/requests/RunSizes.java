package io.cutwatch.node.requests;

import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.node.checking.WatchSizes;
import io.cutwatch.node.checking.WatchSizes.Size;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The terms of stored watches, remembered since thousands of globs take seconds. Thread-safe. */
final class RunSizes {

  /** Sizes by their watches' conditions. A roster never changes once it is known. */
  private record Known(boolean hasRoster, Map<String, Size> sizes) {}

  private final Map<String, Known> byRun = new ConcurrentHashMap<>();

  long globs(Run run) {
    return sum(run, Size::globs);
  }

  long rest(Run run) {
    return sum(run, Size::rest);
  }

  long oneEndedArming(Run run, RunWatch watch) {
    return sizeIn(sizesOf(run), watch).ended();
  }

  long endedArmings(Run run) {
    Map<String, Size> sizes = sizesOf(run);
    return run.watches().stream()
        .mapToLong(watch -> watch.earlier().size() * sizeIn(sizes, watch).ended())
        .sum();
  }

  void keepOnly(List<Run> runs) {
    byRun.keySet().retainAll(runs.stream().map(Run::name).collect(Collectors.toSet()));
  }

  private long sum(Run run, ToLongFunction<Size> part) {
    Map<String, Size> sizes = sizesOf(run);
    return run.watches().stream().map(watch -> sizeIn(sizes, watch)).mapToLong(part).sum();
  }

  private static Size sizeIn(Map<String, Size> sizes, RunWatch watch) {
    return Objects.requireNonNull(sizes.get(watch.spec().condition()));
  }

  private Map<String, Size> sizesOf(Run run) {
    List<String> roster = run.facts().roster();
    int processes = roster == null ? 0 : roster.size();
    Known known = byRun.get(run.name());
    Map<String, Size> before =
        known != null && known.hasRoster() == (roster != null) ? known.sizes() : Map.of();
    var sizer = new WatchSizes(roster);
    Map<String, Size> sizes = new HashMap<>();
    for (RunWatch watch : run.watches()) {
      Size size = before.get(watch.spec().condition());
      sizes.put(watch.spec().condition(), size == null ? sizer.of(watch.spec(), processes) : size);
    }
    byRun.put(run.name(), new Known(roster != null, sizes));
    return sizes;
  }
}
