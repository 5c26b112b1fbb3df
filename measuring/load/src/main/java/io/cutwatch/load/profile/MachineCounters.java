package io.cutwatch.load.profile;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The seconds that all cores of a machine have spent in each state.
 *
 * @param disk idle while a thread waited for a disk
 * @param stolen taken from a virtual machine by its host
 */
public record MachineCounters(
    double computing, double kernel, double disk, double stolen, double idle) {
  static MachineCounters read() throws IOException {
    return parse(Files.readAllLines(Path.of("/proc/stat")).get(0));
  }

  /** The fields are user, nice, system, idle, iowait, irq, softirq and steal. */
  static MachineCounters parse(String line) {
    double[] field =
        Arrays.stream(line.split(" +", -1))
            .skip(1)
            .mapToDouble(ticks -> Long.parseLong(ticks) / ThreadCounters.TICKS_PER_SECOND)
            .toArray();
    return new MachineCounters(
        field[0] + field[1], field[2] + field[5] + field[6], field[4], field[7], field[3]);
  }

  MachineCounters since(MachineCounters before) {
    return new MachineCounters(
        computing - before.computing,
        kernel - before.kernel,
        disk - before.disk,
        stolen - before.stolen,
        idle - before.idle);
  }
}
