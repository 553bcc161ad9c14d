run({}, binary=OLD, warmup=4)
scores = []
def attempt(env):
    if time.time() - began < 195 and all(env != it for _, it in scores): scores.append((run(env, warmup=4), env))
best = lambda: max(scores, key=lambda it: it[0])[1]
for env in [{}, dict(CORK=0), dict(GAP=0), dict(EAGER=1), dict(EAGER=1, GAP=0), dict(EAGER=1, GAP=0, TURN=600), dict(EAGER=1, GAP=1000, THREADS=1), dict(EAGER=1, TURN=1000), dict(EAGER=1, GAP=0, WAVE=2000)]:
    attempt(env)
for key, values in [("NORUNS", [1]), ("THREADS", [1, 2]), ("WAVE", [0, 1000, 2000, 3000]), ("TURN", [0, 300, 600, 1000]), ("GAP", [0, 1000, 6000]), ("INLINE", [0]), ("EAGER", [0, 1]), ("TOKIO_WORKER_THREADS", [8]), ("THREADS", [1, 2, 3]), ("MIMALLOC_ALLOW_THP", [1])]:
    base = best()
    for value in values:
        if base.get(key, {"THREADS": 2, "TURN": 0, "EAGER": 0, "WAVE": 0, "GAP": 6000}.get(key)) != value: attempt({**base, key: value})
run(best(), perf=120, seconds=4, warmup=4)
run({}, binary=OLD, warmup=4)
run({}, "--clients", "3000", "--secure", binary=OLD, warmup=4); run(best(), "--clients", "3000", "--secure", warmup=4)
for binary in [OLD, NEW]: run({}, binary=binary, workload="lone", warmup=1, seconds=3)
for binary in [OLD, NEW]: run({}, "--chunk-size", "4MiB", "--rate", "1000", "--retain", "6", "--max-disk-gb", "100", binary=binary, workload="orchard", warmup=3, seconds=3)
kafka("tallyfs", steps=["large"]); kafka("kafka", steps=["large"])
