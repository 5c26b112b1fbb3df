package io.cutwatch.verify;

/** What one host's clock showed. */
record WallTime(HostClock clock, long micros) {}
