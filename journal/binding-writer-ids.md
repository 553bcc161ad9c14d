# Binding a writer id to its token

**Chosen:** under a token, the primary stores BLAKE3(key; token id, file id, the id that was sent), cut to 64 bits. The key is drawn once, is in the catalog, and reaches chunkservers with their
heartbeats' replies. A client asks the coordinator what its id becomes, while it waits for its pass anyway.

**The problem.** An independent check read a writer's id from the file, and appended one record under it with sequence 2^40. That writer's next 100 records were acknowledged, and `cat` gave none
of them: the primary refused them as out of order, they were resent under the next lease, and readers took them for duplicates. Now it gives all 100.

None of the other options was built. They fell to arithmetic.

| Option | Why not |
|---|---|
| The primary remembers which token first used an id | The next primary doesn't know, and a forger can get there first |
| Some bits of the id name the token | Exact, but 10,000 tokens leave about 48 random bits to a token's writers. Two honest ones would then collide, and a collision can hide records |
| A hash with no key, which the client can work out itself | The forger searches offline for an id that gives any of the file's writers'. With 500 of those that is about 2^55 hashes, which can be rented |
| The key that signs passes | It can be replaced, and a writer must keep its id through that |

It costs one hash of one block for each request, as checking the pass does, and the primary was rewriting each header anyway, to stamp it. We didn't measure that apart.

The id depends on no process, so a gateway that derives an id from a Kafka producer's id and epoch gets the same stored id as any other gateway under that token.

**A second way to forge** turned up while we were mending [look-backs](limiting-look-backs.md): a whole frame, with the victim's id, inside the forger's own payload.
