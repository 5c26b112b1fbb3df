package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.probe.spool.DamagedBacklogException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class BacklogChecksumTest {
  private static final int BLOCK = 8192;
  private static final int CHECKED_BLOCK = BLOCK + 8;
  private static final int VERSION_AT = 8;

  /** An {@link Application}'s changes fill the slots within so many lives. */
  private static final int LIVES = 2;

  @TempDir Path root;

  @ParameterizedTest
  @EnumSource
  void otherBytesThanWereSpilledAreRefused(Application language) throws Exception {
    spill(language);
    byte[] sound = Files.readAllBytes(backlog());
    byte[] flipped = sound.clone();
    flipped[BLOCK + 100] ^= 1;
    byte[] zeroed = sound.clone();
    Arrays.fill(zeroed, CHECKED_BLOCK, 2 * CHECKED_BLOCK, (byte) 0);
    byte[] misplaced = sound.clone();
    System.arraycopy(sound, 2 * CHECKED_BLOCK, misplaced, CHECKED_BLOCK, CHECKED_BLOCK);

    try (Shipment shipment = new Shipment(root, "a")) {
      shipment.ship(BLOCK - 1);
      for (byte[] damaged : new byte[][] {flipped, zeroed, misplaced}) {
        Files.write(backlog(), damaged);
        assertThatThrownBy(shipment::shipAll).isInstanceOf(DamagedBacklogException.class);
      }
      Files.write(backlog(), sound);
      assertThat(shipment.shipAll().count("raise")).isEqualTo(LIVES * Application.CHANGES / 2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBacklogOfVersionTwoIsContinuedInTheSameFile(Application language) throws Exception {
    spill(language);
    long unchecked = rewriteAsVersionTwo();
    spill(language);

    assertThat(Files.size(backlog())).isGreaterThan(unchecked);
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().count("raise")).isEqualTo(LIVES * Application.CHANGES);
    }
  }

  private void spill(Application language) throws Exception {
    for (int life = 0; life < LIVES; life++) {
      Process process = language.start(root);
      process.getOutputStream().close();
      assertThat(process.waitFor()).isZero();
    }
  }

  /** Returns the backlog's new size. */
  private long rewriteAsVersionTwo() throws IOException {
    byte[] checked = Files.readAllBytes(backlog());
    try (var main = new RandomAccessFile(Shipment.histories(root).get(0).file().toFile(), "rw");
        var plain = new RandomAccessFile(backlog().toFile(), "rw")) {
      main.seek(VERSION_AT);
      main.write(2);
      plain.setLength(0);
      for (int at = 0; at + CHECKED_BLOCK <= checked.length; at += CHECKED_BLOCK) {
        plain.write(checked, at, BLOCK);
      }
      return plain.length();
    }
  }

  private Path backlog() throws IOException {
    return Path.of(Shipment.histories(root).get(0).file() + ".0");
  }
}
