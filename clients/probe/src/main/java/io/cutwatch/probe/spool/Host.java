package io.cutwatch.probe.spool;

import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** Facts about this machine, found without a socket or a name lookup. */
public final class Host {
  private static final Path LINUX_BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path LINUX_HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  private Host() {}

  /** Text that differs from boot to boot. Off Linux, it is when the first process started. */
  static String boot() throws IOException {
    if (Files.exists(LINUX_BOOT_ID)) {
      return Files.readString(LINUX_BOOT_ID).strip();
    }
    return ProcessHandle.of(1)
        .flatMap(first -> first.info().startInstant())
        .map(Instant::toString)
        .orElseThrow(() -> new IOException("this system does not tell one boot from the next"));
  }

  /** Random bits from the kernel. SecureRandom reads the same, but loads megabytes of classes. */
  static long randomLong() throws IOException {
    try (DataInputStream random = new DataInputStream(new FileInputStream("/dev/urandom"))) {
      return random.readLong();
    }
  }

  /** The host's name, for display only. */
  public static String name() throws IOException {
    return Files.exists(LINUX_HOST_NAME)
        ? Files.readString(LINUX_HOST_NAME).strip()
        : System.getenv().getOrDefault("HOSTNAME", "");
  }
}
