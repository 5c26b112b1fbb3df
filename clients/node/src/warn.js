const fs = require("node:fs");

/**
 * It goes round `process.stderr`, where a broken pipe would end the program.
 * @param {string} text
 */
function warn(text) {
  try {
    fs.writeSync(2, `cutwatch: ${text}\n`);
  } catch {
    // There is nobody left to tell.
  }
}

module.exports = { warn };
