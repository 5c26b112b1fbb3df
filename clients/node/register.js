// For `node --require cutwatch/register`: stamps the messages of http, https and fetch, if a run is configured.

const { SharedProbe } = require("./src/shared-probe");

if (!SharedProbe.installed()) {
  new SharedProbe((probe) => {
    require("./src/http/node-http").stampNodeHttp(probe);
    require("./src/http/fetch").stampFetch(probe);
  });
}
