// node browser.cjs FILE.wasm: runs src/lib.rs in Chromium, in a fresh page for each layout.
const { execSync } = require("node:child_process");
const { readFileSync } = require("node:fs");
const { chromium } = require("../../crates/app/node_modules/playwright-core");

async function inPage([base64, channels]) {
  const steps = ["ask", "audit a page", "read a page", "audit 32 pages", "read 32 pages"];
  const lines = [];
  const report = (step, first, mean) =>
    lines.push(`${steps[step]} ${mean.toFixed(2)} (first ${first.toFixed(1)})`);
  const bytes = Uint8Array.from(atob(base64), (it) => it.charCodeAt(0));
  const page = { now_ms: () => performance.now(), report };
  (await WebAssembly.instantiate(bytes, { page })).instance.exports.run(channels);
  return `${channels} channels, in ms for two slots: ${lines.join(", ")}`;
}

(async () => {
  const executablePath = execSync("command -v chromium", { encoding: "utf8" }).trim();
  for (const channels of [545, 2542]) {
    const browser = await chromium.launch({ executablePath });
    const page = await browser.newPage();
    console.log(await page.evaluate(inPage, [readFileSync(process.argv[2], "base64"), channels]));
    await browser.close();
  }
})();
