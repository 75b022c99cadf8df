// sdk/build copies wasm_exec.js from the Go that compiles the library.
declare class Go {
  env: { [name: string]: string };
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}
