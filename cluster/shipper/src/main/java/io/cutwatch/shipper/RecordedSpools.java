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
  private long startNanos;

  private boolean started;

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

    startNanos = started ? startNanos : System.nanoTime();
    started = true;

    return ids;
  }

  @Override
  public History open(long id) {
    return new Replayed(Objects.requireNonNull(histories.get(id)));
  }

  @Override
  public void delete() {
    ids = List.of();
  }

  /** The history releases nothing, so a second shipper can send it all again. */
  private final class Replayed implements History {
    private final RecordedHistory history;
    private long length;

    Replayed(RecordedHistory history) {
      this.history = history;
    }

    @Override
    public String process() {
      return history.process();
    }

    @Override
    public long length() {
      if (length < history.bytes().length) {
        length =
            Math.min(
                history.bytes().length,
                history.lengthAfter().applyAsLong((System.nanoTime() - startNanos) / 1_000));
      }
      return length;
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
      return length() < history.bytes().length
          ? SpoolReader.State.CHANGING
          : SpoolReader.State.ENDED;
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
    public boolean isArchivable() {
      return false;
    }

    @Override
    public boolean archive() {
      return false;
    }

    @Override
    public void close() {}

    @Override
    public void delete() {}
  }
}
