package io.cutwatch.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** A file's bytes as programs see them, and as they are on the platter. */
final class FakeFile {
  private static final class Write {
    final int position;
    final byte[] bytes;

    Write(int position, byte[] bytes) {
      this.position = position;
      this.bytes = bytes;
    }
  }

  /** Bytes that the disk refuses to read until they are mended or written over. */
  static final class BadBlock {
    private final int position;
    private boolean mended;

    private BadBlock(int position) {
      this.position = position;
    }

    void mend() {
      mended = true;
    }
  }

  byte[] visible = {};

  private byte[] durable = {};
  private final List<Write> unsynced = new ArrayList<>();
  private @Nullable BadBlock badBlock;

  void write(int position, byte[] bytes) {
    visible = overlay(visible, position, bytes);
    unsynced.add(new Write(position, bytes.clone()));
    badBlock = isReadable(position, bytes.length) ? badBlock : null;
  }

  /** At worst that is on the platter at once. */
  void truncate(int length) {
    visible = Arrays.copyOf(visible, Math.min(length, visible.length));
    durable = Arrays.copyOf(durable, Math.min(length, durable.length));
    unsynced.removeIf(write -> write.position >= length);
  }

  boolean isReadable(int position, int length) {
    return badBlock == null
        || badBlock.mended
        || badBlock.position < position
        || badBlock.position >= position + length;
  }

  BadBlock spoilBlock(Random random) {
    badBlock = new BadBlock(random.nextInt(Math.max(1, visible.length)));
    return badBlock;
  }

  /** As on Linux, the writes stay visible, and no later sync tries them again. */
  void failSync(Random random) {
    durable = afterPowerLoss(random).durable;
    unsynced.clear();
  }

  void sync() {
    syncAllBut(0);
  }

  void syncAllBut(int lastWrites) {
    while (unsynced.size() > lastWrites) {
      Write write = unsynced.remove(0);
      durable = overlay(durable, write.position, write.bytes);
    }
  }

  /** What might be left after a power loss: each unsynced write whole, torn, garbled or gone. */
  FakeFile afterPowerLoss(Random random) {
    byte[] left = durable.clone();
    for (Write write : unsynced) {
      byte[] bytes = write.bytes;
      switch (random.nextInt(5)) {
        case 0 -> bytes = write.bytes;
        case 1 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
        case 2 -> {
          bytes = bytes.clone();
          Arrays.fill(bytes, random.nextInt(bytes.length + 1), bytes.length, (byte) 0x55);
        }
        default -> bytes = new byte[0];
      }
      left = overlay(left, write.position, bytes);
    }
    FakeFile file = new FakeFile();
    file.replace(left);
    file.badBlock = badBlock;
    return file;
  }

  FakeFile asItIs() {
    FakeFile file = new FakeFile();
    file.replace(visible.clone());
    file.badBlock = badBlock;
    return file;
  }

  /** If {@code hidden}, programs see no damage until the power is lost. */
  void corrupt(Random random, boolean hidden) {
    byte[] cached = visible;
    byte[] bytes = visible.clone();
    if (random.nextInt(4) == 0) {
      bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
    } else if (bytes.length > 0) {
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    replace(bytes);
    visible = hidden ? cached : visible;
  }

  private void replace(byte[] bytes) {
    visible = bytes;
    durable = bytes.clone();
    unsynced.clear();
  }

  private static byte[] overlay(byte[] base, int position, byte[] bytes) {
    if (bytes.length == 0) {
      return base;
    }
    int end = position + bytes.length;
    byte[] result = end > base.length ? Arrays.copyOf(base, end) : base;
    System.arraycopy(bytes, 0, result, position, bytes.length);
    return result;
  }
}
