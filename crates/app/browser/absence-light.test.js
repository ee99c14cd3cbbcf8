process.env.PACE = "light";
await import("./absence.test.js");
