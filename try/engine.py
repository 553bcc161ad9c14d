#!/usr/bin/env python3
"""engine.py BINARY RATE ROUNDS VARIANT...: switches variants on one running cluster, and prints each one's CPU s/GB.
A variant is `-`, or knobs such as 0=2000,1=4000. `batch` sets SCHED_BATCH, and `pin` gives each server two cores. `perf` profiles."""
import os, sys, time, subprocess as sp, glob, json, re
binary, rate, rounds, variants = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:]
E = os.environ
warm, step, settle = int(E.get("WARM", 27)), float(E.get("STEP", 1.5)), 0.7
tmp = E.get("TMPDIR", "/tmp"); knobs = tmp + "/knobs"
def put(v):
    k = [0] * 32
    for p in v.split(","):
        if "=" in p: a, b = p.split("="); k[int(a)] = int(b)
    open(knobs + "~", "w").write(" ".join(map(str, k))); os.rename(knobs + "~", knobs)
put(E.get("FIRST", "-"))
secs = int(rounds * len(variants) * (step + settle) + 3 + 9 * ("PERF" in E))
cmd = f"scripts/bench engine --warmup {warm} --slo-ms 100000 --rate {rate}:{secs} {E.get('EXTRA', '')}"
b = sp.Popen(cmd.split(), env={**E, "TALLYFS": binary, "TRY_KNOBS": knobs}, stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
time.sleep(warm + 2)
def find(role):
    out = []
    for p in glob.glob("/proc/[0-9]*"):
        try:
            a = open(p + "/cmdline").read().split("\0")
            if role in a[1:3] and f"TRY_KNOBS={knobs}" in open(p + "/environ").read(): out.append(int(p[6:]))
        except OSError: pass
    return out
cs, co, load = find("chunkserver"), find("coordinator"), find("bench")
cores = sorted(os.sched_getaffinity(cs[0]))
def cpu(pids): return sum(time.clock_gettime((~p << 3) | 2) for p in pids)
def user(pids): return sum(int(open(f"/proc/{p}/stat").read().split()[13]) for p in pids) / 100
def net(pids):
    t = 0
    for p in pids:
        for d in glob.glob(f"/proc/{p}/task/*"):
            try:
                if open(d + "/comm").read().startswith("tokio"): t += int(open(d + "/schedstat").read().split()[0]) / 1e9
            except OSError: pass
    return t
def lo(): return int(open("/sys/class/net/lo/statistics/rx_bytes").read()) / 4.02e9
def snap(): return [cpu(cs), net(cs), user(cs), cpu(co), time.time() * rate / 1000 if "LOCAL" in E else lo(), time.time()]
def sched(v):
    for n, p in enumerate(cs):
        for t in os.listdir(f"/proc/{p}/task"):
            try:
                os.sched_setscheduler(int(t), os.SCHED_BATCH if "batch" in v else os.SCHED_OTHER, os.sched_param(0))
                os.sched_setaffinity(int(t), cores[2 * n:2 * n + 2] if "pin" in v else cores)
            except OSError: pass
if "PERF" in E:
    sp.run(f"perf record -q -o {tmp}/perf.data -F 2000 -g -p {','.join(map(str, cs))} -- sleep 3; perf stat -o {tmp}/stat -e cs,faults,migrations -p {','.join(map(str, cs))} -- sleep 1; perf record -q -o {tmp}/dwarf.data -F 400 --call-graph dwarf,12000 -p {','.join(map(str, cs))} -- sleep 3", shell=True)
res = {v: [] for v in variants}
for r in range(rounds):
    for v in variants if r % 2 == 0 else variants[::-1]:
        put(v); sched(v); time.sleep(settle); a = snap(); time.sleep(step); d = [y - x for x, y in zip(a, snap())]
        res[v].append([x / d[4] for x in d[:4]] + [1000 * d[4] / d[5]])
put(E.get("FIRST", "-"))
for v, rs in res.items():
    m = [sorted(c)[len(c) // 2] for c in zip(*rs)]
    print(v, " ".join(f"{r[0]:.2f}" for r in rs), f"n{m[1]:.2f} u{m[2]:.2f} c{m[3]:.2f} {m[4]:.0f}")
j = json.loads(b.communicate()[0].splitlines()[-1])
print(binary[-24:], *(j.get(k) for k in "acked_mb_s p50_ms p99_ms server_cpu_s_per_gb server_peak_mib log_growth_per_byte verified".split()))
