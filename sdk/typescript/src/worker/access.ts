/** FileSystemSyncAccessHandle, which TypeScript declares only for programs that are all worker. */
export interface Access {
  read(into: Uint8Array, options: { at: number }): number;
  write(bytes: Uint8Array, options: { at: number }): number;
  truncate(size: number): void;
  getSize(): number;
  flush(): void;
  close(): void;
}

/** Opens or creates a file. A worker that has just been stopped can keep it for some seconds more. */
export async function access(folder: FileSystemDirectoryHandle, name: string): Promise<Access> {
  const entry = (await folder.getFileHandle(name, { create: true })) as unknown as { createSyncAccessHandle(): Promise<Access> };
  for (const deadline = performance.now() + 30_000; ; await new Promise((resolve) => setTimeout(resolve, 20))) {
    try {
      return await entry.createSyncAccessHandle();
    } catch (error) {
      if ((error as Error).name !== "NoModificationAllowedError" || performance.now() > deadline) throw error;
    }
  }
}
