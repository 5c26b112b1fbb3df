/** The name under which a stamp travels in a header. */
export const STAMP_HEADER: "cutwatch-stamp";

/** The number 17 is the key "17", which is not "017". Bytes stand for their content, which need not be UTF-8. */
export type Key = string | number | bigint | Uint8Array;

/** Each that is left out comes from its environment variable, if it has one. */
export interface Options {
  /** `CUTWATCH_RUN`: the run's name. With none, the probe does nothing. */
  run?: string;
  /** `CUTWATCH_SPOOL`: the directory that this host's shipper reads. */
  spool?: string;
  /** `CUTWATCH_SPOOL_LIMIT`: the most unshipped bytes. */
  spoolLimit?: number;
  /** Gives text to put before each change's note, such as a trace id. It must not use the probe. */
  context?: () => string;
}

/**
 * Opens the probe of one process. It throws for a bad name or setting, or if the spool cannot be created.
 * Under `cutwatch/register`, every call gives the one probe that stamps the program's HTTP.
 *
 * @param name by default `CUTWATCH_PROCESS`, or else the script's name and a digest of its command line
 */
export function open(name?: string, options?: Options): Probe;

/** Makes a key with parts, which a watch can take apart. */
export function keyOf(...parts: Key[]): string;

/** One process's connection to Cutwatch. No call waits for the debugger or uses the network. */
export interface Probe {
  /** Whether a run is configured. If not, calls do nothing and stamps are empty. */
  readonly enabled: boolean;
  /** Declares a flag, false at first. Declaring a name again gives the same flag. */
  flag(name: string): Flag;
  /** Declares a flag for each key. */
  keyedFlag(name: string): KeyedFlag;
  /** Declares a gauge, which has no value at first, and nothing to do with a flag of the same name. */
  gauge(name: string): Gauge;
  /** Declares a gauge for each key. */
  keyedGauge(name: string): KeyedGauge;
  /** The stamp for an outgoing message, of at most 16 bytes. It may be accepted late, twice, by many or never. */
  stamp(): Uint8Array;
  /** The same as URL-safe text. */
  stampText(): string;
  /** Takes in an incoming message's stamp. None, or one of another run, counts as a message with no stamp. */
  accept(stamp: Uint8Array | null | undefined): void;
  /** The same for the text form, as a header has it. */
  acceptText(text: string | string[] | null | undefined): void;
  /** Records a doubt: a signal has come from a process of the run, and its stamp is missing. */
  acceptLost(): void;
  /** Ends the history. Call it after the last change and the last receive, or never: an exit or a kill loses nothing. */
  close(): void;
}

/** A named boolean of the process. It is true while it is set to true or has any hold. Notes show in explanations. */
export interface Flag {
  /** A repeat does nothing, and false ends no hold. */
  set(value: boolean, note?: string): void;
  /** Keeps the flag true until the result is released. */
  hold(note?: string): Hold;
  /** Makes a hold that ends at once, so that `TWICE` counts every call. */
  mark(note?: string): void;
}

/** A flag for each key, such as `lock[17]`. */
export interface KeyedFlag {
  set(key: Key, value: boolean, note?: string): void;
  hold(key: Key, note?: string): Hold;
  mark(key: Key, note?: string): void;
}

/** One task's claim on a flag. `using` releases it too. */
export interface Hold extends Disposable {
  /** A second call does nothing. */
  release(note?: string): void;
}

/** A named whole number of 64 bits. Any other value clears it, and is a gap. */
export interface Gauge {
  set(value: number | bigint, note?: string): void;
  /** Leaves it with no value, so that no comparison with it holds. */
  clear(): void;
}

/** A gauge for each key, such as `checkpoint[orders]`. */
export interface KeyedGauge {
  set(key: Key, value: number | bigint, note?: string): void;
  clear(key: Key): void;
}
