import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Touches spools as a shipper does, and sends nothing. Arguments: the directory, then the runs. */
public final class Drain {
  private static final long TICK_MILLIS = 10;

  private Drain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<SpoolReader> readers = new ArrayList<>();
    for (String run : List.of(arguments).subList(1, arguments.length)) {
      for (SpoolEntry entry : new Spool(Path.of(arguments[0])).run(run).histories()) {
        readers.add(entry.open());
      }
    }
    byte[] bytes = new byte[1 << 20];
    while (true) {
      for (SpoolReader reader : readers) {
        long from = reader.released();
        int count = (int) Math.min(bytes.length, reader.length() - from);
        reader.read(from, bytes, 0, count);
        reader.release(from + count);
      }
      Thread.sleep(TICK_MILLIS);
    }
  }
}
