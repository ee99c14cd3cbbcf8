process.env.PACE = "light";
await import("./https.test.js");
