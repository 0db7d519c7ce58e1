# A session's connections

**Problem.** With about 1,000 queries in flight on [many machines](many-machines.md), 52 requests failed, most with a ping
timeout, and 35 of them in one session. We guessed that pings waited behind that session's uploads.

The measurements below are three runs each of `python -m bench.concurrent_uploads` on a loaded machine. Its proxy limits
the uplink's rate and adds no delay.

## The guess was wrong

At 20 Mbit/s, 35 concurrent uploads of 2 MB ran without a retry. The records of the failed run agree. None of the 35
queries had a large upload, their session had sent a third of what its link could carry, and it was the *coordinator's*
20 s ping timeout that closed the connection. Sessions with a single query failed too, one of them in the handshake.

What the 35 had in common was one connection, and therefore one coordinator with one core, while 19 others had a share of
the rest. We infer that this coordinator or its network path was saturated; we could not reproduce that on one machine.

- **Spread a session's queries (chosen).** A session opens a connection for every four concurrent queries, up to 16, and
  the load balancer or the endpoint list gives each another coordinator. It fills the first connections first, so a
  sequential user keeps one coordinator with its cached uploads and partial results. The cost is that a small upload can
  cross the link once per coordinator. The effect on throughput was not measured by itself.
- **Balance each call in the load balancer.** HAProxy would have to terminate TLS, and every query would lose those caches.
  Not built.

## Why a lost connection became an error

The 30 s failover timeout ran from a query's first failure, including the time for which it then ran normally. Any third
loss of a connection after that was final, with no further attempt. The timeout now restarts after each loss, and the limit
of 8 sent plans bounds the total. With connections dropped after 1, 2 and 34 s, the old client failed and the new one
answered after 3 retries. An error that the coordinator itself reports does not restart the timeout.

## Pings do time out, on slower links

The kernel accepted about 1 MB of an upload into the socket buffer, and gRPC times a ping from the moment that it enters
that buffer. Incoming data does not cancel that timer.

| Client | Two uploads of 2 MB at 1 Mbit/s | One upload of 2 MB at 0.3 Mbit/s |
|---|---|---|
| Before | Restarted in two of four runs, which took 53 and 63 s | Failed after 68 to 72 s |
| Without the coordinator's bandwidth-probing pings | 33 s, no restart | No answer in 200 s |
| `TCP_NOTSENT_LOWAT` of 16 KiB (chosen) | 33 s, no restart | 54 to 55 s, no restart |
| Both | 33 s, no restart | 54 to 55 s, no restart |

The socket option limits unsent bytes, not those in flight, so it needs no estimate of the link's rate. At 20 Mbit/s, 70 MB
took 30 to 34 s with it and 31 to 35 s without. A longer timeout would have delayed the failover from a paused coordinator.
gRPC has a public setter for socket options but does not install the header of its argument, so we declare that struct,
and a test reads the option back from the socket. Turning the probing off showed no further gain and was dropped. A path
that itself queues over 10 s of data, as the proxy does at 0.12 Mbit/s, still loses its connection.

## The connection for large uploads

gRPC writes the messages of concurrent calls in turn, so a short query waits for one message of each upload on its
connection. Median latency of a query without an upload, at 20 Mbit/s:

| Beside | Large uploads share the other connections | They have their own (chosen) |
|---|---|---|
| One upload of 20 MB | 435 to 555 ms | 82 to 102 ms |
| 35 uploads of 2 MB | 2.7 to 3.9 s | 73 to 98 ms |

The uploads take equally long either way. The losing option was smaller messages. A message holds whole batches of up to
1 MiB, so this would need batches that compress worse or a change of the protocol, and the wait would still grow with the
number of uploads. It was not measured by itself.

Uploads just under the 1 MiB threshold remain slow neighbors: beside 35 of 0.9 MB, the query takes 2.1 to 3.5 s, and took
3.4 to 4.4 s on a single connection.

## Concurrent large uploads

At peak traffic, one session on a 20 Mbit/s link completed none of its 74 queries with 9 MB uploads in 480 s. They shared the
link equally, so no upload was ever cached, and equal ones were sent several times.

| Option | Outcome |
|---|---|
| Lock from the start of the call | Rejected: the coordinator is silent if it has every upload, so the lock would last until the first result |
| Lock only while writing | Rejected: a waiting call is idle, and would still send an upload that has arrived meanwhile |
| End the call, queue, and call again with the uploads that are still unsent (chosen) | Queries whose uploads are cached never wait |

Twelve concurrent queries with four distinct uploads of 2.4 MB, at 40 Mbit/s, in three alternating runs:

| | First result, s | Last result, s | Uploaded, MB |
|---|---|---|--:|
| Before | 4.5 to 4.9 | 6.2 to 6.4 | 28.8 |
| Queued | 0.8 | 3.2 to 3.3 | 14.4 |

The minimum is 9.6 MB. The likely cause of the rest is a query that asks just after an equal upload was written, and before the
coordinator has stored it.
