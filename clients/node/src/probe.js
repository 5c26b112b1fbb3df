const { Changes, NO_HOLD, NO_KEY } = require("./changes");
const { Shape } = require("./history/flags");
const { UNREADABLE_STAMP } = require("./history/recorder");

/** Ends the text of a stamp if more of its message leaves later, as a streamed body does. */
const PARTIAL_MARK = "~";
const BASE64URL = /^(?:[\w-]{2,}=*)?$/;
const NO_STAMP = Buffer.alloc(0);

/**
 * @typedef {import("../index").Probe} Probe
 * @typedef {import("./history/recorder").Recorder} Recorder
 */

/** @implements {Probe} */
class RecordingProbe {
  #recorder;
  #context;

  /**
   * @param {boolean} enabled whether a run is configured
   * @param {Recorder | null} recorder null also if nothing can be recorded for that run
   * @param {(() => string) | undefined} context
   */
  constructor(enabled, recorder, context) {
    this.enabled = enabled;
    this.#recorder = recorder;
    this.#context = context;
  }

  /** @type {Probe["flag"]} */
  flag(name) {
    const changes = this.#declare(name, Shape.PLAIN, false);
    return {
      set: (value, note) => changes?.set(NO_KEY, value, note),
      hold: (note) => changes?.hold(NO_KEY, note) ?? NO_HOLD,
      mark: (note) => changes?.hold(NO_KEY, note).release(),
    };
  }

  /** @type {Probe["keyedFlag"]} */
  keyedFlag(name) {
    const changes = this.#declare(name, Shape.KEYED, false);
    return {
      set: (key, value, note) => changes?.set(key, value, note),
      hold: (key, note) => changes?.hold(key, note) ?? NO_HOLD,
      mark: (key, note) => changes?.hold(key, note).release(),
    };
  }

  /** @type {Probe["gauge"]} */
  gauge(name) {
    const changes = this.#declare(name, Shape.PLAIN, true);
    return { set: (value, note) => changes?.setValue(NO_KEY, value, note), clear: () => changes?.set(NO_KEY, false) };
  }

  /** @type {Probe["keyedGauge"]} */
  keyedGauge(name) {
    const changes = this.#declare(name, Shape.KEYED, true);
    return { set: (key, value, note) => changes?.setValue(key, value, note), clear: (key) => changes?.set(key, false) };
  }

  stamp() {
    return Buffer.from(this.#stampForNow());
  }

  stampText() {
    return this.#stampForNow().toString("base64url");
  }

  /** @type {Probe["accept"]} */
  accept(stamp) {
    const recorder = this.#recorder;
    recorder?.guard(() => recorder.accept(stamp ?? NO_STAMP, false));
  }

  /** @type {Probe["acceptText"]} */
  acceptText(text) {
    const recorder = this.#recorder;
    recorder?.guard(() => {
      const whole = String(text ?? "");
      const partial = whole.endsWith(PARTIAL_MARK);
      const unmarked = partial ? whole.slice(0, -1) : whole;
      // The decoder skips what it does not know, and could leave nothing.
      recorder.accept(BASE64URL.test(unmarked) ? Buffer.from(unmarked, "base64url") : UNREADABLE_STAMP, partial);
    });
  }

  acceptLost() {
    const recorder = this.#recorder;
    recorder?.guard(() => recorder.acceptLost());
  }

  close() {
    const recorder = this.#recorder;
    recorder?.guard(() => recorder.end());
  }

  #stampForNow() {
    const recorder = this.#recorder;
    return recorder?.guard(() => recorder.stamp()) ?? (this.enabled ? UNREADABLE_STAMP : NO_STAMP);
  }

  /**
   * @param {string} name
   * @param {number} shape
   * @param {boolean} isGauge
   */
  #declare(name, shape, isGauge) {
    return this.#recorder && new Changes(this.#recorder, name, shape, isGauge, this.#context);
  }
}

/**
 * @param {import("./settings").RunSettings | null} settings
 * @param {(() => string) | undefined} context
 */
function openProbe(settings, context) {
  // With no run, no native code is loaded.
  return new RecordingProbe(settings !== null, settings && require("./spool/opener").openRecorder(settings), context);
}

module.exports = { PARTIAL_MARK, RecordingProbe, openProbe };
