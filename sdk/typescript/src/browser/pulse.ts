// A browser may stop a tab without a `freeze` event. Its worker then keeps the store's files, and nothing can take them from it.
// A write that was sent to it takes effect whenever it wakes. So other tabs first make sure that it is awake, and can still refuse the call.
import { isPresent } from "./messages.js";

/** How many questions, a second apart, a tab may miss. Time that the asking tab has slept through does not count. */
const patience = 10;

/** The stores whose locks this page's workers hold. */
const heldHere = new Set<string>();

const channelOf = (store: string) => new BroadcastChannel(`${store}/pulse`);

/** Answers for the holder of a store's lock until the result is called. Its page does and so does its worker, since either may be busy for long. */
export function beat(store: string): () => void {
  const channel = channelOf(store);
  channel.onmessage = ({ data }) => data === "ping" && channel.postMessage("pong");
  heldHere.add(store);
  return () => {
    heldHere.delete(store);
    channel.close();
  };
}

export function isHeldHere(store: string): boolean {
  return heldHere.has(store);
}

/** Whether some tab holds the store, and does not answer. */
export async function isStopped(store: string): Promise<boolean> {
  const channel = channelOf(store);
  const ask = () =>
    new Promise<boolean>((answered) => {
      const timer = setTimeout(answered, 1000, false);
      channel.onmessage = ({ data }) => {
        if (data !== "pong") return;
        clearTimeout(timer);
        answered(true);
      };
      channel.postMessage("ping");
    });
  try {
    for (let missed = 0; missed < patience; missed++) if ((await ask()) || !(await isPresent(store))) return false;
    return true;
  } finally {
    channel.close();
  }
}
