/** Which bytes of a history can be had, and those that are in memory. */
package io.cutwatch.store.bytes;
