package io.cutwatch.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
  private static final int REFUSED = 7;

  @TempDir Path directory;

  /** Another process, which tries for the lock. */
  public static void main(String[] arguments) throws IOException {
    System.exit(DirectoryLock.tryTake(Path.of(arguments[0]), "lock").isPresent() ? 0 : REFUSED);
  }

  @Test
  void aRefusalInThisProcessDoesNotLetAnotherIn() throws Exception {
    Path data = directory.resolve("data");
    DirectoryLock lock = DirectoryLock.tryTake(data, "lock").orElseThrow();
    Path alias = Files.createSymbolicLink(directory.resolve("alias"), data);

    assertThat(DirectoryLock.tryTake(alias, "lock")).isEmpty();
    assertThat(statusOfAnotherProcess(data)).isEqualTo(REFUSED);
    lock.close();
    assertThat(statusOfAnotherProcess(data)).isZero();
  }

  @Test
  void closingTwiceLeavesTheNextHolderAlone() throws IOException {
    DirectoryLock first = DirectoryLock.tryTake(directory, "lock").orElseThrow();
    first.close();
    DirectoryLock second = DirectoryLock.tryTake(directory, "lock").orElseThrow();
    first.close();

    assertThat(DirectoryLock.tryTake(directory, "lock")).isEmpty();
    second.close();
  }

  private static int statusOfAnotherProcess(Path data) throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            DirectoryLockTest.class.getName(),
            data.toString())
        .start()
        .waitFor();
  }
}
