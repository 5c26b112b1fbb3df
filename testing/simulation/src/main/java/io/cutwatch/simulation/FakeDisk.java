package io.cutwatch.simulation;

import io.cutwatch.store.disk.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A disk with these faults. A power loss keeps, tears, garbles or drops each unsynced write, and
 * keeps or undoes each unsynced change of a name, all independently. A program can die between any
 * two operations. A full disk writes part of the bytes and throws; a failed sync throws and leaves
 * its writes unsynced, or on a failing disk visible but lost. Files can be flipped, cut short or
 * removed, and blocks can be unreadable.
 */
final class FakeDisk implements Disk {
  private static final FakeFile DIRECTORY = new FakeFile();

  boolean full;
  boolean syncsFail;

  private final Random random;
  private final PlantedBug bug;
  private final Map<String, FakeFile> names = new TreeMap<>();
  private final Map<String, FakeFile> durableNames = new TreeMap<>();
  private int operationsUntilDeath;

  FakeDisk(Random random, PlantedBug bug) {
    this.random = random;
    this.bug = bug;
  }

  /** With 0, never. */
  void dieAfter(int operations) {
    operationsUntilDeath = operations;
  }

  /** What a power loss might leave now. This disk is not changed. */
  FakeDisk afterPowerLoss() {
    FakeDisk left = new FakeDisk(random, bug);
    Set<String> all = new TreeSet<>(names.keySet());
    all.addAll(durableNames.keySet());
    for (String name : all) {
      FakeFile file = (random.nextBoolean() ? names : durableNames).get(name);
      String parent = parentOf(name);
      if (file != null && (parent.isEmpty() || left.names.containsKey(parent))) {
        left.names.put(name, file == DIRECTORY ? file : file.afterPowerLoss(random));
      }
    }
    left.durableNames.putAll(left.names);
    return left;
  }

  /** What a program would find now, with no loss of power. */
  FakeDisk asItIs() {
    FakeDisk copy = new FakeDisk(random, bug);
    names.forEach((name, file) -> copy.names.put(name, file == DIRECTORY ? file : file.asItIs()));
    return copy;
  }

  List<String> files() {
    return names.keySet().stream().filter(name -> names.get(name) != DIRECTORY).toList();
  }

  FakeFile.BadBlock spoilBlockOf(String file) {
    return Objects.requireNonNull(names.get(file)).spoilBlock(random);
  }

  /** Returns what it has done. */
  String corruptSomething() {
    List<String> files = files();
    if (files.isEmpty()) {
      return "has no file to corrupt";
    }
    String name = files.get(random.nextInt(files.size()));
    if (random.nextInt(6) == 0) {
      names.remove(name);
      durableNames.remove(name);
      return "loses " + name;
    }
    names.getOrDefault(name, DIRECTORY).corrupt(random, bug == PlantedBug.READ_BACK_FROM_CACHE);
    return "has damage in " + name;
  }

  @Override
  public List<String> list(String directory) {
    return names.keySet().stream()
        .filter(name -> parentOf(name).equals(directory))
        .map(name -> name.substring(name.indexOf('/') + 1))
        .toList();
  }

  @Override
  public long size(String file) {
    return names.getOrDefault(file, DIRECTORY).visible.length;
  }

  @Override
  public long freeBytes() {
    return full ? 0 : 1L << 30;
  }

  @Override
  public void read(String file, long position, byte[] into, int length) throws IOException {
    byte[] bytes = existing(file).visible;
    if (position + length > bytes.length) {
      throw new EOFException(file);
    }
    if (!existing(file).isReadable((int) position, length)) {
      throw new IOException("Input/output error");
    }
    System.arraycopy(bytes, (int) position, into, 0, length);
  }

  @Override
  public void write(String file, long position, byte[] source, int length) throws IOException {
    operate();
    byte[] bytes = Arrays.copyOf(source, length);
    if (!parentOf(file).isEmpty()) {
      names.put(parentOf(file), DIRECTORY);
    }
    FakeFile target = names.computeIfAbsent(file, name -> new FakeFile());
    if (full && random.nextInt(4) > 0) {
      target.write((int) position, Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
      throw new IOException("No space left on device");
    }
    target.write((int) position, bytes);
  }

  @Override
  public void sync(String file) throws IOException {
    operate();
    if (full && random.nextBoolean()) {
      throw new IOException("No space left on device");
    }
    if (syncsFail && random.nextBoolean()) {
      existing(file).failSync(random);
      throw new IOException("Input/output error");
    }
    existing(file).syncAllBut(bug == PlantedBug.CONFIRM_BEFORE_SYNC ? 1 : 0);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    operate();
    if (!directory.isEmpty()) {
      existing(directory);
    }
    if (syncsFail && random.nextInt(4) == 0) {
      throw new IOException("Input/output error");
    }
    if (bug != PlantedBug.UNSYNCED_DIRECTORY) {
      durableNames.keySet().removeIf(name -> parentOf(name).equals(directory));
      names.forEach(
          (name, file) -> {
            if (parentOf(name).equals(directory)) {
              durableNames.put(name, file);
            }
          });
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    operate();
    names.put(to, existing(from));
    names.remove(from);
  }

  @Override
  public void delete(String path) {
    operate();
    names.keySet().removeIf(name -> name.equals(path) || parentOf(name).equals(path));
  }

  private FakeFile existing(String name) throws NoSuchFileException {
    FakeFile file = names.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private void operate() {
    if (operationsUntilDeath > 0 && --operationsUntilDeath == 0) {
      throw new Life.Death();
    }
  }

  private static String parentOf(String name) {
    return name.substring(0, Math.max(0, name.indexOf('/')));
  }
}
