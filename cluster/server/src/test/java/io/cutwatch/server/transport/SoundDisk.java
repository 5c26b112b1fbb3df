package io.cutwatch.server.transport;

/** For tests in which no disk fails. */
final class SoundDisk implements Durability, DamageWatch {
  volatile long checkedSnapshot = -1;

  @Override
  public void requireTerm(long term, boolean voted) {}

  @Override
  public void requireAppended(long term, long index) {}

  @Override
  public void requireCommitted(long term, long index) {}

  @Override
  public void requireElectable(long term, long index) {}

  @Override
  public void suspect() {}

  @Override
  public boolean isBeyondMending() {
    return false;
  }

  @Override
  public void requireSound(long term, long index) {
    checkedSnapshot = index;
  }
}
