package io.cutwatch.probe.spool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.history.Provenance;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.WallClock;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** Facts about this machine, found without a socket or a name lookup. */
public final class Host {
  private static final Path LINUX_BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path LINUX_HOST_NAME = Path.of("/proc/sys/kernel/hostname");
  private static final Path PID_NAMESPACE = Path.of("/proc/self/ns/pid");

  /** The kernel gives it this fixed number. */
  private static final String FIRST_PID_NAMESPACE = "pid:[4026531836]";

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

  /** Whether a container has mounted a boot id of its own over the kernel's. */
  static boolean hasOwnBootId() throws IOException {
    return Files.exists(LINUX_BOOT_ID)
        && !Files.getAttribute(LINUX_BOOT_ID, "unix:dev")
            .equals(Files.getAttribute(Path.of("/proc"), "unix:dev"));
  }

  /** That of a history which starts now under this spool root. */
  public static Provenance provenance(Path root) throws IOException {
    String directory =
        Files.getAttribute(root, "unix:dev") + " " + Files.getAttribute(root, "unix:ino");
    return new Provenance(machine(), Hash.of(0, directory), WallClock.bootMicros());
  }

  /** As {@link Provenance#machine}. */
  private static long machine() throws IOException {
    return Hash.of(0, boot());
  }

  /** When the host booted, by its wall clock as that is set now. */
  public static long bootMicros() {
    return WallClock.bootMicros();
  }

  static long bootStartMillis() {
    return bootMicros() / 1_000;
  }

  /** Whether this process sees only some of the host's processes. */
  static boolean isInContainer() throws IOException {
    return Files.isSymbolicLink(PID_NAMESPACE)
        && !Files.readSymbolicLink(PID_NAMESPACE).toString().equals(FIRST_PID_NAMESPACE);
  }

  /** Random bits from the kernel. SecureRandom reads the same, but loads megabytes of classes. */
  static long randomLong() throws IOException {
    try (DataInputStream random = new DataInputStream(new FileInputStream("/dev/urandom"))) {
      return random.readLong();
    }
  }

  /**
   * A variable of the environment, read as UTF-8 if it can be. The JVM goes by the locale, and with
   * none it garbles all but ASCII.
   */
  public static String asUtf8(String variable, String value) {
    if (US_ASCII.newEncoder().canEncode(value) || !value.equals(System.getenv(variable))) {
      return value;
    }
    try (InputStream in = new FileInputStream("/proc/self/environ")) {
      for (String entry : new String(in.readAllBytes(), ISO_8859_1).split("\0", -1)) {
        if (entry.startsWith(variable + '=')) {
          ByteBuffer bytes = ISO_8859_1.encode(entry.substring(variable.length() + 1));
          return UTF_8.newDecoder().decode(bytes).toString();
        }
      }
      return value;
    } catch (IOException notLinuxOrNotUtf8) {
      return value;
    }
  }

  /** The host's name, for display only. */
  public static String name() throws IOException {
    return Files.exists(LINUX_HOST_NAME)
        ? Files.readString(LINUX_HOST_NAME).strip()
        : System.getenv().getOrDefault("HOSTNAME", "");
  }
}
