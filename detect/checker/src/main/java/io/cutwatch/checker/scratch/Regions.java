package io.cutwatch.checker.scratch;

import io.cutwatch.checker.PageFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Divides one file among several writers, an extent at a time, so that each can have a thread. */
public final class Regions {
  private static final int EXTENT_BYTES = 256 << 10;

  private final PageFile file;
  private final List<Region> regions = new ArrayList<>();
  private int extents;

  public Regions(PageFile file) {
    this.file = file;
  }

  /** A file of its own, in which no read or write may cross a page's end. */
  public PageFile add() {
    var region = new Region();
    regions.add(region);
    return region;
  }

  private synchronized int newExtent() {
    return extents++;
  }

  void sync() {
    file.sync();
  }

  void save(Saver out) {
    out.put(extents);
    regions.forEach(region -> out.put(region.own.toIntArray(), region.own.size()));
  }

  /** Call once it has as many regions as when it was saved. */
  public void load(Loader in) {
    extents = in.nextInt();
    for (Region region : regions) {
      for (int extent : in.nextInts()) {
        region.own.addInt(extent);
      }
    }
  }

  private final class Region implements PageFile {
    private final IntArrayList own = new IntArrayList();

    private long place(long offset) {
      while (own.size() <= offset / EXTENT_BYTES) {
        own.addInt(newExtent());
      }
      return (long) own.getInt((int) (offset / EXTENT_BYTES)) * EXTENT_BYTES
          + offset % EXTENT_BYTES;
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      file.read(place(offset), into);
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      file.write(place(offset), from);
    }

    @Override
    public void sync() {
      file.sync();
    }
  }
}
