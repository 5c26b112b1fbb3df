package io.cutwatch.probe.spool;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ProbeBuilder;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.Texts;
import io.cutwatch.probe.internal.Warnings;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A spool root: the directory in which a host's probes leave their histories for its shipper. It
 * holds one directory for each run. Names appear in paths only as hashes.
 */
public final class Spool {
  /** The file in the root that its one shipper keeps locked. */
  public static final String SHIPPER_LOCK_FILE = "shipper.lock";

  static final String SHIPPER_IDENTITY_FILE = "shipper.owner";

  static final String RUN_SUFFIX = ".run";
  private static final String NAME_FILE = "name";
  private static final int MAX_TRIES = 20;

  private final Path root;

  public Spool(Path root) {
    this.root = root;
  }

  /** The root that probes and the shipper share unless told otherwise. */
  public static Path defaultRoot() {
    return defaultRoot(System.getenv());
  }

  /** The default root under these environment variables. */
  public static Path defaultRoot(Map<String, String> environment) {
    String configured = environment.getOrDefault(ProbeBuilder.SPOOL_VARIABLE, "");
    if (!configured.isEmpty()) {
      return Path.of(configured);
    }
    // HOME comes first, as in a shell and in Python. The JVM's property ignores it.
    String home = environment.getOrDefault("HOME", "");
    return Path.of(home.isEmpty() ? System.getProperty("user.home") : home, ".cutwatch", "spool");
  }

  /** Tells probes which process ships this spool. The caller holds {@link #SHIPPER_LOCK_FILE}. */
  public void announceShipper() {
    try {
      ProcessIdentity shipper = ProcessIdentity.current();
      if (shipper != null) {
        shipper.writeTo(root.resolve(SHIPPER_IDENTITY_FILE));
      }
    } catch (IOException e) {
      // A shipper must start on a full disk, and probes manage without knowing it.
      Warnings.warn("cannot name the shipper in " + root + ": " + e);
    }
  }

  /**
   * The same for a shipper that another may follow. In a container it stays unnamed, so that probes
   * leave a sign of life which the shipper of the next container can read.
   */
  public void announceLastingShipper() {
    try {
      if (Host.isInContainer()) {
        ProcessIdentity.erase(root.resolve(SHIPPER_IDENTITY_FILE));
      } else {
        announceShipper();
      }
    } catch (IOException e) {
      Warnings.warn("cannot name the shipper in " + root + ": " + e);
    }
  }

  /** The runs that have a directory here. */
  public List<SpoolRun> runs() throws IOException {
    List<IOException> failures = new ArrayList<>();
    List<SpoolRun> runs = runs(failures::add);
    if (!failures.isEmpty()) {
      throw failures.get(0);
    }
    return runs;
  }

  /** As {@link #runs()}, but it goes on past a directory that it cannot read, as another user's. */
  public List<SpoolRun> runs(Consumer<IOException> unreadable) throws IOException {
    List<SpoolRun> runs = new ArrayList<>();
    for (Path directory : PrivateFiles.list(root, "", RUN_SUFFIX)) {
      try {
        byte[] name = Files.readAllBytes(directory.resolve(NAME_FILE));
        runs.add(new SpoolRun(new String(name, UTF_8), directory.toRealPath()));
      } catch (NoSuchFileException beingCreatedOrDeleted) {
        // It has no histories yet, or none any more.
      } catch (IOException e) {
        unreadable.accept(e);
      }
    }
    return runs;
  }

  /** The run of this name, whose directory is created if need be. */
  public SpoolRun run(String name) throws IOException {
    String normal = Texts.checkedName("run", name);
    Path directory = root.resolve(hashed(normal) + RUN_SUFFIX);
    Path nameFile = directory.resolve(NAME_FILE);
    if (!Files.exists(nameFile)) {
      PrivateFiles.createDirectories(directory);
      PrivateFiles.sync(root);
      PrivateFiles.writeDurably(nameFile, normal.getBytes(UTF_8));
    } else if (!Files.readString(nameFile).equals(normal)) {
      throw new IOException(directory + " belongs to another run");
    }
    return new SpoolRun(normal, directory.toRealPath());
  }

  /**
   * As {@link SpoolRun#openProbe}. It starts again if the directory goes meanwhile, as that of a
   * deleted run does.
   */
  public Probe openProbe(String run, String process, StampKind kind, long limitBytes)
      throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return run(run).openProbe(process, kind, limitBytes);
      } catch (NoSuchFileException | FileNotFoundException | FileAlreadyExistsException gone) {
        // The last is for a directory that went between a failed mkdir and the look at it.
        if (tries == MAX_TRIES) {
          throw gone;
        }
      }
    }
  }

  static String hashed(String name) {
    return HexFormat.of().toHexDigits(Hash.of(0, name));
  }
}
