package io.cutwatch.simulation;

import io.cutwatch.node.snapshots.CacheDisk;
import io.cutwatch.node.snapshots.CacheDisk.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The files of a node's checkers. A power loss keeps, tears or drops each unsynced write, and keeps
 * or undoes each unsynced change of a name.
 */
final class FakeCacheDisk implements CacheDisk {
  private record Stored(FakeFile file, long modifiedMicros) {}

  private final NavigableMap<Path, Stored> names = new TreeMap<>();
  private final NavigableMap<Path, Stored> durableNames = new TreeMap<>();
  private LongSupplier wallMicros = () -> 0;
  private Consumer<Path> afterReplacing = file -> {};

  /** For each start of its node. */
  void mount(LongSupplier clock, Consumer<Path> replaced) {
    wallMicros = clock;
    afterReplacing = replaced;
  }

  void losePower(Random random) {
    Set<Path> all = new TreeSet<>(names.keySet());
    all.addAll(durableNames.keySet());
    for (Path name : all) {
      Stored left = (random.nextBoolean() ? names : durableNames).get(name);
      names.remove(name);
      if (left != null) {
        names.put(name, new Stored(left.file().afterPowerLoss(random), left.modifiedMicros()));
      }
    }
    durableNames.clear();
    durableNames.putAll(names);
  }

  /** Deletes for good, as an operator might while the node is down. */
  void wipe(Path directory) {
    delete(directory);
    durableNames.keySet().removeIf(name -> name.startsWith(directory));
  }

  @Override
  public OpenFile open(Path file) {
    return new Open(names.computeIfAbsent(file, none -> new Stored(new FakeFile(), 0)).file());
  }

  @Override
  public OpenFile openToRead(Path file) throws IOException {
    return new Open(existing(file));
  }

  private FakeFile existing(Path file) throws IOException {
    Stored stored = names.get(file);
    if (stored == null) {
      throw new NoSuchFileException(file.toString());
    }
    return stored.file();
  }

  private record Open(FakeFile file) implements OpenFile {
    @Override
    public void read(long position, ByteBuffer into) {
      int from = (int) Math.min(position, file.visible.length);
      into.put(file.visible, from, Math.min(into.remaining(), file.visible.length - from));
      into.put(new byte[into.remaining()]);
    }

    @Override
    public void write(long position, ByteBuffer from) {
      byte[] bytes = new byte[from.remaining()];
      from.get(bytes);
      file.write(Math.toIntExact(position), bytes);
    }

    @Override
    public void truncate(long length) {
      file.truncate(Math.toIntExact(length));
    }

    @Override
    public void sync() {
      file.sync();
    }

    @Override
    public void close() {}
  }

  @Override
  public byte[] readWhole(Path file) throws IOException {
    return existing(file).visible.clone();
  }

  @Override
  public void replace(Path file, byte[] content) {
    var whole = new FakeFile();
    whole.write(0, content);
    whole.sync();
    names.put(file, new Stored(whole, wallMicros.getAsLong()));
    syncDirectory(file.resolveSibling(""));
    afterReplacing.accept(file);
  }

  @Override
  public boolean exists(Path file) {
    return names.containsKey(file);
  }

  @Override
  public long length(Path file) {
    Stored stored = names.get(file);
    return stored == null ? 0 : stored.file().visible.length;
  }

  @Override
  public long modifiedMicros(Path file) {
    Stored stored = names.get(file);
    return stored == null ? 0 : stored.modifiedMicros();
  }

  @Override
  public long freeBytes(Path directory) {
    return 1L << 30;
  }

  @Override
  public List<Path> list(Path directory) {
    return names.keySet().stream()
        .filter(name -> name.startsWith(directory))
        .map(name -> directory.resolve(name.getName(directory.getNameCount())))
        .distinct()
        .toList();
  }

  @Override
  public void delete(Path path) {
    names.keySet().removeIf(name -> name.startsWith(path));
  }

  @Override
  public void syncDirectory(Path directory) {
    durableNames.keySet().removeIf(name -> directory.equals(name.getParent()));
    names.forEach(
        (name, stored) -> {
          if (directory.equals(name.getParent())) {
            durableNames.put(name, stored);
          }
        });
  }
}
