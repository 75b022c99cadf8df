import "./who.js";
import "./nodes.js";
import "./traffic.js";
import "./groups.js";
import "./device.js";
import "./conflicts.js";
