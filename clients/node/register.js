// For `node --require cutwatch/register`: stamps the messages of http, https and fetch, if a run is configured.

const { settingsOf } = require("./src/settings");
const { SharedProbe } = require("./src/shared-probe");

if (settingsOf(undefined, {}) && !SharedProbe.installed()) {
  const shared = SharedProbe.install();
  const probe = () => shared.forMessage();
  require("./src/http/node-http").stampNodeHttp(probe);
  require("./src/http/fetch").stampFetch(probe);
}
