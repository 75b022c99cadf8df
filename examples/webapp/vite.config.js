import { createHash } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";

/** Writes the service worker, with the names of the files that it is to keep. */
const offline = {
  name: "offline",
  enforce: "post",
  generateBundle(_, bundle) {
    const files = JSON.stringify(["./", ...Object.keys(bundle).filter((name) => name !== "index.html"), ...readdirSync("public")]);
    const version = createHash("sha256").update(files).update(bundle["index.html"].source).digest("hex");
    const source = `const files = ${files};\nconst version = "${version}";\n${readFileSync("service-worker.js")}`;
    this.emitFile({ type: "asset", fileName: "service-worker.js", source });
  },
};

export default { base: "./", plugins: [offline] };
