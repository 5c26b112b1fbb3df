package io.cutwatch.probe.spool;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.Warnings;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One run's directory in a spool. */
public final class SpoolRun {
  /**
   * Once a shipper has made this file, a probe that opens here records nothing. So the histories
   * listed after that are all that the run has here, and one then seen to be {@link
   * SpoolReader.State#ENDED} is final.
   */
  public static final String FINISHED_FILE = "finished";

  /** Left by such a probe, since it may belong to a later run of the same name. */
  public static final String TURNED_AWAY_FILE = "turned-away";

  private static final int MAX_DELETE_TRIES = 5;

  private final String name;
  private final Path directory;

  SpoolRun(String name, Path directory) {
    this.name = name;
    this.directory = directory;
  }

  public String name() {
    return name;
  }

  public Path directory() {
    return directory;
  }

  /**
   * The histories that are here now, less those that are archived. This lists the directory and
   * opens nothing.
   */
  public List<SpoolEntry> histories() throws IOException {
    List<SpoolEntry> entries = new ArrayList<>();
    for (Path file : PrivateFiles.list(directory, "", SpoolEntry.SUFFIX)) {
      SpoolEntry.parse(name, file).ifPresent(entries::add);
    }
    return entries;
  }

  /** The lengths by id of the histories that {@link SpoolReader#archive} has taken. */
  public Map<Long, Long> archivedLengths() throws IOException {
    return Archive.lengthsIn(this);
  }

  /** The histories that {@link SpoolReader#archive} took. */
  public List<SpoolEntry> archived() throws IOException {
    return Archive.entriesOf(this);
  }

  /** Whether a probe that is opening must record nothing. If so, it leaves a trace. */
  boolean turnsProbeAway() {
    if (!isFinished()) {
      return false;
    }
    try {
      if (PrivateFiles.create(directory.resolve(TURNED_AWAY_FILE))) {
        PrivateFiles.sync(directory);
      }
    } catch (IOException e) {
      Warnings.warn("cannot note in " + directory + " that a probe came too late: " + e);
    }
    // A shipper removes the mark before it looks for the trace, so one sees what the other did.
    return isFinished();
  }

  public boolean isFinished() {
    return Files.exists(directory.resolve(FINISHED_FILE));
  }

  /**
   * Deletes some of the spools that {@link SpoolReader#archive} took, and returns whether all are
   * gone.
   */
  public boolean deleteSomeArchived() throws IOException {
    return Archive.deleteSome(directory);
  }

  /** For a finished run. Processes that have mapped the board keep it. */
  public void deleteBoard() throws IOException {
    Files.deleteIfExists(directory.resolve(BoardFile.NAME));
    Files.deleteIfExists(directory.resolve(BoardFile.AGENTS_NAME));
  }

  public void deleteArchived() throws IOException {
    boolean gone = false;
    while (!gone) {
      gone = deleteSomeArchived();
    }
  }

  /** Removes the run's directory with all that is in it, the finish mark included. */
  public void delete() throws IOException {
    for (int tries = 1; ; tries++) {
      deleteArchived();
      for (Path file : PrivateFiles.list(directory, "", "")) {
        Files.deleteIfExists(file);
      }
      try {
        Files.deleteIfExists(directory);
        return;
      } catch (DirectoryNotEmptyException probeIsOpening) {
        if (tries == MAX_DELETE_TRIES) {
          throw probeIsOpening;
        }
      }
    }
  }

  /** Opens a probe that writes here. Applications use {@link Probe#builder}. */
  public Probe openProbe(String process, StampKind kind, long limitBytes) throws IOException {
    return new ProbeOpener(this, process, kind, limitBytes).open();
  }
}
