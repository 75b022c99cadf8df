// The conformance suite's driver for Chromium. Each app is a browser with a profile of its own.
// usage: chromium.js ORIGIN CA-FILE FOLDER
import { execFileSync, spawn } from "node:child_process";
import { existsSync, mkdirSync, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { type BrowserContext, type CDPSession, chromium, type Page } from "playwright-core";

declare function play(line: string): Promise<string>;

const [origin = "", ca = "", folder = ""] = process.argv.slice(2);

/** Starts it in this process's group, so that killing the driver gives it no chance to save anything. */
async function launch(home: string): Promise<BrowserContext> {
  const roots = `${home}/.pki/nssdb`;
  if (!existsSync(roots)) {
    mkdirSync(roots, { recursive: true });
    execFileSync("certutil", ["-d", `sql:${roots}`, "-A", "-t", "C,,", "-n", "grouplog", "-i", ca]);
  }
  const quiet = ["--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server"];
  const flags = ["--headless", "--disable-gpu", "--disable-dev-shm-usage", "--remote-debugging-port=0", `--user-data-dir=${home}/profile`];
  if (process.getuid?.() === 0) flags.push("--no-sandbox");
  const child = spawn("chromium", [...flags, ...quiet, "about:blank"], {
    env: { ...process.env, HOME: home },
    stdio: ["ignore", "ignore", "pipe"],
  });
  process.on("exit", () => child.kill("SIGKILL"));
  const { stderr } = child;
  let said = "";
  for await (const line of createInterface({ input: stderr })) {
    said += `${line}\n`;
    const [, address] = /^DevTools listening on (\S+)/.exec(line) ?? [];
    if (!address) continue;
    setImmediate(() => stderr.resume());
    return (await chromium.connectOverCDP(address, { timeout: 0 })).contexts()[0] as BrowserContext;
  }
  throw new Error(`Chromium did not start:\n${said}`);
}

/** The process of the tab that has taken the most memory. Compiling the library takes more than all else. */
async function largestTab(browser: BrowserContext): Promise<{ id: number; peakMiB: number }> {
  const all = await (await browser.browser()?.newBrowserCDPSession())?.send("SystemInfo.getProcessInfo");
  const peak = (id: number) => Number(/VmHWM:\s*(\d+)/.exec(readFileSync(`/proc/${id}/status`, "utf8"))?.[1]) >> 10;
  const renderers = (all?.processInfo ?? []).filter(({ type }) => type === "renderer").map(({ id }) => ({ id, peakMiB: peak(id) }));
  return renderers.reduce((a, b) => (a.peakMiB > b.peakMiB ? a : b));
}

let browser: BrowserContext | undefined;
const tabs = new Map<number, { page: Page; tools: CDPSession }>();

async function perform(line: string): Promise<string> {
  const step = JSON.parse(line);
  const number = step.tab ?? 1;
  browser ??= await launch(`${folder}/${step.app}`);
  let tab = tabs.get(number);
  if (!tab) {
    const page = await browser.newPage();
    page.setDefaultTimeout(100_000); // the suite's own patience is a little longer
    page.on("pageerror", (error) => console.error(error));
    page.on("console", (message) => /Failed to load|CORS/.test(message.text()) || console.error(message.text()));
    tab = { page, tools: await browser.newCDPSession(page) };
    tabs.set(number, tab);
    if (step.do !== "visit") await page.goto(origin);
  }
  const { page, tools } = tab;
  const ownSteps: { [name: string]: () => Promise<unknown> } = {
    closeTab: () => page.close().then(() => void tabs.delete(number)),
    // Chromium freezes no tab that is being debugged, so this only tells the page, as Chromium would first.
    tell: () => page.evaluate((event) => void document.dispatchEvent(new Event(event)), step.event),
    signalHost: async () => void process.kill((await largestTab(page.context())).id, step.signal),
    setQuota: () => tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: step.bytes }),
    clearSiteData: () => tools.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" }),
    grantPersistence: () => tools.send("Browser.grantPermissions", { origin, permissions: ["durableStorage"] }),
    installErrors: async () => (await tools.send("Page.getInstallabilityErrors")).installabilityErrors,
    peakMiB: async () => (await largestTab(page.context())).peakMiB,
    visit: async () => void (await page.goto(origin + step.page)),
    click: () => page.click(step.on),
    // Both taps are made at once, so that the machine's speed does not matter. The second arrives when the first has taken its element away.
    doubleTap: () =>
      page.evaluate(async (on) => {
        const [first, second, tapped] = [new Event("click"), new Event("click"), document.querySelector(on)];
        tapped.dispatchEvent(first);
        while (tapped.isConnected) await new Promise((resolve) => setTimeout(resolve, 10));
        document.querySelector(on).dispatchEvent(second);
      }, step.on),
    inPage: () => page.evaluate(step.expression),
    inWorker: async () => page.workers().at(-1)?.evaluate(step.expression),
    pause: () => page.waitForTimeout(step.ms),
    type: () => page.keyboard.type(step.text),
    fill: () => page.fill(step.on, step.text),
    choose: () => page.setInputFiles(step.on, step.path),
    read: () =>
      page.locator(step.on).evaluateAll((all, name) => all.map((element) => Reflect.get(element, name)), step.property ?? "innerText"),
  };
  const own = ownSteps[step.do];
  return own ? JSON.stringify({ ok: (await own()) ?? null }) : page.evaluate((line) => play(line), line);
}

for await (const line of createInterface({ input: process.stdin })) console.log(await perform(line));
process.exit();
