/** Finds where the debugger's time goes, from the kernel's counters and Flight Recorder. */
package io.cutwatch.load.profile;
