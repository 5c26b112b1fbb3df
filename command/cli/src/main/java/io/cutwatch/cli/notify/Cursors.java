package io.cutwatch.cli.notify;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.cutwatch.api.Bookmark;
import io.cutwatch.api.Json;
import io.cutwatch.api.Reported;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.CheckedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last detection that was delivered, for each run. */
public final class Cursors {
  private static final int VERSION = 2;

  /**
   * A stored format.
   *
   * @param marks tell each of those detections from one that has its number in another cluster, or
   *     after a restore. Version 1 has none
   */
  record Saved(int version, Map<String, Long> delivered, @Nullable Map<String, String> marks) {}

  private final @Nullable Path file;
  private final Map<String, Long> delivered = new TreeMap<>();
  private final Map<String, String> marks = new TreeMap<>();
  private final boolean isNew;

  private Cursors(@Nullable Path file, @Nullable Saved saved) {
    this.file = file;
    isNew = saved == null;
    if (saved != null) {
      delivered.putAll(saved.delivered());
      marks.putAll(Objects.requireNonNullElse(saved.marks(), Map.of()));
    }
  }

  /** With no file, they last as long as this process. */
  public static Cursors open(@Nullable Path file) {
    return new Cursors(file, file == null || Files.notExists(file) ? null : read(file));
  }

  private static Saved read(Path file) {
    try {
      Saved saved = Json.MAPPER.readValue(CheckedFile.read(file), Saved.class);
      if (saved.version() > VERSION) {
        throw new BadInputException(file + ": written by a later version of `cutwatch notify`");
      }
      return saved;
    } catch (IOException e) {
      String cause = e instanceof JsonProcessingException ? "unknown content" : e.getMessage();
      throw new BadInputException(file + ": not a state of `cutwatch notify` (" + cause + ")");
    }
  }

  boolean isNew() {
    return isNew;
  }

  long of(String run) {
    return delivered.getOrDefault(run, 0L);
  }

  /** Null if nothing of the run has been delivered. */
  @Nullable Bookmark bookmark(String run) {
    return of(run) == 0 ? null : new Bookmark(of(run), marks.get(run));
  }

  void moveTo(String run, Reported detection) {
    delivered.put(run, detection.sequence());
    marks.put(run, Bookmark.at(detection).mark());
  }

  void rewind(String run) {
    delivered.remove(run);
    marks.remove(run);
  }

  void keepOnly(Set<String> runs) {
    delivered.keySet().retainAll(runs);
    marks.keySet().retainAll(runs);
  }

  /** They are on disk when this returns. */
  void save() {
    if (file != null) {
      try {
        CheckedFile.write(
            file, Json.MAPPER.writeValueAsBytes(new Saved(VERSION, delivered, marks)));
      } catch (IOException e) {
        throw new BadInputException(file + ": cannot be written (" + e + ")");
      }
    }
  }
}
