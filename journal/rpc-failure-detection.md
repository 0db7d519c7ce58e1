# Detecting a paused peer, and exiting cleanly

## A paused peer

The kernel keeps acknowledging TCP segments for a paused process, so only HTTP/2 pings reveal it. The first version set
gRPC's two documented arguments, the keepalive time and timeout. A test that paused one of two coordinators behind
HAProxy then failed after 45 s: every retry reused the connection to the paused one.

| Client settings | From SIGSTOP to a closed connection |
|---|---|
| Keepalive time 3 s, timeout 8 s | 62.2 s |
| Keepalive time 3 s, timeout 10 s, `grpc.http2.ping_timeout_ms` 10 s | 12.1 s |

gRPC 1.83 waits for its separate ping timeout, 60 s by default. With it set, a channel between nodes (2 s and 5 s) fails
after 7.0 s, which `KeepaliveTest` exercises against a silent socket.

The risk of a short timeout is a ping queued behind an upload. Loading 8 MB through a token bucket with a 1 s queue took
4.1 s at 20 Mbit/s and 34.2 s at 2 Mbit/s, and sent 8.4 MB each time, so nothing was retried. Slower links did
fail; see [client-connections.md](client-connections.md). Timeouts of this size
bound a stall; they are too long to protect the p99, which is the job of hedging.

## A paused coordinator behind HAProxy

HAProxy's checks stopped new connections to a paused coordinator, but existing ones waited for the client's pings. It now
closes them (`on-marked-down shutdown-sessions`). Two sessions, queried in turn after the pause, took 15.8, 13.5 and 13.4 s
before and 6.7, 6.0 and 7.3 s after, timed alternately.

A false verdict now restarts queries, so a check's handshake gets 2 s instead of 1 s. Shorter client pings were the
alternative, but they also cross the slow link. A killed coordinator was already noticed at once: its queries are slow
because they upload and queue again. The 2 s proved too short under [overload](overload.md), and became 4 s.

## A crash at exit

Commands over TLS sometimes aborted with a double free after doing their work. The suspected cause was OpenSSL's
`atexit` handler freeing global state while gRPC's threads still close connections.

| `splitplan pins` over TLS, 8 at a time | Crashes |
|---|---|
| Default | 7 of 600 |
| `OPENSSL_INIT_NO_ATEXIT` | 0 of 2,000 |
