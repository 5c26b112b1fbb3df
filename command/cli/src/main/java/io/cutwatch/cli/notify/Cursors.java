package io.cutwatch.cli.notify;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.cutwatch.api.Bookmark;
import io.cutwatch.api.Json;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.CheckedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What was delivered, for each run. */
public final class Cursors {
  private static final int VERSION = 2;

  /**
   * A stored format.
   *
   * @param marks and {@code digests} are those of a {@link Bookmark}. Version 1 has neither
   */
  record Saved(
      int version,
      Map<String, Long> delivered,
      @Nullable Map<String, String> marks,
      @Nullable Map<String, Long> digests) {}

  private final @Nullable Path file;
  private final Map<String, Bookmark> bookmarks = new TreeMap<>();
  private final boolean isNew;

  private Cursors(@Nullable Path file, @Nullable Saved saved) {
    this.file = file;
    isNew = saved == null;
    if (saved != null) {
      Map<String, String> marks = Objects.requireNonNullElse(saved.marks(), Map.of());
      Map<String, Long> digests = Objects.requireNonNullElse(saved.digests(), Map.of());
      saved
          .delivered()
          .forEach(
              (run, last) -> moveTo(run, new Bookmark(0, last, marks.get(run), digests.get(run))));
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

  Bookmark of(String run) {
    return bookmarks.getOrDefault(run, Bookmark.startingAfter(0));
  }

  void moveTo(String run, Bookmark bookmark) {
    bookmarks.put(run, bookmark);
  }

  void rewind(String run) {
    bookmarks.remove(run);
  }

  void keepOnly(Set<String> runs) {
    bookmarks.keySet().retainAll(runs);
  }

  /** They are on disk when this returns. */
  void save() {
    if (file != null) {
      var saved =
          new Saved(
              VERSION, known(Bookmark::sequence), known(Bookmark::mark), known(Bookmark::digest));
      try {
        CheckedFile.write(file, Json.MAPPER.writeValueAsBytes(saved));
      } catch (IOException e) {
        throw new BadInputException(file + ": cannot be written (" + e + ")");
      }
    }
  }

  private <T> Map<String, T> known(Function<Bookmark, @Nullable T> part) {
    Map<String, T> parts = new TreeMap<>();
    bookmarks.forEach((run, bookmark) -> parts.compute(run, (name, none) -> part.apply(bookmark)));
    return parts;
  }
}
