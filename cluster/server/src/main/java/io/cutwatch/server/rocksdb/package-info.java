/** The ledger's table of detections and bases, on disk. {@code DiskTable} keeps it in RocksDB. */
package io.cutwatch.server.rocksdb;
