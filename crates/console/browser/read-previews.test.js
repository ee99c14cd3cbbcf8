// A preview that is on the screen counts as read, however soon it came.

import { answer, button, org, page, question, scene, see, write } from "./session.js";

scene("she is asked if the list changes after a preview that began before her last keystroke", async () => {
  org("add", "bashir", "--group", "cellar");
  await write("A group", "Cellar");
  await page.locator("#send-group").selectOption("cellar");
  await see("Goes to 1 person");
  // An input that changes nothing asks for one more preview, which never comes.
  await page.evaluate(() => {
    const [real, box] = [window.fetch, document.querySelector("#screen-send textarea")];
    const type = (/** @type {string} */ value) =>
      Object.assign(box ?? document, { value }).dispatchEvent(new Event("input", { bubbles: true }));
    let count = 0;
    window.fetch = (path, init) => {
      if (!String(path).includes("/previews")) return real(path, init);
      if (++count === 1) type("Cellar arrears.");
      if (count !== 2) return real(path, init);
      document.body.dataset.held = "";
      return new Promise(() => {});
    };
    type("Cellar arr");
    type("Cellar arrears.");
  });
  await page.locator("body[data-held]").waitFor();
  org("add", "chen", "--group", "cellar");
  await button("Send").click();
  await question().getByRole("group", { name: "Now also" }).getByText("chen").waitFor();
  await answer("Go back");
});
