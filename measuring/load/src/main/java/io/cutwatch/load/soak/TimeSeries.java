package io.cutwatch.load.soak;

import io.cutwatch.load.rig.Usage;
import io.cutwatch.load.tidewater.Counter;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A CSV file with a row for each period of the window, written as the run goes. */
public final class TimeSeries implements AutoCloseable {
  static final int PERIOD_SECONDS = 5;

  private static final String HEADINGS =
      "seconds,messages_per_s,detections,delay_p50_ms,delay_p99_ms,delay_max_ms,debugger_cores,"
          + "application_cores,traffic_share,node_resident_bytes,shipper_resident_bytes,disk_bytes,"
          + "offered_per_s,unreported,busiest_node_cores,unix_seconds";

  private final Writer out;
  private final Path plantsFile;
  private final double offeredPerSecond;

  public TimeSeries(Path file, double offeredPerSecond) throws IOException {
    this.offeredPerSecond = offeredPerSecond;
    plantsFile = file.resolveSibling(file.getFileName() + ".plants");
    out = OutputFiles.create(file);
    out.write(HEADINGS + "\n");
  }

  void add(
      long openMicros, Window period, List<Delay> all, int unreported, @Nullable Long diskBytes)
      throws IOException {
    long from = period.from().service().micros();
    long to = period.to().service().micros();
    List<Delay> delays =
        all.stream().filter(d -> d.reportedMicros() >= from && d.reportedMicros() < to).toList();
    Stream<@Nullable Number> cells =
        Stream.of(
            (to - openMicros) / 1e6,
            Math.round(period.perSecond(Counter.DELIVERED)),
            delays.size(),
            Delay.percentileMillis(delays, 50),
            Delay.percentileMillis(delays, 99),
            Delay.percentileMillis(delays, 100),
            period.debuggerCores(),
            period.serviceCores(),
            period.trafficShare(),
            mostResident(period.to().debugger().nodes()),
            mostResident(period.to().debugger().shippers()),
            diskBytes,
            Math.round(offeredPerSecond),
            unreported,
            period.busiestNodeCores(),
            to / 1e6);
    out.write(cells.map(TimeSeries::cell).collect(Collectors.joining(",", "", "\n")));
    out.flush();
  }

  /** Writes a second CSV file beside the first, for percentiles over any stretch of the run. */
  void addPlants(long openMicros, List<Delay> delays) throws IOException {
    Stream<String> rows =
        delays.stream()
            .sorted(Comparator.comparingLong(Delay::setMicros))
            .map(
                delay ->
                    Math.round((delay.setMicros() - openMicros) / 1e3) / 1e3
                        + ","
                        + cell((delay.reportedMicros() - delay.setMicros()) / 1e3));
    Files.write(plantsFile, Stream.concat(Stream.of("seconds,delay_ms"), rows).toList());
  }

  private static String cell(@Nullable Number number) {
    Number shown = number instanceof Double real ? Figures.rounded(real) : number;
    return shown == null ? "" : shown.toString();
  }

  private static long mostResident(Map<String, Usage.Part> parts) {
    return parts.values().stream().mapToLong(Usage.Part::residentBytes).max().orElse(0);
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
