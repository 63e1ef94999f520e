// Replays the history of the tenant `acme`, and prints the number of transactions.
import { Client } from "../../clients/typescript/dist/index.js";

const [endpoint, token, ...flags] = process.argv.slice(2);
const client = new Client({ endpoint, token, tenant: "acme" });
if (flags.includes("--gets")) {
  (async () => {
    for (;;) {
      await new Promise((resolve) => setTimeout(resolve, 1000));
      await client.get("absent").catch(console.error);
    }
  })();
}
let transactionCount = 0;
for await (const _ of await client.history()) transactionCount += 1;
console.log(transactionCount);
process.exit(0);
