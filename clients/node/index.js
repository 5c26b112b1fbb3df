const { keyOf } = require("./src/format/text");
const { STAMP_HEADER } = require("./src/http/messages");
const { openProbe } = require("./src/probe");
const { settingsOf } = require("./src/settings");
const { SharedProbe } = require("./src/shared-probe");

/** @type {typeof import("./index").open} */
function open(name, options = {}) {
  try {
    return SharedProbe.installed()?.open(name, options) ?? openProbe(settingsOf(name, options), options.context);
  } catch (cause) {
    throw new Error(`cutwatch: ${/** @type {Error} */ (cause).message}`, { cause });
  }
}

module.exports = { STAMP_HEADER, keyOf, open };
