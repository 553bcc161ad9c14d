//! Resolving host names, in a way that outlasts a dead name server.
//!
//! The C library waits five seconds for one before it asks the next, which is longer than most calls may take. So a look-up
//! goes on after its caller has given up, and the last answer is used while a look-up is slow or fails.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout_at};

/// How long a look-up is waited for, if there is an earlier answer.
const PATIENCE: Duration = Duration::from_millis(50);

/// A look-up takes a thread, which costs more than the connection that it is for. So an answer is used again for this long.
const ANSWER_KEPT: Duration = Duration::from_millis(500);

/// How long a fork waits for the look-ups that are under way. One that takes longer is waiting for a name server.
const FORK_TIMEOUT: Duration = Duration::from_millis(200);

/// The key has the process's id, since a child of a fork lacks the threads that its parent's look-ups are on.
type Names = BTreeMap<(u32, String), Name>;

static NAMES: Mutex<Names> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default)]
struct Name {
    last_answer: Option<Vec<SocketAddr>>,
    answered_at: Option<Instant>,
    under_way: Option<Arc<LookUp>>,
    /// The addresses at which a connection brought nothing, the latest last.
    silent: Vec<SocketAddr>,
}

impl Name {
    fn recent_answer(&self) -> Option<Vec<SocketAddr>> {
        self.answered_at.filter(|at| at.elapsed() < ANSWER_KEPT).and_then(|_| self.last_answer.clone())
    }
}

struct LookUp {
    began: Instant,
    is_in_library: AtomicBool,
    answer: SetOnce<io::Result<Vec<SocketAddr>>>,
}

pub async fn resolve(addr: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = addr.parse() {
        return Ok(vec![numeric]);
    }
    let key = (std::process::id(), addr.to_owned());
    let recent = names().get(&key).and_then(Name::recent_answer);
    let mut addrs = match recent {
        Some(recent) => recent,
        None => resolve_with(addr, |addr| Ok(addr.to_socket_addrs()?.collect())).await?,
    };
    if let Some(Name { silent, .. }) = names().get_mut(&key) {
        silent.retain(|addr| addrs.contains(addr));
        addrs.sort_by_key(|addr| silent.iter().position(|it| it == addr));
    }
    Ok(addrs)
}

/// Puts one of a name's addresses behind the others from now on.
pub fn try_last(name: String, addr: SocketAddr) {
    if let Some(Name { silent, .. }) = names().get_mut(&(std::process::id(), name)) {
        silent.retain(|it| *it != addr);
        silent.push(addr);
    }
}

type Ask = fn(&str) -> io::Result<Vec<SocketAddr>>;

async fn resolve_with(addr: &str, ask: Ask) -> io::Result<Vec<SocketAddr>> {
    let (look_up, last_answer) = begin(addr, ask)?;
    match last_answer {
        Some(last_answer) => match timeout_at(look_up.began + PATIENCE, look_up.answer.wait()).await {
            Ok(Ok(answer)) => Ok(answer.clone()),
            _ => Ok(last_answer),
        },
        None => match look_up.answer.wait().await {
            Ok(answer) => Ok(answer.clone()),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        },
    }
}

/// Joins the look-up of a name that is under way, or begins one. It also gives the last answer.
fn begin(addr: &str, ask: Ask) -> io::Result<(Arc<LookUp>, Option<Vec<SocketAddr>>)> {
    let key = (std::process::id(), addr.to_owned());
    let mut all = names();
    let name = all.entry(key.clone()).or_default();
    if let Some(look_up) = &name.under_way {
        return Ok((look_up.clone(), name.last_answer.clone()));
    }
    let look_up =
        Arc::new(LookUp { began: Instant::now(), is_in_library: true.into(), answer: SetOnce::new() });
    let answered = look_up.clone();
    let work = move || {
        let answer = ask(&key.1);
        answered.is_in_library.store(false, SeqCst);
        let mut all = names();
        let name = all.entry(key).or_default();
        name.under_way = None;
        if let Ok(answer) = &answer {
            name.last_answer = Some(answer.clone());
            name.answered_at = Some(answered.began);
        }
        drop(all);
        let _ = answered.answer.set(answer);
    };
    if let Err(refusal) = std::thread::Builder::new().name("resolver".to_owned()).spawn(work.clone()) {
        super::disk_threads::give_to_reserve(work, refusal)?;
    }
    name.under_way = Some(look_up.clone());
    Ok((look_up, name.last_answer.clone()))
}

/// Keeps a fork from copying a lock that one of the look-ups holds, whether ours or the C library's. Its child would wait for
/// that lock for ever. A program whose children go on using the network calls this before its first look-up.
#[allow(unsafe_code)]
pub fn guard_look_ups_against_forks() {
    thread_local!(static HELD: Cell<Option<MutexGuard<'static, Names>>> = const { Cell::new(None) });
    extern "C" fn before() {
        let all = names();
        let own = all.iter().filter(|((process, _), _)| *process == std::process::id());
        for look_up in own.filter_map(|(_, name)| name.under_way.as_ref()) {
            while look_up.is_in_library.load(SeqCst) && look_up.began.elapsed() < FORK_TIMEOUT {
                std::thread::sleep(Duration::from_micros(100));
            }
        }
        HELD.set(Some(all));
    }
    extern "C" fn after() {
        HELD.take();
    }
    static REGISTERED: std::sync::Once = std::sync::Once::new();
    REGISTERED.call_once(|| {
        // SAFETY: in the child, `after` only releases a futex that this thread holds.
        let error = unsafe { libc::pthread_atfork(Some(before), Some(after), Some(after)) };
        assert_eq!(error, 0, "it fails only for want of memory");
    });
}

fn names() -> MutexGuard<'static, Names> {
    NAMES.lock().unwrap_or_else(PoisonError::into_inner)
}

#[test]
fn a_slow_look_up_outlives_its_caller_and_the_last_answer_serves_meanwhile() {
    static GATE: Mutex<()> = Mutex::new(());
    fn at<const PORT: u16>(_: &str) -> io::Result<Vec<SocketAddr>> {
        drop(GATE.lock());
        Ok(vec![([127, 0, 0, 1], PORT).into()])
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let port_within = |limit, ask: Ask| {
        let resolved =
            runtime.block_on(async { tokio::time::timeout(limit, resolve_with("a:1", ask)).await });
        resolved.ok().map(|answer| answer.unwrap()[0].port())
    };
    let long = Duration::from_secs(60);

    let slow = GATE.lock().unwrap();
    assert_eq!(port_within(PATIENCE, at::<1>), None);
    drop(slow);
    while names().values().any(|name| name.under_way.is_some()) {
        std::thread::yield_now();
    }
    let slow = GATE.lock().unwrap();
    assert_eq!(port_within(long, at::<2>), Some(1));
    drop(slow);
    while port_within(long, at::<2>) != Some(2) {}
    assert_eq!(port_within(long, |_| Err(io::Error::other("no name server answers"))), Some(2));
}

#[test]
#[allow(unsafe_code)]
fn a_child_that_is_forked_while_the_names_are_locked_can_lock_them() {
    use std::os::unix::process::CommandExt;

    guard_look_ups_against_forks();
    let (locked, is_locked) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let _all = names();
        locked.send(()).unwrap();
        std::thread::sleep(PATIENCE);
    });
    is_locked.recv().unwrap();
    let try_lock = || NAMES.try_lock().map(drop).map_err(|_| io::Error::from_raw_os_error(libc::EDEADLK));
    // SAFETY: trying a lock takes only atomics.
    unsafe { std::process::Command::new("true").pre_exec(try_lock).status().unwrap() };
}
