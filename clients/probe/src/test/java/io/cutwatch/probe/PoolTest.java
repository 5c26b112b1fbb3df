package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers that share a name, and restart together. */
class PoolTest {
  private static final int WORKERS = 3;

  @Test
  void eachContinuesAHistoryThoughASiblingIsEndingIt(@TempDir Path root) throws Exception {
    Callable<Probe> start = Shipment.probe(root, "w", StampKind.DEFAULT)::open;
    List<Probe> pool = new ArrayList<>();
    for (int worker = 0; worker < WORKERS; worker++) {
      pool.add(start.call());
      Thread.sleep(2); // Histories are told apart by the millisecond of their creation.
    }
    ExecutorService threads = Executors.newFixedThreadPool(WORKERS);
    try {
      for (int round = 0; round < 60; round++) {
        Collections.reverse(pool);
        pool.forEach(Probe::close);
        pool.clear();
        for (Future<Probe> restart : threads.invokeAll(Collections.nCopies(WORKERS, start))) {
          pool.add(restart.get());
        }
      }
    } finally {
      threads.shutdown();
      pool.forEach(Probe::close);
    }

    assertThat(Shipment.histories(root)).hasSize(WORKERS);
  }
}
