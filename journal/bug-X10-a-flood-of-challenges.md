# X10: A sustained flood of new connections still delays nodes' and operators' own (open)

## How it showed

An independent review attacked the fix of [X9](bug-X09-floods-keep-new-connections-out.md). Two processes for each of a coordinator and a chunkserver opened connections as fast as they could, from the nodes' own address, and kept their newest 7,000.
An operator then appended to six new files, with a timeout of 8 s. This was a debug build, on 12 cores of a busy machine.

| Each connection sent | An append took |
|---|---|
| A ClientHello, to the gateway, as a control | 0.1 s |
| A ClientHello | 0.3 to 1.3 s |
| A request for a challenge | 2.3 s up to its timeout |
| That, a wrong answer and a ClientHello | 2.6 s up to its timeout |

There was no failover in that run. An earlier one, on cores that were shared with other work, had 28 in the last kind of flood.

## Cause

Until it has answered its challenge, a node's connection is still a stranger's. It waits in the kernel's accept queue, which overflowed hundreds of thousands of times in each of those floods.
It then waits behind its address's other connections for each step of the challenge, and is evicted once 8,192 newer ones have come. Which of these costs most wasn't traced.

## Fix

None was built. Whatever a node does to tell callers apart costs it something for each connection, so a flood can always outrun it. Nodes would need a port of their own, which a firewall can close to others.

## Test

```sh
python -m pytest testing/interop -k asking_for_challenges
```

It is marked as expected to fail.

## Cost

Connections that are already open carry on, and nothing is lost. A firewall has to limit the rate of new connections from outside the cluster.
