// Under Wine, Node cannot open a Unix pipe as a stream of its own. Plain reads and writes work.
const fs = require("node:fs");
const { Writable } = require("node:stream");

const writer = (fd) =>
  new Writable({
    write(data, _, done) {
      for (let at = 0; at < data.length; ) at += fs.writeSync(fd, data, at);
      done();
    },
  });

Object.defineProperties(process, {
  stdin: { value: fs.createReadStream(null, { fd: 0 }) },
  stdout: { value: writer(1) },
  stderr: { value: writer(2) },
});
