package io.cutwatch.shipper;

import static io.cutwatch.shipper.TestCluster.RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.HostRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** More processes have ended, while the shipper was away, than it has file handles. */
class BacklogTest {
  private static final int HISTORIES = 4_500;
  private static final int HANDLES = 2_048;

  @ParameterizedTest
  @EnumSource(names = {"RUNNING", "FINISHED"})
  void allAreShippedAndListedInBatches(RunState state, @TempDir Path directory) throws Exception {
    var spools = new Backlog();
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        var shipper = new Shipper("host", "", cluster.addresses, null, null, spools, () -> {})) {
      cluster.setRun(state);

      assertThat(shipper.retire(Duration.ofSeconds(60))).isTrue();

      assertThat(
              cluster.requests.stream()
                  .filter(HostRequest.ListHistories.class::isInstance)
                  .flatMap(request -> ((HostRequest.ListHistories) request).histories().stream())
                  .map(RunFacts.Listed::history)
                  .distinct())
          .hasSize(HISTORIES);
      assertThat(spools.ranOut).isFalse();
    }
  }

  private static final class Backlog extends OneRunSpools {
    private final Set<Long> ids = new TreeSet<>(LongStream.range(0, HISTORIES).boxed().toList());
    private int handles;
    private volatile boolean ranOut;

    Backlog() {
      super(RUN);
    }

    @Override
    protected boolean isEmpty() {
      return false;
    }

    @Override
    public List<Long> histories(boolean fresh) {
      return List.copyOf(ids);
    }

    @Override
    public History open(long id) throws IOException {
      if (handles == HANDLES) {
        ranOut = true;
        throw new IOException("Too many open files");
      }
      handles++;
      return new Ended(id);
    }

    @Override
    public void delete() {}

    /** A history of one byte. */
    private final class Ended implements History {
      private final long id;
      private long released;

      Ended(long id) {
        this.id = id;
      }

      @Override
      public String process() {
        return "p" + id;
      }

      @Override
      public long length() {
        return 1;
      }

      @Override
      public long released() {
        return released;
      }

      @Override
      public void read(long offset, byte[] into, int at, int count) {}

      @Override
      public void release(long offset) {
        released = offset;
      }

      @Override
      public SpoolReader.State state() {
        return SpoolReader.State.ENDED;
      }

      @Override
      public boolean isEndedAndReleased() {
        return released == length();
      }

      @Override
      public void sighted(long wallMicros) {}

      @Override
      public boolean seal() {
        return true;
      }

      @Override
      public boolean isArchivable() {
        return true;
      }

      @Override
      public boolean archive() {
        return ids.remove(id);
      }

      @Override
      public void close() {
        handles--;
      }

      @Override
      public void delete() {
        ids.remove(id);
      }
    }
  }
}
