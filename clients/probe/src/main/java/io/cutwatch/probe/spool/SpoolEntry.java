package io.cutwatch.probe.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The files of one history in a run's directory.
 *
 * @param file the main file, named {@code <hash of the process's name>-<id>.spool}
 */
public record SpoolEntry(String run, long id, Path file) {
  static final String SUFFIX = ".spool";

  private static final int HASH_DIGITS = 16;
  private static final int ID_START = HASH_DIGITS + 1;
  private static final int ID_DIGITS = 12;
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{12}\\.spool");

  static SpoolEntry of(SpoolRun run, String process, long id) {
    String name = Spool.hashed(process) + '-' + HexFormat.of().toHexDigits(id, ID_DIGITS) + SUFFIX;
    return new SpoolEntry(run.name(), id, run.directory().resolve(name));
  }

  static Optional<SpoolEntry> parse(String run, Path file) {
    String name = file.getFileName().toString();
    if (!NAME.matcher(name).matches()) {
      return Optional.empty();
    }
    long id = HexFormat.fromHexDigitsToLong(name, ID_START, ID_START + ID_DIGITS);
    return Optional.of(new SpoolEntry(run, id, file));
  }

  /**
   * Opens the history for shipping.
   *
   * @throws IOException if the file is damaged or of an unknown version, among other causes
   */
  public SpoolReader open() throws IOException {
    return new SpoolReader(this, SpoolReader.MAPPED_SLOTS, null);
  }

  /**
   * As {@link #open}, but in 8 KiB of resident memory, not 20, and with a new mapping for each 4
   * KiB that it reads.
   *
   * @param unmap ends a mapping at once, for which Java 17 has no call
   */
  public SpoolReader openWindowed(Consumer<ByteBuffer> unmap) throws IOException {
    return new SpoolReader(this, 0, new PageWindow(file, unmap));
  }

  /** As {@link #open}, but in 4 KiB of resident memory, not 20, and with a system call a read. */
  public SpoolReader openFrugally() throws IOException {
    return new SpoolReader(this, 0, null);
  }

  /** Removes the history's files. A process that restarts afterwards cannot inherit its clock. */
  public void delete() throws IOException {
    Files.deleteIfExists(file);
    Files.deleteIfExists(socketFile());
    for (Path rest : PrivateFiles.list(directory(), file.getFileName() + ".", "")) {
      Files.deleteIfExists(rest);
    }
  }

  /** Deletes it if it is archived with this length, and returns whether it has. */
  public boolean discardArchived(long length) throws IOException {
    return Archive.discard(this, length);
  }

  long nameHash() {
    return HexFormat.fromHexDigitsToLong(file.getFileName().toString(), 0, HASH_DIGITS);
  }

  /** Removes all but the main file of a history that is released to its end, with no listing. */
  void deleteRest(long length) throws IOException {
    Files.deleteIfExists(socketFile());
    Files.deleteIfExists(ownerFile());
    Files.deleteIfExists(overflowFile(Overflow.numberOf(length)));
    Files.deleteIfExists(lockFile());
  }

  Path lockFile() {
    return file.resolveSibling(file.getFileName() + ".lock");
  }

  Path ownerFile() {
    return file.resolveSibling(file.getFileName() + ".owner");
  }

  /** Its name is short, as a socket's whole path must be. */
  Path socketFile() {
    return file.resolveSibling(HexFormat.of().toHexDigits(id, ID_DIGITS) + ".sock");
  }

  /** It exists once a process of this run and spool has had no room for a stamp. */
  Path lostStampMark() {
    return file.resolveSibling("lost-stamp");
  }

  Path overflowFile(long number) {
    return file.resolveSibling(file.getFileName() + "." + number);
  }

  private Path directory() {
    return file.resolveSibling(".");
  }
}
