#![allow(missing_docs, clippy::all)]
use std::{cell::RefCell, collections::BTreeMap};
thread_local! { static M: RefCell<Vec<(&'static str, f64)>> = RefCell::default(); }
pub fn x(name: &'static str, default: f64) -> f64 {
    M.with_borrow_mut(|m| {
        if let Some(v) = m.iter().find(|it| it.0.as_ptr() == name.as_ptr() && it.0.len() == name.len()) { return v.1; }
        let v = std::env::var(format!("X_{name}")).map_or(default, |v| v.parse().unwrap());
        m.push((name, v));
        v
    })
}
pub fn trace(line: impl FnOnce() -> String) {
    use std::io::Write;
    let _ = BTreeMap::<u8, u8>::new();
    static F: std::sync::OnceLock<Option<std::fs::File>> = std::sync::OnceLock::new();
    let f = F.get_or_init(|| std::env::var("X_TRACE").ok().map(|p| std::fs::OpenOptions::new().create(true).append(true).open(p).unwrap()));
    if let Some(mut f) = f.as_ref() { f.write_all((line() + "\n").as_bytes()).unwrap(); }
}
