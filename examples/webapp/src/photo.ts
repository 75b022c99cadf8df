import type { Attachment, FileReader } from "@grouplog/client";
import { count, find } from "./page";

const retryMs = 3000;

/** Shows photos as they arrive. One's author may not have uploaded it yet, so a failure is tried again. */
export function showPhotos(place: HTMLElement, photos: Attachment[], open: (photo: Attachment) => Promise<FileReader>): void {
  const shown = [...place.querySelectorAll("img")];
  for (const gone of shown.filter((image) => !photos.some((photo) => photo.$file === image.dataset.file))) {
    URL.revokeObjectURL(gone.src);
    gone.remove();
  }
  for (const photo of photos.filter(({ $file }) => !shown.some((image) => image.dataset.file === $file))) {
    const image = place.appendChild(Object.assign(new Image(), { alt: photo.name ?? "Photo", hidden: true }));
    image.dataset.file = photo.$file;
    const load = async () => {
      try {
        const reader = await open(photo);
        image.src = URL.createObjectURL(new Blob([await reader.read().finally(() => reader.close())]));
        image.hidden = false;
      } catch {
        if (image.isConnected) setTimeout(load, retryMs);
      }
    };
    void load();
  }
}

// Records are up to date before their photos are, and whoever is about to go offline must know.
new MutationObserver(() => {
  const coming = count(document.querySelectorAll("#mine img[hidden]").length, "photo");
  find("#coming").textContent = coming && `${coming} still to come`;
}).observe(find("#mine"), { subtree: true, childList: true, attributeFilter: ["hidden"] });
