// Runs SQL on embedded ClickHouse. The protocol is that of run_sql_process in engine.py.
//
// Usage: node clickhouse_process.mjs PACKAGE_DIRECTORY DATA_DIRECTORY
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const [packageDirectory, dataDirectory] = process.argv.slice(2);
const { Session } = createRequire(`${packageDirectory}/`)("chdb");
const session = new Session(dataDirectory);

for await (const line of createInterface({ input: process.stdin })) {
    const output = session.query(JSON.parse(line), "JSONCompactEachRow");
    console.log(`[${output.trim().replaceAll("\n", ",")}]`);
}
