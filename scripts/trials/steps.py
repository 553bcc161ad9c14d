"""Prints a benchmark's steps in few characters."""
import sys,json
for line in sys.stdin:
    if not line.startswith('{'): print(line[:160].rstrip()); continue
    j=json.loads(line); print('MB/s rec/s p50 p99 max cpu rss MiB w r growth lag; verified',j['verified'])
    for s in j.get('steps',[j]):
        print(*[(round(v) if v>20 else v) for v in (s.get(k) or 0 for k in 'acked_mb_s records_s p50_ms p99_ms max_ms server_cpu_s_per_gb server_rss_mb server_peak_mib device_bytes_per_byte device_read_bytes_per_byte log_growth_per_byte follower_lag_ms'.split())])
