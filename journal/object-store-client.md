# The object store client

## A 40 ms stall on small reads

In the metadata benchmark, reading a few uncached tree nodes took over 130 ms. `curl` on one connection showed the cause:
objects of 200 bytes and of 100 KB took a few milliseconds, but one of 20 KB took 44 to 57 ms on every request except the
first. That is the signature of Nagle's algorithm waiting for a delayed acknowledgement: Garage sends the headers, and
holds back a body smaller than one TCP segment. Manifests and the segments of small commits have that size, so the stall
hits the first queries after each commit.

| Median GET, ms, in three alternating runs | 200 B | 5 KB | 20 KB | 300 KB |
|---|---|---|---|---|
| The SDK's HTTP client | 3.4, 5.1, 2.4 | 44, 48, 48 | 45, 48, 48 | 9.2, 5.4, 11.4 |
| With `TCP_QUICKACK` | 4.5, 7.4, 6.7 | 6.6, 9.5, 5.2 | 6.8, 6.5, 9.5 | 8.7, 12.1, 1.9 |

The machine had a load average of 100 on 32 cores, so differences of a few milliseconds are not reliable.

`Connection: close` also removes the stall, but would cost a TLS handshake per request. Behind the TLS proxy, the stall
is between HAProxy and Garage, where a new connection is cheap: `option http-server-close` took the median 20 KB read from
49 ms to 10 ms.

## Batch deletes

Garbage collection passed against a scripted server and failed against Garage with `Invalid delete XML query`. Garage
refuses the whitespace that the SDK puts between elements, so the client removes it. Deleting 264 objects then took up
to 2.9 s, so S3's batch of 1,000 could exceed the 5 s timeout. Batches have 100 keys.
