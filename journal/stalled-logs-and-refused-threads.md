# Stalled logs and refused threads

**Chosen:** a node's log goes through a bounded queue to one thread, and its blocking calls go to a pool of our own, which has eight threads in reserve.

## The problem

Every node wrote its log on its working threads. With the coordinators' stderr full, as when a container's log driver blocks, one chunkserver's death left the cluster with no leader.
And an idle chunkserver's disk threads all exit, so it aborted at its next call if its container's limit on threads had been used up meanwhile.

## The log

| Option | Outcome |
|---|---|
| Make stderr non-blocking | Rejected. The flag is shared with every process that has the same pipe, it tears lines, and files ignore it |
| `tracing-appender` | Rejected. It bounds lines and not bytes, says nothing of its drops in the log, and flushes only by dropping a guard. If that times out it prints to stdout, which is often the same full pipe |
| A queue of 8 MiB | Chosen. A panic's message and a failed node's last line take it too, since the other threads would otherwise go on serving while that line waited |

The price is that a node which is killed loses the lines that were still queued.

## The threads

| Option | Outcome |
|---|---|
| Never let tokio's idle threads exit | Rejected. Exiting is how a chunkserver frees their heaps |
| Keep one of tokio's threads alive | Rejected. Tokio then queues the job in silence, and a coordinator's one lasting thread is its log's, which never takes another job |
| A pool with a reserve that sleeps until a thread is refused | Chosen. Ordinary work never touches the reserve, so it has no heaps to free |

A job can wait for another. If eight such jobs hold the reserve, they wait until a thread can be started, and the disk is reported as hung meanwhile.

## The other calls that could block

We searched the nodes' code for the standard library's files, standard streams, look-ups and threads.

| Call | Outcome |
|---|---|
| Each scrape listed `/proc/self/fd`, on a working thread | It takes the directory's size, except on kernels before 6.2 |
| A look-up of a name failed if it got no thread | The reserve takes it |
| Listening on a name used tokio's pool | It uses the same look-up |
| Reading settings and credentials, and saying which `dev` cluster was found | Left. They come before the node serves |
| Reading `/proc/self/status` | Left. It waits for no device |
