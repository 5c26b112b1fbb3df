package io.cutwatch.server.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Real ext4 disks whose blocks come from one thin pool, a tmpfs. Needs root. */
final class LoopDisks implements AutoCloseable {
  private static final int DISK_MEGABYTES = 160;
  private static final String AMPLE = "4G";

  /** Stops a file system as a loss of power does: what it has not yet written never is. */
  private static final String SHUT_DOWN =
      "python3 -c 'import fcntl, os, struct; EXT4_IOC_SHUTDOWN, NO_FLUSH = 0x8004587D, 2;"
          + " fcntl.ioctl(os.open(\".\", os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack(\"I\","
          + " NO_FLUSH))'";

  private final Path pool;
  private final List<Path> mounts = new ArrayList<>();

  LoopDisks(Path pool) throws IOException {
    this.pool = Files.createDirectory(pool);
    run(pool, "mount -t tmpfs -o size=%s pool .".formatted(AMPLE));
  }

  void add(Path mount) throws IOException {
    Files.createDirectories(mount);
    run(
        pool,
        ("head -c %dM /dev/zero > %2$s && mkfs.ext4 -qF -m0 -b4096"
                + " -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 %2$s"
                + " && fallocate -l %1$dM %2$s")
            .formatted(DISK_MEGABYTES, image(mount)));
    mount(mount);
    mounts.add(mount);
  }

  void cutPower() throws IOException {
    for (Path mount : mounts) {
      run(mount, SHUT_DOWN);
    }
  }

  /** Drops all that is cached. Nothing may have a file open. */
  void remount() throws IOException {
    for (Path mount : mounts) {
      // A mount namespace that was made meanwhile keeps the old image mounted, with its cache.
      run(
          pool,
          "sync -f '%s'; umount -l '%1$s' && cp --sparse=never %2$s copy && mv copy %2$s"
              .formatted(mount, image(mount)));
      mount(mount);
    }
  }

  /** From now on, a write to a free block succeeds, and its sync fails. */
  void exhaustPool() throws IOException {
    for (Path mount : mounts) {
      run(mount, "sync -f . && fstrim .");
    }
    resizePool("$(df -k --output=used . | tail -1 | tr -d ' ')k");
  }

  /**
   * Writes a directory's tables while the pool is exhausted, as the kernel does by itself after a
   * while. That leaves an error for each file's next sync.
   */
  void failToWriteBack(Path directory) throws IOException {
    // A direct read waits for the write, and unlike a sync it does not use the error up.
    run(directory, "for file in *.sst; do dd if=$file of=/dev/null iflag=direct bs=4M; done; true");
  }

  /** As a lack of memory would. What a failed sync did not write is then unreadable. */
  void evictCache() throws IOException {
    for (Path mount : mounts) {
      run(mount, "find . -name 'log_*' -exec dd if={} iflag=nocache count=0 ';'; true");
    }
  }

  void replenishPool() throws IOException {
    resizePool(AMPLE);
  }

  private void resizePool(String size) throws IOException {
    // A node may write just after the pool's use was read, and a size below the use is refused.
    String resize = "mount -o remount,size=%s '%s'".formatted(size, pool);
    run(pool, "for try in 1 2 3 4 5; do " + resize + " && exit; done");
  }

  void fill(Path mount) throws IOException {
    run(mount, "for size in 1M 4k; do dd if=/dev/zero bs=$size >> filler; sync -f .; done; true");
  }

  void free(Path mount) throws IOException {
    Files.delete(mount.resolve("filler"));
  }

  private void mount(Path mount) throws IOException {
    run(pool, "mount -o loop %s '%s'".formatted(image(mount), mount));
  }

  private static String image(Path mount) {
    return mount.getFileName() + ".image";
  }

  private static void run(Path directory, String script) throws IOException {
    var shell = new ProcessBuilder("sh", "-c", script).redirectErrorStream(true);
    Process process = shell.directory(directory.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(script + ": " + output);
    }
  }

  @Override
  public void close() throws IOException {
    for (Path mount : mounts) {
      run(pool, "umount -l '%s'".formatted(mount));
    }
    run(pool.resolve(".."), "umount -l '%s'".formatted(pool));
  }
}
