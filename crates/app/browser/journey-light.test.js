process.env.PACE = "light";
await import("./journey.test.js");
