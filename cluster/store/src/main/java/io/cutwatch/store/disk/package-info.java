/** A store's files, the framing of their records, and the workers that wait for the disk. */
package io.cutwatch.store.disk;
