#!/usr/bin/env python3
"""run.py BINARY RATES [secs]; env: SERVERS, CC (cluster cores), LC (load cores), PERF=record|stat, LOAD (binary), WARM, EXTRA"""
import json, os, subprocess as sp, sys, tempfile, time, shutil, glob, collections, signal
b, rates = sys.argv[1], sys.argv[2].split(',')
secs = float(sys.argv[3]) if len(sys.argv) > 3 else 4
E = os.environ; n = E.get('SERVERS', '3'); warm = float(E.get('WARM', 3))
d = tempfile.mkdtemp(prefix='eng')
env = dict(E, TALLYFS_LAUNCHER=str(os.getpid()))
dev = sp.Popen(['taskset', '-c', E.get('CC', '0-2'), b, 'dev', '--dir', d, '--servers', n, '--racks', '3', '--coordinators', E.get('COORDS', '3'), '--chunk-size', E.get('CHUNK', '4MiB')], env=env, stderr=open(d + '/dev.log', 'w'))
try:
    while not os.path.exists(d + '/cluster.json'):
        assert dev.poll() is None, open(d + '/dev.log').read(); time.sleep(.05)
    pids = {'cs': [], 'co': []}
    for p in ' '.join(open(f).read() for f in glob.glob(f'/proc/{dev.pid}/task/*/children')).split():
        pids['cs' if b'\0chunkserver' in open(f'/proc/{p}/cmdline', 'rb').read() else 'co'].append(p)
    def snap():
        c = collections.Counter(); th = {}
        for k, ps in pids.items():
            for p in ps:
                f = open(f'/proc/{p}/stat').read().rsplit(')', 1)[1].split()
                c[k + '_usr'] += int(f[11]) / 100; c[k + '_sys'] += int(f[12]) / 100; c[k + '_flt'] += int(f[7])
                if k == 'cs':
                    for t in glob.glob(f'/proc/{p}/task/*'):
                        try: s = open(t + '/schedstat').read().split(); th[t] = (open(t + '/comm').read().strip(), int(s[0]) / 1e9, int(s[2]), int(s[1]) / 1e9)
                        except OSError: pass
        return time.time(), c, th
    def sent():
        return sum(os.stat(f).st_size for f in glob.glob(d + '/**/log/*', recursive=True) if os.path.exists(f))
    cmd = ['taskset', '-c', E.get('LC', '3'), E.get('LOAD', b), 'bench', '--cluster-json', d + '/cluster.json', '--json', '--keep', '--retain', E.get('RETAIN', '6'), '--warmup', str(warm), '--seconds', '0.2', '--slo-ms', E.get('SLO', '100000'), '--max-disk-gb', '100', '--rate', ','.join(f'{r}:{secs}' for r in rates)] + E.get('EXTRA', '').split()
    lenv = {k: v for k, v in env.items() if not k.startswith('MIMALLOC')}
    load = sp.Popen(cmd, env=lenv, stdout=sp.PIPE, stderr=sp.DEVNULL)
    snaps = []; perf = None; t0 = time.time()
    while load.poll() is None:
        snaps.append(snap()); time.sleep(.25)
        if E.get('PERF') and not perf and time.time() - t0 > float(E.get('PERF_AT', warm + 3)):
            a = {'record': ['record', '-q', '-F', '2500', '-o', E.get('OUT', E.get('TMPDIR', '/tmp') + '/perf.data')] + E.get('PERF_ARGS', '').split(), 'stat': ['stat', '-e', 'syscalls:sys_enter_*', '-o', E.get('TMPDIR', '/tmp') + '/stat.txt']}[E['PERF']]
            perf = sp.Popen(['perf'] + a + ['-p', ','.join(pids[E.get('WHO', 'cs')]), '--', 'sleep', E.get('PERF_S', '2')])
    out = json.loads(load.stdout.read()); end = time.time() - .5
    if perf: perf.wait()
    steps = out['steps']
    for i, s in enumerate(steps):
        hi = end - (len(steps) - 1 - i) * (secs + 1.05) - .2; lo = hi - secs + .6
        if 'no-stagger' in E.get('EXTRA', ''): lo = t0 + warm + 1 + i * (secs + 1.05); hi = lo + secs - .7
        w = [x for x in snaps if lo <= x[0] <= hi]; (ta, ca, tha), (tb, cb, thb) = w[0], w[-1]
        gb = (tb - ta) * s['acked_mb_s'] / 1e3; recs = (tb - ta) * s['records_s']; c = collections.Counter(); sw = wait = 0; top = 0
        for t, (name, cpu, k, wt) in thb.items():
            o = tha.get(t, (0, 0, 0, 0)); c['disk' if name == 'disk' else 'net'] += cpu - o[1]; sw += k - o[2]; wait += wt - o[3]; top = max(top, cpu - o[1])
        D = lambda k: (cb[k] - ca[k])
        print(f"{s['offered_mb_s']:.0f}>{s['acked_mb_s']:.0f} p50={s['p50_ms']:.1f} p99={s['p99_ms']:.0f} all={s['server_cpu_s_per_gb']:.1f} net={c['net']/gb:.2f} disk={c['disk']/gb:.2f} usr={D('cs_usr')/gb:.1f} sys={D('cs_sys')/gb:.1f} co={(D('co_usr')+D('co_sys'))/gb:.1f} cl={s['client_cpu_s_per_gb']:.1f} flt={D('cs_flt')/recs:.2f} sw={sw/recs:.2f} top={top/(tb-ta):.2f} rq={wait/(tb-ta):.1f} mem={s['server_peak_mib']},{s['server_rss_mb']} lag={s.get('follower_lag_ms')} g={s.get('log_growth_per_byte')}" + ('' if out['verified'] else ' BAD'), flush=True)
    if E.get('LOGS'): os.system(f"rm -rf {E['LOGS']}; cp -r {d}/logs {E['LOGS']}")
finally:
    dev.terminate(); dev.wait(); shutil.rmtree(d)
