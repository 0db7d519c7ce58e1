// The reference peer: one DuckDB process that runs SQL received on a loopback socket.
//
// Usage: node duckdb_server.mjs PACKAGE_DIRECTORY DATABASE_PATH THREAD_COUNT
// Prints its port. Each request is a line that holds a JSON string; each response is a line that holds a JSON object.
// UV_THREADPOOL_SIZE is the admission limit: further queries wait in arrival order.
import { createRequire } from "node:module";
import { createServer } from "node:net";
import { createInterface } from "node:readline";

const [packageDirectory, databasePath, threads] = process.argv.slice(2);
const { DuckDBInstance } = createRequire(`${packageDirectory}/`)("@duckdb/node-api");
const instance = await DuckDBInstance.create(databasePath, { threads, autoinstall_known_extensions: "false" });

const server = createServer({ noDelay: true }, async (socket) => {
    const connection = await instance.connect();
    for await (const line of createInterface({ input: socket })) {
        const response = await connection.run(JSON.parse(line)).then(
            (result) => ({ row_count: result.rowCount }),
            (error) => ({ error: error.message }),
        );
        socket.write(`${JSON.stringify(response)}\n`);
    }
    connection.closeSync();
});
server.listen(0, "127.0.0.1", () => console.log(String(server.address().port)));
