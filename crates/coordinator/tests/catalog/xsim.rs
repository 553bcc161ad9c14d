#![allow(clippy::all)]
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::cmp::Reverse;
use protocol::messages::heartbeat::LeaseReport;
use tallyfs_coordinator::balance::*;
use tallyfs_coordinator::servers::PlacementRequest;
use tallyfs_coordinator::x::x;
use super::placement::{Harness, with_seed};
use super::*;

struct Rng(u64);
impl Rng { fn u(&mut self) -> f64 { self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15); let mut b = self.0; b = (b ^ (b >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9); b = (b ^ (b >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB); ((b ^ (b >> 31)) >> 11) as f64 / (1u64 << 53) as f64 }
 fn below(&mut self, n: usize) -> usize { (self.u() * n as f64) as usize }
 fn exp(&mut self) -> f64 { -(1.0 - self.u()).ln() } }
#[derive(Clone, Default)]
struct Disk { bw: f64, sync: f64, far: f64, cpu: f64, loss: f64, busy: f64, pend: Vec<(usize, usize, f64)>, stall: (f64, f64), noisy: f64, last_hb: f64 }
impl Disk { fn thaw(&self, t: f64) -> f64 { let t = if t > self.stall.0 && t < self.stall.1 { self.stall.1 } else { t }; let p = t % 0.1; if self.cpu > 0.0 && p > self.cpu * 0.1 { t - p + 0.1 } else { t } } }
struct App { t: f64, lease: usize, done: [f64; 3], sent: f64, bytes: f64 }
struct L { id: LeaseId, file: usize, s: [usize; 3], born: f64, rot: f64, bytes: f64, win: [(f64, f64); 2], m: [(u32, f64); 3], out: VecDeque<usize>, rep: f64, repd: f64, surge: f64, burst: (f64, f64), srate: Option<f64>, live: bool }
#[derive(Clone)]
struct Sc { n: usize, bw: f64, speeds: &'static [f64], files: usize, zipf: f64, mb: f64, dur: f64, shuffles: Vec<f64>, faults: Vec<(f64, usize)>, windows: Vec<(f64, f64)>, noisy: f64, heal: f64, burst: bool }
const KINDS: [&str; 9] = ["s25", "s100", "s500", "thin", "far20", "far50", "loss", "starved", "freeze"];
struct Out { p99: Vec<f64>, moves: Vec<f64>, named: f64, wide: f64, sick_share: f64 }

fn grant(h: &mut Harness, ls: &mut Vec<L>, by: &mut Vec<Vec<usize>>, f: usize, file: FileId, old: &[Version], count: u32, t: f64, rng: &mut Rng) {
    if old.iter().any(|v| by[f].iter().all(|i| ls[*i].id.version != *v)) { return; }
    let request = PlacementRequest { predecessors: old, ..PlacementRequest::new(file, count) };
    let placed = h.registry.place(request, h.now).unwrap().replicas;
    let terms: Vec<_> = placed.iter().cloned().map(|replicas| LeaseTerms { replicas, chunk_allowance: 10 }).collect();
    if old.is_empty() { h.log.apply(Command::Grant { file, past: Version(0), terms: terms.clone() }).unwrap(); }
    else { h.log.apply(Command::HandOver { file, leases: old.to_vec(), successors: count }).unwrap(); }
    for &version in old {
        let lease = h.log.lease(LeaseId { file, version }).unwrap().lease.clone();
        let progress = progress(lease.id, lease.first.0, u64::from(lease.first.0) * CHUNK);
        h.log.apply(Command::Release { progress, next: terms.clone() }).unwrap();
    }
    h.registry.refresh_lease_rates(&h.log, file);
    by[f].retain(|i| { ls[*i].live = !old.contains(&ls[*i].id.version); ls[*i].live });
    for g in h.log.current_leases(file) {
        if by[f].iter().all(|i| ls[*i].id != g.lease.id) {
            by[f].push(ls.len());
            ls.push(L { id: g.lease.id, file: f, s: g.lease.replicas.each_ref().map(|r| r.incarnation.0 as usize), born: t, rot: t + 45.0 + 30.0 * rng.u(), bytes: 0.0, win: [(t, 0.0); 2], m: [(0, 0.0); 3], out: VecDeque::new(), rep: if old.is_empty() { 0.0 } else { -1.0 }, repd: 0.0, surge: 0.0, burst: (t, 0.0), srate: None, live: true });
        }
    }
}

fn sim(h: &mut Harness, sc: &Sc, seed: u64) -> Out {
    let mut rng = Rng(seed * 7919 + 13); let mut env = Rng(seed * 31 + 5);
    let mut ds: Vec<_> = (0..sc.n).map(|i| Disk { bw: sc.bw * 1048576.0 * sc.speeds[(i + i / 4) % sc.speeds.len()], sync: 0.002, last_hb: -env.u(), noisy: if env.u() < 0.25 { sc.noisy } else { sc.noisy / 8.0 }, ..Disk::default() }).collect();
    let orig = ds.clone();
    let mut cum: Vec<f64> = (0..sc.files).map(|i| (i as f64 + 1.0).powf(-sc.zipf)).collect();
    for i in 1..cum.len() { cum[i] += cum[i - 1]; }
    let mut perm: Vec<usize> = (0..sc.files).collect();
    let ids: Vec<_> = (0..sc.files).map(|f| h.log.create(&format!("/{f}"))).collect();
    let (mut ls, mut by, mut apps) = (Vec::<L>::new(), vec![Vec::new(); sc.files], Vec::<App>::new());
    let mut bal = Balancer::new(Config::default(), h.now);
    let mut heap = BinaryHeap::<Reverse<(u64, usize, usize)>>::new();
    let (mut next, mut moves, mut sick) = (0.0, Vec::<f64>::new(), Vec::<usize>::new());
    let per_s = sc.mb * 1e6 / 47090.0;
    let (over, jit) = (x("OVER", 0.0015), x("JIT", 0.0015));
    let (mut named, mut named_n) = (0.0, 0.0);
    let mut live: Vec<usize> = Vec::new(); let mut known = 0;
    for step in 0..((sc.dur + 3.0) * 100.0) as u64 {
        let t = step as f64 / 100.0; let end = t + 0.01;
        h.now = runtime::Instant::BOOT + Duration::from_millis(step * 10);
        if sc.shuffles.iter().any(|s| (s * 100.0) as u64 == step) { for i in (1..perm.len()).rev() { perm.swap(i, env.below(i + 1)); } }
        for (at, kind) in &sc.faults { if (at * 100.0) as u64 == step {
            let v = loop { let v = env.below(sc.n); if !sick.contains(&v) { break v; } }; sick.push(v);
            let d = &mut ds[v];
            match kind { 0 => d.sync = 0.025, 1 => d.sync = 0.1, 2 => d.sync = 0.5, 3 => d.bw = sc.bw * 104857.6, 4 => d.far = 0.02, 5 => d.far = 0.05, 6 => d.loss = x("LOSS", 0.004), 7 => d.cpu = 0.2, _ => d.cpu = 0.65 }
        } }
        if (sc.heal * 100.0) as u64 == step { for v in &sick { let (d, o) = (&mut ds[*v], &orig[*v]); (d.sync, d.bw, d.far, d.loss, d.cpu) = (o.sync, o.bw, 0.0, 0.0, 0.0); } }
        for d in &mut ds { if t > d.stall.1 && rng.u() < d.noisy * 0.01 { d.stall = (t, t + 0.015 * rng.exp()); } }
        let flush = |d: &mut Disk, now: f64, apps: &mut Vec<App>, heap: &mut BinaryHeap<_>, rng: &mut Rng| {
            while let Some(first) = d.pend.first() {
                let start = d.thaw(d.busy.max(first.2)); if start > now { break; }
                let bytes: f64 = d.pend.iter().map(|p| apps[p.0].bytes).sum();
                d.busy = start + bytes / d.bw + d.sync + 0.0003;
                for (a, slot, _) in std::mem::take(&mut d.pend) {
                    let mut done = d.thaw(d.busy) + over + jit * rng.exp();
                    if slot > 0 { done += d.far; if rng.u() < d.loss { done += 0.2; } }
                    done += apps[a].done[slot].abs() - 1.0;
                    apps[a].done[slot] = -done;
                    heap.push(Reverse(((done * 1e6) as u64, a, slot)));
                }
            }
        };
        while next < end && next < sc.dur {
            let at = next; next += rng.exp() / per_s;
            let u = rng.u() * cum[cum.len() - 1]; let mut f = perm[cum.partition_point(|c| *c < u)];
            if sc.burst { let phase = (at / 0.3) as usize; if f < 20 { f = f / 5 * 5 + phase % 5; } }
            if by[f].is_empty() { grant(h, &mut ls, &mut by, f, ids[f], &[], 1, t, &mut rng); }
            let li = by[f][rng.below(by[f].len())]; let l = &mut ls[li];
            let bytes = 1024.0 * 256f64.powf(rng.u());
            l.bytes += bytes; l.win[1].1 += bytes; l.out.push_back(apps.len());
            if l.rep < 0.0 || l.burst.1 <= (2.0 * l.rep).max(2e6) * (at - l.burst.0) { l.burst = (at, 0.0); } l.burst.1 += bytes;
            let p = &ds[l.s[0]]; let sent = p.thaw(at + p.far + if rng.u() < p.loss { 0.2 } else { 0.0 });
            let mut extra = || 1.0 + p.far + if rng.u() < p.loss { 0.2 } else { 0.0 };
            let held = sent - at;
            apps.push(App { t: at, lease: li, done: [1.0 + held, extra() + held, extra() + held], sent, bytes });
            for (slot, s) in l.s.into_iter().enumerate() { flush(&mut ds[s], at, &mut apps, &mut heap, &mut rng); ds[s].pend.push((apps.len() - 1, slot, at)); flush(&mut ds[s], at, &mut apps, &mut heap, &mut rng); }
        }
        for d in &mut ds { flush(d, end, &mut apps, &mut heap, &mut rng); }
        while let Some(&Reverse((at, a, slot))) = heap.peek() { if at as f64 > end * 1e6 { break; } heap.pop();
            let l = &mut ls[apps[a].lease]; let seen = ds[l.s[0]].thaw(-apps[a].done[slot]); apps[a].done[slot] = -seen;
            l.m[slot].0 += 1; l.m[slot].1 += (seen - apps[a].sent).powi(4); }
        if t > sc.dur { continue; }
        let is_done = |a: &App, slot: usize| a.done[slot] < 0.0 && -a.done[slot] <= end;
        live.extend(known..ls.len()); known = ls.len(); live.retain(|i| ls[*i].live);
        let mut due: Vec<bool> = ds.iter().map(|d| t - d.last_hb >= 1.0).collect();
        for &i in &live { let l = &mut ls[i];
            while l.out.front().is_some_and(|a| (0..3).all(|s| is_done(&apps[*a], s))) { l.out.pop_front(); }
            if t - l.win[1].0 >= 0.5 { l.win = [l.win[1], (t, 0.0)]; }
            let waited = l.out.front().map_or(0.0, |a| end - apps[*a].sent);
            l.surge = l.surge.min(waited);
            if waited >= 0.1f64.max(3.0 * l.repd.max(l.surge)) { l.surge = waited; due[l.s[0]] = true; }
            let age = end - l.burst.0;
            if l.rep >= 0.0 && age > 0.05 && l.burst.1 - (2.0 * l.rep).max(2e6) * age > 2e6 { l.rep = l.burst.1 / age; l.srate = Some(l.rep); l.burst = (end, 0.0); due[l.s[0]] = true; }
        }
        let mut review = Vec::new();
        for s in (0..sc.n).filter(|s| due[*s]) {
            ds[s].last_hb = t; let mut reports = Vec::new();
            for &i in &live { let l = &mut ls[i]; if l.s[0] != s || (t - l.born < 0.5 && l.srate.is_none()) { continue; }
                l.rep = l.srate.take().unwrap_or((l.win[0].1 + l.win[1].1) / (end - l.win[0].0));
                if let Some(a) = l.out.front() { for slot in 0..3 { if !is_done(&apps[*a], slot) { l.m[slot].0 += 1; l.m[slot].1 += (end - apps[*a].sent).max(0.0).powi(4); } } }
                let m = std::mem::take(&mut l.m); let delays = m.map(|(n, sum)| (sum / f64::from(n.max(1))).powf(0.25));
                l.repd = delays.into_iter().fold(0.0, f64::max);
                reports.push(LeaseReport { lease: l.id, bytes_per_second: l.rep as u64, divisible_into: 16, is_backlogged: false, batches: m.iter().map(|m| m.0).max().unwrap(), delays: delays.map(Duration::from_secs_f64) });
                review.push(l.file);
            }
            h.report(s as u64, reports);
        }
        let mut hos = Vec::new();
        for f in review {
            let leases = by[f].iter().map(|i| { let r = h.registry.lease_rate(ls[*i].id).unwrap(); LeaseLoad { version: ls[*i].id.version, is_active: true, is_concurrent: by[f].len() > 1, rate: r.rate as f64, delay: r.report.and_then(|r| r.delays.into_iter().max()).unwrap_or_default(), divisible_into: r.report.map_or(1, |r| r.divisible_into), is_backlogged: false, is_surging: false, is_running_out: false } }).collect();
            let load = FileLoad { file: ids[f], limits: h.log.attainable_width_limits(ids[f]), leases };
            for ho in bal.review(&load, ClusterLoad { mean_disk_rate: h.registry.measured_mean_disk_rate(), device_count: h.registry.device_count() }, h.now) {
                grant(h, &mut ls, &mut by, f, ho.file, &ho.leases, ho.successors, t, &mut rng); moves.push(t);
            }
        }
        if step % 20 == 0 {
            hos.extend(bal.poll_moves(&mut h.registry, h.now));
            for ho in hos { let f = ids.iter().position(|i| *i == ho.file).unwrap(); h.registry.refresh_lease_rates(&h.log, ho.file); grant(h, &mut ls, &mut by, f, ho.file, &ho.leases, 1, t, &mut rng); moves.push(t); }
            for &i in &live { let l = &mut ls[i]; if l.live && t > l.rot { if l.bytes < 67e6 { l.rot += 60.0; } else { let (f, v) = (l.file, l.id.version); grant(h, &mut ls, &mut by, f, ids[f], &[v], 1, t, &mut rng); } } }
            if t > sc.windows[sc.windows.len() - 1].0 { named_n += 1.0; named += h.registry.slow_servers().count() as f64; }
        }
    }
    let p99 = sc.windows.iter().map(|(a, b)| { let mut v: Vec<f64> = apps.iter().filter(|p| p.t >= *a && p.t < *b).map(|p| p.done.iter().map(|d| if *d < 0.0 { -d - p.t } else { 9.0 }).fold(0.0, f64::max)).collect(); v.sort_by(f64::total_cmp); 1e3 * v[v.len() * 99 / 100] }).collect();
    let last: Vec<_> = apps.iter().filter(|p| p.t >= sc.windows[sc.windows.len() - 1].0).collect();
    let sick_share = last.iter().filter(|p| ls[p.lease].s.iter().any(|s| sick.contains(s))).count() as f64 / last.len() as f64;
    let mut mv: Vec<_> = sc.windows.iter().map(|(a, b)| moves.iter().filter(|t| *t >= a && *t < b).count() as f64).collect(); mv.push(moves.len() as f64);
    Out { p99, moves: mv, named: named / named_n, wide: by.iter().filter(|l| l.len() > 1).count() as f64, sick_share }
}

#[test]
fn xsim() {
    let Ok(which) = std::env::var("SIM") else { return };
    let base = Sc { n: 12, bw: 120.0, speeds: &[1.0], files: 100, zipf: 0.7, mb: 130.0, dur: 42.0, shuffles: vec![], faults: vec![], windows: vec![(10.0, 42.0)], noisy: x("NOISY", 0.0), heal: 1e6, burst: false };
    let zipf = Sc { n: 24, bw: 40.0, files: 150, zipf: 1.0, mb: 112.0, ..base.clone() };
    let uneq = &[0.5, 1.0, 1.0, 2.0];
    let seeds = x("SEEDS", 12.0) as u64;
    for name in which.split(',') {
        let mut outs = Vec::new(); let mut kinds = Vec::new();
        for seed in x("FROM", 0.0) as u64..seeds {
            let mut r = Rng(seed + 99); let mut ks: Vec<usize> = (0..9).collect(); for i in (1..9).rev() { ks.swap(i, r.below(i + 1)); }
            let turn = Sc { n: 24, bw: 60.0, speeds: uneq, files: 200, zipf: 0.8, mb: 110.0, dur: 54.0, shuffles: vec![15.0, 35.0], faults: (0..4).map(|i| (14.0 + 10.0 * i as f64, ks[i])).collect(), windows: (0..5).map(|i| (9.0 + 10.0 * i as f64, 14.0 + 10.0 * i as f64)).collect(), ..base.clone() };
            let sc = match name {
                "steady" => base.clone(), "zipf" => zipf.clone(),
                "unequal" => Sc { speeds: uneq, mb: 100.0, windows: vec![(20.0, 30.0), (30.0, 42.0)], ..zipf.clone() },
                "unequalL" => Sc { speeds: uneq, mb: 100.0, dur: 150.0, windows: vec![(50.0, 150.0)], ..zipf.clone() },
                "turn" => turn,
                "long" => Sc { dur: 150.0, windows: [(9.0, 14.0)].into_iter().chain((0..10).map(|i| (50.0 + 10.0 * i as f64, 60.0 + 10.0 * i as f64))).collect(), ..turn },
                "high" => Sc { bw: 60.0, mb: 165.0, dur: 30.0, windows: vec![(6.0, 30.0)], ..base.clone() },
                "full" => Sc { bw: 60.0, mb: 215.0, dur: 30.0, windows: vec![(6.0, 30.0)], ..base.clone() },
                "highu" => Sc { speeds: uneq, bw: 60.0, mb: 185.0, dur: 40.0, windows: vec![(5.0, 20.0), (20.0, 40.0)], ..base.clone() },
                "highs" => Sc { bw: 60.0, mb: 155.0, dur: 24.0, faults: vec![(10.0, [1, 3, 5, 7][seed as usize % 4])], windows: vec![(6.0, 10.0), (15.0, 24.0)], ..base.clone() },
                "shuffle" => Sc { dur: 23.0, shuffles: vec![8.0, 13.0, 18.0], windows: vec![(5.0, 8.0), (8.0, 23.0)], ..zipf.clone() },
                "burst" => Sc { burst: true, dur: 30.0, windows: vec![(5.0, 30.0)], ..base.clone() },
                "vms" => Sc { n: 28, bw: 300.0, files: 150, zipf: 1.0, mb: 600.0, noisy: 4.0, dur: 25.0, windows: vec![(8.0, 25.0)], ..base.clone() },
                "three" => Sc { n: 24, bw: 60.0, files: 200, zipf: 0.8, dur: 18.0, faults: vec![(6.0, 8), (6.0, 7), (6.0, 4)], windows: vec![(3.0, 6.0), (9.0, 18.0)], ..base.clone() },
                "heal" => Sc { dur: 85.0, heal: 15.0, faults: vec![(6.0, ks[0])], windows: vec![(3.0, 6.0), (75.0, 85.0)], ..base.clone() },
                "one" => Sc { dur: 18.0, faults: vec![(6.0, [0, 1, 3, 4, 7, 8][seed as usize % 6])], windows: vec![(3.0, 6.0), (9.0, 18.0)], ..base.clone() },
                k => Sc { dur: 18.0, faults: vec![(6.0, KINDS.iter().position(|n| *n == k).unwrap())], windows: vec![(3.0, 6.0), (9.0, 18.0)], ..base.clone() },
            };
            kinds.push(sc.faults.iter().map(|f| KINDS[f.1]).collect::<Vec<_>>());
            let out = std::rc::Rc::new(std::cell::RefCell::new(None)); let o = out.clone();
            with_seed(seed, sc.n as u64, 4, move |h| *o.borrow_mut() = Some(sim(h, &sc, seed)));
            outs.push(out.take().unwrap());
        }
        if x("V", 0.0) > 0.0 { for (o, k) in outs.iter().zip(&kinds) { println!("@ {k:?} {:.0?} {:.0?} {:.3}", o.p99, o.moves, o.sick_share); } }
        let col = |f: &dyn Fn(&Out) -> f64| { let mut v: Vec<_> = outs.iter().map(f).collect(); v.sort_by(f64::total_cmp); v };
        let mean = |f: &dyn Fn(&Out) -> f64| col(f).iter().sum::<f64>() / outs.len() as f64;
        let w = outs[0].p99.len();
        let p: Vec<_> = (0..w.min(5)).map(|i| { let v = col(&|o| o.p99[i]); format!("{:.0}({:.0})", v[v.len() / 2], v[v.len() - 1]) }).collect();
        let m: Vec<_> = (0..=w).filter(|i| w < 3 || *i == w).map(|i| format!("{:.1}", mean(&|o| o.moves[i]))).collect();
        let lim = if w > 2 { 1.5 } else { 1.3 };
        let miss: usize = outs.iter().map(|o| o.p99[1..].iter().filter(|p| **p > lim * o.p99[0]).count()).sum();
        println!("@ {name:8} p99 {} mv {} miss {miss}/{} named {:.1} wide {:.1} sick {:.1}%", p.join(" "), m.join(" "), (w - 1) * outs.len(), mean(&|o| o.named), mean(&|o| o.wide), 100.0 * mean(&|o| o.sick_share));
    }
    let _ = BTreeMap::<u8, u8>::new();
}
