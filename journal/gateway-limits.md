# The gateway's limits

A request has one deadline. A token may hold no more of any limit than is still free. A gateway without credentials refuses a foreign `Origin`
or `Host`. The options that lost were reasoned about, and not built.

## One deadline

`--timeout` used to apply to each step, and a record's time began only once its appender had room for it. In an independent check, with too few servers,
a 503 took up to 120 s under a timeout of 20 s. The deadline now runs from the headers, and also replaces the body's own 60 s.

Records that are already queued can't be taken back, and keep their whole body in memory. So the answer goes out at the deadline, while the
request's task queues no more, and keeps its claim on memory until those records have their outcomes: at most one more timeout.

## Shares

| Option | Trouble |
|---|---|
| A fixed fraction for each token | At a half, two tokens shut out the rest. At a sixteenth, a lone shipper's largest body doesn't fit |
| The limit divided by the tokens at work | What is held can't be taken back when another token comes |
| **No more than is still free** (Choudhury and Hahne's dynamic threshold) | One token can use only half |

It needs no setting, and one type serves memory, reads and requests. Somebody with many tokens can still take nearly all:
*n* of them hold *n*/(*n*+1) if they grow together, and more if they come one by one.

## Kept writers

Writers are a cache, and not a share: the token with the most files loses its least recently used one, and any file goes after an idle hour.

They were a share at first, and a token that had reached its share dropped every file with no request under way. Nothing else ever dropped one, so removed files
counted for the gateway's whole life. With 256 files rotated hourly, a steady shipper got a new writer within two days, and on a wide file its batches were then read out of order.
Evicting one file at a time within the share would have mended that, but a retired token never gives its share back. Each would halve what is left, and the fourteenth token would get none.

## A file that comes back

The gateway keeps an appender for each file, and an appender that has learned of its file's removal stays closed. After `undelete` the file has the
same id, so the gateway kept finding the closed one. It now replaces it. The client had the same fault for up to 3 s: a new appender
joined the closed one's sender while that still waited for answers. Reopening a closed appender instead would let a writer's later records
follow a gap that it may not have noticed.

## Browsers

A cross-site POST of `text/plain` needs no preflight, but carries `Origin`. After DNS rebinding a GET is same-origin and carries none, and
`Sec-Fetch-*` isn't sent over plain HTTP, so only `Host` tells. Allowing just `localhost` would break every `--insecure` cluster. Addresses and
names without a dot can't be a stranger's, which leaves `--allow-host` for full DNS names. `/health` and `/metrics` hold no records or
listings, and load balancers and Prometheus reach them by any name, so they aren't checked.
