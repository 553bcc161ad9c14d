#!/usr/bin/env python3
"""Runs variants of `small`. The first call does them all, and each call prints the next 1,950 characters of the log."""
import glob, json, os, re, subprocess as sp, sys, time, urllib.request, collections
LOG = os.environ.get("TRY_LOG", "/tmp/try-small.log")
NEW, OLD = (os.path.abspath(os.environ.get(k, v)) for k, v in [("NEW", "../candidate/target/release/tallyfs"), ("OLD", "../start/target/release/tallyfs")])
CORES = os.environ.get("CORES", "12")
DIR = os.environ.get("TRY_DIR", "/dev/shm/try")
HERE = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
began = time.time()
def say(*a): print(*a, file=open(LOG, "a"))
def pids(p): return sp.run(["pgrep", "-f", p], capture_output=True, text=True).stdout.split()
def ticks(p):
    f = open(p + "/stat").read(); r = f.rsplit(")", 1)[1].split()
    return f.split("(")[1][:4], int(r[11]), int(r[12])
def sample(servers):
    m, cpu = collections.Counter(), []
    for p in servers:
        a = open(f"/proc/{p}/cmdline").read().split("\0")
        try:
            for l in urllib.request.urlopen(f"http://{a[a.index('--listen') + 1]}/metrics", timeout=1).read().decode().splitlines():
                if l[0] != "#": m[re.split("[{ ]", l)[0].replace("tallyfs_", "")] += float(l.split()[-1])
        except Exception: pass
        net = 0
        for t in glob.glob(f"/proc/{p}/task/*"):
            try:
                n, u, s = ticks(t)
                if n == "toki":
                    net += u + s; m["netsys"] += s
                    m["cs"] += int(re.search(r"voluntary_ctxt_switches:\s+(\d+)", open(t + "/status").read())[1])
            except OSError: pass
        m["net"] += net; m["all"] += sum(ticks(f"/proc/{p}")[1:]); cpu.append(net)
        m["syscw"] += int(re.search(r"syscw: (\d+)", open(f"/proc/{p}/io").read())[1])
    return time.time(), m, cpu
def report(data, top):
    for sort, n in [("comm,dso", 7), ("sym", top)]:
        out = sp.run(["perf", "report", "-i", data, "--sort", sort, "--stdio"], capture_output=True, text=True).stdout
        rows = [re.sub(r"\s+|tallyfs_|::\{\{closure\}\}|<impl [^>]*>>?|\[\.\]|%", " ", l).split() for l in out.splitlines() if l.strip() and l[0] != "#"]
        say("; ".join(r[0] + " " + "".join(r[1:])[-42:] for r in rows[:n]))
def run(env, *extra, binary=NEW, perf=0, workload="small", warmup=5, seconds=3, cores=True):
    name = ("OLD " if binary == OLD else "") + " ".join(f"{k}={v}" for k, v in env.items()) + " " + " ".join(extra) + ("" if cores else " shared")
    e = dict(os.environ, TALLYFS=binary, **{k if "_" in k else "T_" + k: str(v) for k, v in env.items()})
    p = sp.Popen([HERE + "/scripts/bench", workload, "--dir", DIR, *(["--cluster-cores", CORES] * cores), "--warmup", str(warmup), "--seconds", str(seconds), *extra], env=e, stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
    detail = ""
    try:
        while not (load := pids(f"bench --cluster-json {DIR}/")) and p.poll() is None: time.sleep(0.05)
        time.sleep(warmup + 0.5)
        servers = pids(f"chunkserver .*{DIR}/")
        t0, a, c0 = sample(servers)
        if perf:
            ps = [sp.Popen(["perf", "record", "-F", "2000", "-o", f"{DIR}.{n}", "-p", ",".join(w), "sleep", "2"], stdout=sp.DEVNULL, stderr=sp.DEVNULL) for n, w in [("s", servers), ("l", load)]]
        time.sleep(2)
        t1, b, c1 = sample(servers)
        d = {k: b[k] - a[k] for k in b}; t = t1 - t0
        n = d.get("append_latency_seconds_count")
        detail = f"net{d['net'] / t / 100:.1f}(sys{d['netsys'] / t / 100:.1f} max{max(y - x for x, y in zip(c0, c1)) / t / 100:.2f}) dsk{(d['all'] - d['net']) / t / 100:.1f}"
        if n:
            mean = lambda k: f"{1000 * d.get(k + '_seconds_sum', 0) / max(1, d.get(k + '_seconds_count', 1)):.1f}"
            detail += f" r/b{3 * n / d['disk_group_wait_seconds_count']:.1f} w/r{d['syscw'] / n:.2f} cs/r{d['cs'] / n:.2f} lat{mean('append_latency')} wait{mean('batch_wait')} own{mean('batch_own_sync')} rt{mean('batch_round_trip')} slow{mean('batch_slowest')} gw{mean('disk_group_wait')} g{mean('disk_group')} g/s{d['disk_group_seconds_count'] / t / 6:.0f} dr{d['disk_drained_bytes_total'] / d['append_bytes_total'] / 3:.2f}"
    except Exception as error: detail += repr(error)[:60]
    try: r = json.loads(p.communicate()[0].splitlines()[-1])
    except Exception: say(name, "FAILED"); return 0
    say(f"{name}: {r['records_s'] // 1000}k p50 {r['p50_ms']} p99 {r['p99_ms']:.0f} s{r['server_cpu_s_per_gb']:.1f} c{r['client_cpu_s_per_gb']:.1f} {'' if r['verified'] else 'UNVERIFIED'}{detail}")
    if perf:
        report(DIR + ".s", perf); report(DIR + ".l", perf // 3)
    return r["records_s"]
def kafka(system, binary=NEW, steps=("large", "defaults"), env={}):
    out = sp.run([HERE + "/testing/peers/kafka-tools", system, "--steps", *steps, "--seconds", "3", "--binary", binary], env=dict(os.environ, TMPDIR="/dev/shm", **env), capture_output=True, text=True)
    say("OLD" * (binary == OLD), env, out.stdout.strip()[-200:], out.stderr[-200:] * (out.returncode != 0))
if not os.path.exists(LOG):
    try: exec(open(HERE + "/try/" + sys.argv[1]).read())
    except Exception as error: say(repr(error))
    say(f"took {time.time() - began:.0f}")
at = int(open(LOG + ".at").read()) if os.path.exists(LOG + ".at") else 0
print(open(LOG).read()[at:at + 1950]); open(LOG + ".at", "w").write(str(at + 1950))
