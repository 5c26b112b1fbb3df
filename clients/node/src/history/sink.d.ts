import type { RecordBytes } from "../format/record";

/** What the next writer of a history must know to go on. */
export interface State {
  time: number;
  position: number;
  wallMicros: number;
  /** How many numbers have been given out. */
  peers: number;
  flags: number;
  inGap: boolean;
  tainted: boolean;
  ended: boolean;
}

/** Where a history's bytes go. */
export interface Sink {
  /** Its one element is 1 if the history lacks a change. Setting that needs no room on the stack. */
  readonly unrecorded: Uint8Array;
  /** Drops what has not been committed, and gives the state after the rest. */
  rewind(): State;
  /** Whether so many more bytes fit, and still leave room for a GAP. Only a full disk refuses one who overdraws. */
  hasRoom(size: number, overdrawing: boolean): boolean;
  /** Whether there is room enough to end a gap. */
  hasRecovered(): boolean;
  append(record: RecordBytes): void;
  /** Publishes all that has been appended, and the state after it. */
  commit(state: State): void;
  /** Says that the wall clock is about to be read for the next record. */
  markTiming(): void;
  markEnding(): void;
  markUnrecorded(): void;
  /** Has the history's next life begin with a doubt. */
  markHeardLate(): void;
  /** Whether a process of this spool has had to send a message with no stamp. */
  wasStampLost(): boolean;
  close(): void;
}
