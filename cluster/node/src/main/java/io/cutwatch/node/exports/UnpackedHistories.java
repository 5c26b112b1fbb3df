package io.cutwatch.node.exports;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.GrowthListener;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The histories of one exported run, one after another in a scratch file. */
public final class UnpackedHistories implements Histories {
  /** The history's byte at {@code start} lies at {@code position} in the file. */
  private record Place(long position, long start, long length, long aliveMicros) {}

  /** Not a channel, which one interrupted reader would close for all. */
  private final RandomAccessFile file;

  private final Map<Long, Place> places = new LinkedHashMap<>();
  private long size;

  public UnpackedHistories(Path scratchFile) {
    try {
      file = new RandomAccessFile(scratchFile.toFile(), "rw");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void begin(long id, long start, long length, long aliveMicros) {
    places.put(id, new Place(size, start, length, aliveMicros));
  }

  synchronized void append(byte[] bytes) {
    try {
      file.write(bytes);
      size += bytes.length;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unpack the run; give TMPDIR more room", e);
    }
  }

  @Override
  public void mirror(String run, boolean wanted) {
    // All of it is here already.
  }

  @Override
  public synchronized void list(String run, GrowthListener into) {
    places.forEach((id, place) -> into.historyGrew(run, id, place.length, place.aliveMicros));
  }

  @Override
  public synchronized void read(String run, long history, long offset, byte[] into, int length) {
    Place place = places.get(history);
    try {
      if (place == null || offset < place.start || offset + length > place.length) {
        throw new IOException(
            "the file lacks those bytes of history " + HistoryIds.format(history));
      }
      file.seek(place.position + offset - place.start);
      file.readFully(into, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized StoreStatus status() {
    return new StoreStatus(
        size,
        places.size(),
        0,
        StoreStatus.Share.NONE,
        null,
        StoreStatus.BlindSpots.NONE,
        List.of());
  }

  @Override
  public synchronized void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
