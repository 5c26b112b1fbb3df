package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.NOTHING;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.Arrays;

/** Programs whose keys are the arcs of a graph with no ring. */
final class Graphs {
  private static final int AT_ONCE = 100;

  private Graphs() {}

  /** Each transaction waits so long, on any process, for the last one that wanted its row. */
  static void queues(Service service, double millis) {
    long[] last = new long[service.size.keys()];
    Arrays.setAll(last, row -> service.newKey());
    service.repeat(
        () -> {
          int row = service.anyKey();
          long holder = last[row];
          last[row] = service.newKey();
          service.anyOf(service.apps).hold("waits", last[row] + "," + holder, millis, NOTHING);
        });
  }

  /** Each new version of a document comes from its last one, and from that of another. */
  static void versions(Service service) {
    long[] last = new long[service.size.keys()];
    Arrays.setAll(last, document -> service.newKey());
    service.repeat(
        service.size.rate() / 2.0,
        () -> {
          int document = service.anyKey();
          long version = service.newKey();
          Node editor = service.anyOf(service.apps);
          editor.hold("derived", version + "," + last[document], 0, NOTHING);
          editor.hold("derived", version + "," + last[service.anyKey()], 0, NOTHING);
          last[document] = version;
        });
  }

  /** Transactions have one order, but what each depends on is found out in any. */
  static void dependencies(Service service) {
    service.repeat(
        () -> {
          long earlier = service.newKey() / 3 + service.random.nextInt(AT_ONCE);
          long later = earlier + 1 + service.random.nextInt(AT_ONCE);
          service.anyOf(service.apps).hold("precedes", earlier + "," + later, 0, NOTHING);
        });
  }
}
