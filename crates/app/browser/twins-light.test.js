process.env.PACE = "light";
await import("./twins.test.js");
