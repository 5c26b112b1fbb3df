const { storable, storedKey } = require("./format/text");
const { warn } = require("./warn");

/**
 * @typedef {import("../index").Hold} Hold
 * @typedef {import("./history/recorder").Recorder} Recorder
 * @typedef {import("../index").Key | typeof NO_KEY} AnyKey
 */

/** Stands in for the key of a flag that has none. */
const NO_KEY = Symbol("no key");

/** @implements {Hold} */
class OpenHold {
  #end;

  /** @param {((note: string | undefined) => void) | undefined} end */
  constructor(end) {
    this.#end = end;
  }

  /** @param {string} [note] */
  release(note) {
    const end = this.#end;
    this.#end = undefined;
    end?.(note);
  }

  [Symbol.dispose]() {
    this.release();
  }
}

/** The hold of a probe that records nothing. */
const NO_HOLD = new OpenHold(undefined);

/** Takes the application's changes of one name to the history, with keys, notes and values in their stored forms. */
class Changes {
  #recorder;
  #flags;
  #context;
  #name;
  #warned = false;

  /**
   * @param {Recorder} recorder
   * @param {string} name
   * @param {number} shape
   * @param {boolean} isGauge
   * @param {(() => string) | undefined} context
   */
  constructor(recorder, name, shape, isGauge, context) {
    this.#recorder = recorder;
    this.#flags = recorder.guard(() => recorder.flags.declare(storable(name), shape, isGauge));
    this.#context = context;
    this.#name = name;
  }

  /**
   * @param {AnyKey} key
   * @param {boolean} value
   * @param {string} [note]
   */
  set(key, value, note) {
    this.#recorder.guard(() =>
      value ? this.#flags.raise(this.#key(key), this.#note(note)) : this.#flags.lower(this.#key(key), this.#note(note)),
    );
  }

  /**
   * @param {AnyKey} key
   * @param {string} [note]
   * @returns {Hold}
   */
  hold(key, note) {
    return this.#recorder.guard(() => {
      const stored = this.#key(key);
      const hold = this.#flags.hold(stored, this.#note(note));
      return new OpenHold((last) => this.#recorder.guard(() => this.#flags.release(stored, hold, this.#note(last))));
    });
  }

  /**
   * @param {AnyKey} key
   * @param {number | bigint} value
   * @param {string} [note]
   */
  setValue(key, value, note) {
    const exact = exactly(value);
    if (exact !== undefined) {
      this.#recorder.guard(() => this.#flags.setValue(this.#key(key), exact, this.#note(note)));
      return;
    }
    // To throw would make the program differ under a run.
    this.set(key, false, note);
    this.#recorder.markUnrecorded();
    if (!this.#warned) {
      this.#warned = true;
      warn(`the gauge ${this.#name} was given ${String(value)}, which is no whole number of 64 bits. That is a gap`);
    }
  }

  /** @param {AnyKey} key */
  #key(key) {
    return key === NO_KEY ? null : storedKey(key, this.#recorder.markUnrecorded);
  }

  /** @param {string | undefined} note */
  #note(note) {
    const [context, own] = [this.#contextText(), String(note ?? "")];
    return context === "" && own === "" ? "" : storable(context && own ? `${context}: ${own}` : context + own);
  }

  #contextText() {
    try {
      return String(this.#context?.() ?? "");
    } catch (error) {
      return `no context: ${error}`; // The change itself must not be lost.
    }
  }
}

/**
 * Gives one form for each whole number of 64 bits, and undefined for any other value.
 * @param {number | bigint} value
 */
function exactly(value) {
  if (Number.isSafeInteger(value)) {
    return value;
  }
  if (typeof value !== "bigint" && !Number.isInteger(value)) {
    return undefined;
  }
  const wide = BigInt(value);
  if (wide !== BigInt.asIntN(64, wide)) {
    return undefined;
  }
  return Number.isSafeInteger(Number(wide)) ? Number(wide) : wide;
}

module.exports = { Changes, NO_HOLD, NO_KEY };
