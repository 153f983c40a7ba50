// The master controller of vda-5050-lib, for one vehicle. Each line of input is a command in JSON,
// and each line of output is an event. A second client checks all that the vehicle publishes.
const fs = require("fs");
const mqtt = require("mqtt");
const readline = require("readline");
const { MasterController } = require("vda-5050-lib");

const [brokerUrl, vdaVersion, serialNumber] = process.argv.slice(2);
const vehicle = { manufacturer: "leash", serialNumber };
const prefix = `uagv/v2/leash/${serialNumber}/`;
const [ca, cert, key] = ["ca.crt", "client.crt", "client.key"].map(file => fs.readFileSync(file));
const login = { username: "user", password: "pass word", reconnectPeriod: 200 };
const tell = (kind, what) => console.log(JSON.stringify([kind, what]));

const master = new MasterController({
  interfaceName: "uagv", vdaVersion,
  transport: { brokerUrl, tlsOptions: { ca, cert, key }, ...login },
}, {});
const raw = mqtt.connect(brokerUrl, { ca, cert, key, ...login });
raw.on("error", () => {});
raw.on("message", (path, bytes) => {
  const topic = path.slice(prefix.length);
  try {
    const message = JSON.parse(bytes);
    master.validateTopicObject(topic, message, vdaVersion);
    tell(topic, message);
  } catch (error) {
    tell("invalid", `${error}: ${bytes}`);
  }
});

const commands = {
  order: order => master.assignOrder(vehicle, order, {
    onNodeTraversed: node => tell("traversed", node.nodeId),
    onOrderProcessed: (error, cancelled, active) => tell(
      `${order.orderId}.${order.orderUpdateId}`,
      error ? error.errorType : cancelled ? "cancelled" : active ? "base done" : "done"),
  }),
  act: action => master.initiateInstantActions(vehicle, { actions: [action] }, {
    onActionStateChanged: ({ actionStatus }) =>
      actionStatus !== "RUNNING" && tell(action.actionId, actionStatus),
    onActionError: error => tell(action.actionId, error.errorType),
  }),
  publish: (topic, text, retain, qos) => raw.publish(prefix + topic, text, { retain, qos },
    () => tell("published", topic)),
};

master.start().then(() => {
  master.registerConnectionStateChange(state => tell("master", state));
  raw.subscribe(["state", "connection", "factsheet"].map(topic => prefix + topic),
    () => tell("ready", true));
  readline.createInterface({ input: process.stdin }).on("line", line => {
    const [name, ...rest] = JSON.parse(line);
    commands[name](...rest);
  });
});
