// The reference peer: one DuckDB process that runs SQL received on a loopback socket.
//
// Usage: node duckdb_server.mjs PACKAGE_DIRECTORY DATABASE_PATH THREAD_COUNT
// Prints its port. Each request is a line that holds a JSON string; each response is a line that holds a JSON object.
// UV_THREADPOOL_SIZE is the admission limit: further queries wait in arrival order.
import { createRequire } from "node:module";
import { createServer } from "node:net";
import { createInterface } from "node:readline";

const [packageDirectory, databasePath, threads] = process.argv.slice(2);
const admissionLimit = Number(process.env.UV_THREADPOOL_SIZE);
const { DuckDBInstance } = createRequire(`${packageDirectory}/`)("@duckdb/node-api");
const instance = await DuckDBInstance.create(databasePath, { threads, autoinstall_known_extensions: "false" });

const idleConnections = await Promise.all(Array.from({ length: admissionLimit }, () => instance.connect()));
const waiters = [];

async function runSql(sql) {
    const connection = idleConnections.pop() ?? (await new Promise((resolve) => waiters.push(resolve)));
    try {
        return { row_count: (await connection.run(sql)).rowCount };
    } catch (error) {
        return { error: error.message };
    } finally {
        if (waiters.length > 0) {
            waiters.shift()(connection);
        } else {
            idleConnections.push(connection);
        }
    }
}

const server = createServer({ noDelay: true }, async (socket) => {
    for await (const line of createInterface({ input: socket })) {
        socket.write(`${JSON.stringify(await runSql(JSON.parse(line)))}\n`);
    }
});
server.listen(0, "127.0.0.1", () => console.log(String(server.address().port)));
