process.env.PACE = "light";
await import("./faults.test.js");
