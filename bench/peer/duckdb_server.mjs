// The reference peer: one DuckDB process that runs SQL received on a loopback socket.
//
// Usage: node duckdb_server.mjs PACKAGE_DIRECTORY DATABASE_PATH THREAD_COUNT ADMISSION_LIMIT
// Prints its port. Each request and each response is a line that holds a JSON object. A request has `sql` and
// `is_short`, and can set new `limits`, which are the fields of PeerConfiguration in duckdb_peer.py.
// UV_THREADPOOL_SIZE must be at least the admission limit.
import { createRequire } from "node:module";
import { createServer } from "node:net";
import { createInterface } from "node:readline";

const [packageDirectory, databasePath, threads, admissionLimit] = process.argv.slice(2);
const { DuckDBInstance } = createRequire(`${packageDirectory}/`)("@duckdb/node-api");
const instance = await DuckDBInstance.create(databasePath, { threads, autoinstall_known_extensions: "false" });

let limits = { admission_limit: Number(admissionLimit), long_query_limit: 0 };
const idleConnections = [];
const shortQueue = { waiters: [], runningCount: 0 };
const longQueue = { waiters: [], runningCount: 0 };

function admitWaiters() {
    while (shortQueue.runningCount + longQueue.runningCount < limits.admission_limit) {
        const admitsLongQuery = shortQueue.waiters.length === 0 && longQueue.runningCount < limits.long_query_limit;
        const queue = admitsLongQuery ? longQueue : shortQueue;
        if (queue.waiters.length === 0) {
            return;
        }
        queue.runningCount++;
        queue.waiters.shift()();
    }
}

async function runRequest(request) {
    limits = request.limits ?? limits;
    const queue = request.is_short === false && limits.long_query_limit > 0 ? longQueue : shortQueue;
    await new Promise((resolve) => {
        queue.waiters.push(resolve);
        admitWaiters();
    });
    const connection = idleConnections.pop() ?? (await instance.connect());
    try {
        return { row_count: (await connection.run(request.sql)).rowCount };
    } catch (error) {
        return { error: error.message };
    } finally {
        idleConnections.push(connection);
        queue.runningCount--;
        admitWaiters();
    }
}

const server = createServer({ noDelay: true }, async (socket) => {
    for await (const line of createInterface({ input: socket })) {
        socket.write(`${JSON.stringify(await runRequest(JSON.parse(line)))}\n`);
    }
});
server.listen(0, "127.0.0.1", () => console.log(String(server.address().port)));
