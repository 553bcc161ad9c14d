//! A made-up web server's log, which compresses about as well as the least compressible of the real ones that we tried.

use std::io::Write;

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::Rng;

const PAGES: usize = 20_000;
const AGENTS: usize = 400;
const VISITORS_AT_ONCE: usize = 30;
const REQUESTS_PER_VISIT: u32 = 8;

const WORDS: [&str; 16] = [
    "blog",
    "images",
    "products",
    "search",
    "static",
    "articles",
    "2027",
    "release-notes",
    "download",
    "api/v2",
    "projects",
    "monitoring",
    "tags",
    "presentations",
    "docs",
    "account",
];
const ENDINGS: [&str; 6] = [".html", ".png", ".css", ".js", "/", "?utm_source=feed"];
const SYSTEMS: [&str; 4] = [
    "Windows NT 10.0; Win64; x64",
    "Macintosh; Intel Mac OS X 10_15_7",
    "X11; Linux x86_64",
    "iPhone; CPU iPhone OS 17_4 like Mac OS X",
];
const STATUSES: [u16; 10] = [200, 200, 200, 200, 200, 200, 200, 304, 304, 404];

/// Exactly this many bytes of lines in Apache's combined format, each with an id for its request.
pub fn generate(bytes: usize, rng: &mut Rng) -> Vec<u8> {
    let pages = Vec::from_iter((0..PAGES).map(|_| (path(rng), rng.random_range(200..200_000))));
    let agents = Vec::from_iter((0..AGENTS).map(|_| agent(rng)));
    let visitor = |rng: &mut Rng| {
        (std::net::Ipv4Addr::from_bits(rng.random()), popular(&agents, rng), &popular(&pages, rng).0)
    };
    let mut visitors = Vec::from_iter((0..VISITORS_AT_ONCE).map(|_| visitor(rng)));
    let mut log = Vec::with_capacity(bytes + 1000);
    let mut seconds = 0;
    while log.len() < bytes {
        let visit = &mut visitors[rng.random_range(0..VISITORS_AT_ONCE)];
        if rng.random_ratio(1, REQUESTS_PER_VISIT) {
            *visit = visitor(rng);
        }
        seconds += u32::from(rng.random_ratio(1, 5));
        let (address, agent, referrer) = visit;
        let (page, size) = popular(&pages, rng);
        let time = format_args!(
            "08/Jan/2027:{:02}:{:02}:{:02} +0000",
            seconds / 3600,
            seconds / 60 % 60,
            seconds % 60
        );
        let request: u64 = rng.random();
        let status = pick(&STATUSES, rng);
        writeln!(log, r#"{address} - - [{time}] "GET {page} HTTP/1.1" {status} {size} "https://example.com{referrer}" "{agent}" {request:016x}"#)
            .expect("a vector takes any bytes");
    }
    log.truncate(bytes);
    log
}

fn path(rng: &mut Rng) -> String {
    let directories = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| pick(&WORDS, rng))).join("/");
    format!("/{directories}-{}{}", rng.random_range(1..1000), pick(&ENDINGS, rng))
}

fn agent(rng: &mut Rng) -> String {
    let version = format!(
        "{}.0.{}.{}",
        rng.random_range(110..130),
        rng.random_range(5000..7000),
        rng.random_range(0..200)
    );
    format!(
        "Mozilla/5.0 ({}) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/{version} Safari/537.36",
        pick(&SYSTEMS, rng)
    )
}

fn pick<T: Copy>(choices: &[T], rng: &mut Rng) -> T {
    *choices.choose(rng).expect("there are choices")
}

/// The chance of the nth falls as 1/n.
fn popular<'a, T>(ranked: &'a [T], rng: &mut Rng) -> &'a T {
    &ranked[(ranked.len() as f64).powf(rng.random()) as usize - 1]
}
