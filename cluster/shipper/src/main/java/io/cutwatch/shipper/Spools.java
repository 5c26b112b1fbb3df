package io.cutwatch.shipper;

import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolScan;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** A host's spools, as its shipper sees them. */
public interface Spools {
  /**
   * The names of the runs that have spools here.
   *
   * @param fresh if false, the answer may be a moment old
   * @param unreadable hears why a run had to be left out
   */
  List<String> runNames(boolean fresh, Consumer<IOException> unreadable) throws IOException;

  /** The spools of a run, which may be none yet. */
  Run run(String name) throws IOException;

  /** The spools of one run. */
  interface Run {
    /** Ties the spools to a cluster. False if they went to another, whose run had the same name. */
    boolean claimFor(String cluster) throws IOException;

    /** The ids of its histories, with {@code fresh} as in {@link #runNames}. */
    List<Long> histories(boolean fresh) throws IOException;

    History open(long id) throws IOException;

    /** Takes histories that {@link #open} gave. It is good until one of them is closed. */
    default Scan scan(List<History> histories) {
      return new Scan() {
        @Override
        public long[] lengths() {
          return histories.stream().mapToLong(History::length).toArray();
        }

        @Override
        public void readAhead() {}

        @Override
        public void sighted(long[] wallMicros) {
          for (int i = 0; i < histories.size(); i++) {
            histories.get(i).sighted(wallMicros[i]);
          }
        }
      };
    }

    /** From now on no history starts or restarts here. */
    void markFinished() throws IOException;

    /** Deletes some of the archived spools, and returns whether all are gone. */
    boolean deleteSomeArchived() throws IOException;

    void delete() throws IOException;
  }

  /** Looks at many spools at once. The methods are those of {@link SpoolScan}. */
  interface Scan {
    long[] lengths();

    void readAhead();

    void sighted(long[] wallMicros);
  }

  /** One history's spool. The methods are those of {@link SpoolReader}. */
  interface History {
    String process();

    long length();

    long released();

    void read(long offset, byte[] into, int at, int count) throws IOException;

    void release(long offset) throws IOException;

    SpoolReader.State state() throws IOException;

    boolean isEndedAndReleased();

    void sighted(long wallMicros);

    boolean seal() throws IOException;

    boolean isArchivable();

    boolean archive() throws IOException;

    void close();

    void delete() throws IOException;
  }
}
