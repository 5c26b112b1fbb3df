package io.cutwatch.shipper;

import io.cutwatch.probe.spool.SpoolReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One run's histories in memory. They are shipped as they are: an unfinished one stays so. */
final class RecordedSpools extends OneRunSpools {
  private final Map<Long, RecordedHistory> histories;
  private List<Long> ids;

  RecordedSpools(String run, List<RecordedHistory> recorded) {
    super(run);
    histories =
        recorded.stream().collect(Collectors.toMap(RecordedHistory::id, Function.identity()));
    ids = recorded.stream().map(RecordedHistory::id).toList();
  }

  @Override
  protected boolean isEmpty() {
    return ids.isEmpty();
  }

  @Override
  public List<Long> histories(boolean fresh) {
    return ids;
  }

  @Override
  public History open(long id) {
    return new Fixed(Objects.requireNonNull(histories.get(id)));
  }

  @Override
  public void delete() {
    ids = List.of();
  }

  /** It releases nothing, so even a cluster that lost every copy gets the bytes again. */
  private record Fixed(RecordedHistory history) implements History {
    @Override
    public String process() {
      return history.process();
    }

    @Override
    public long length() {
      return history.bytes().length;
    }

    @Override
    public long released() {
      return 0;
    }

    @Override
    public void read(long offset, byte[] into, int at, int count) {
      System.arraycopy(history.bytes(), (int) offset, into, at, count);
    }

    @Override
    public void release(long offset) {}

    @Override
    public SpoolReader.State state() {
      return SpoolReader.State.ENDED;
    }

    @Override
    public boolean isEndedAndReleased() {
      return false;
    }

    @Override
    public void sighted(long wallMicros) {}

    @Override
    public boolean seal() {
      return false;
    }

    @Override
    public void close() {}

    @Override
    public void delete() {}
  }
}
