//! `cat`, `tail` and `trim` on a file with several leases.

use client::{Appender, Offset};
use local::process::Signal;
use protocol::messages::width::{SetWidth, WidthLimits};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::harness::{Cluster, eventually, uncompressed};

const CHUNK_BYTES: u64 = 1 << 20;

/// The file `/f`, with a writer in each of two leases.
struct WideFile {
    low: Appender,
    high: Appender,
    /// How many writers it took to find those two. Each has appended "first".
    first_records: usize,
    tokio: Runtime,
    cluster: Cluster,
}

impl WideFile {
    fn new() -> Self {
        let (cluster, tokio) = (Cluster::small(), Runtime::new().unwrap());
        let mut writers = tokio.block_on(async {
            let client = cluster.client();
            client.open("/f", true).await.unwrap();
            let limits = Some(WidthLimits { min: 2, max: 2 });
            client.change(&SetWidth { path: "/f".parse().unwrap(), limits }).await.unwrap();
            let mut writers = Vec::<(Offset, Appender)>::new();
            // Each writer draws its lease at random.
            while writers.last().is_none_or(|last| last.0.0.abs_diff(writers[0].0.0) < CHUNK_BYTES / 2) {
                let writer = client.appender_with("/f", uncompressed()).await.unwrap();
                writers.push((writer.append("first").await.unwrap().await.unwrap(), writer));
            }
            writers
        });
        writers.sort_by_key(|writer| writer.0);
        let first_records = writers.len();
        let (high, low) = (writers.pop().unwrap().1, writers.swap_remove(0).1);
        Self { low, high, first_records, tokio, cluster }
    }

    fn append(&self, writer: &Appender, data: impl Into<String>) -> Offset {
        self.tokio.block_on(async { writer.append(data.into()).await.unwrap().await.unwrap() })
    }

    /// Appends "high" and then "low", so that the newer has the lower offset. Returns their offsets.
    fn append_high_then_low(&self) -> (Offset, Offset) {
        let (high, low) = (self.append(&self.high, "high"), self.append(&self.low, "low"));
        assert!(low < high);
        (high, low)
    }

    fn narrow(&self) {
        let request = SetWidth { path: "/f".parse().unwrap(), limits: Some(WidthLimits { min: 1, max: 1 }) };
        self.tokio.block_on(async { self.cluster.client().change(&request).await.unwrap() });
    }

    /// Runs a command, with `$D` for a directory to keep cursors in.
    fn tallyfs(&self, arguments: &str) -> crate::harness::Invocation {
        self.cluster.tallyfs(&arguments.replace("$D", self.cluster.dir.path().to_str().unwrap()))
    }

    fn output(&self, arguments: &str) -> String {
        self.tallyfs(arguments).run().ok()
    }
}

#[test]
fn cat_with_a_cursor_gets_what_is_new_in_every_lease() {
    let file = WideFile::new();
    assert_eq!(file.output("cat /f --cursor $D/c"), "first\n".repeat(file.first_records));
    assert_eq!(file.output("cat /f --cursor $D/c"), "");
    file.append_high_then_low();
    assert_eq!(file.output("cat /f --cursor $D/c"), "low\nhigh\n");

    file.append(&file.low, "before");
    file.narrow();
    file.append(&file.high, "after");
    assert_eq!(file.output("cat /f --cursor $D/c"), "before\nafter\n");
    assert_eq!(file.output("cat /f").lines().count(), file.first_records + 4);
}

#[test]
fn cat_reads_from_one_cursor_to_another() {
    let file = WideFile::new();
    file.output("cat /f --cursor $D/from");
    file.append_high_then_low();
    file.output("cat /f --cursor $D/to");
    file.append(&file.low, "too late");
    file.append(&file.high, "too late");
    assert_eq!(file.output("cat /f --cursor $D/from --to-cursor $D/to"), "low\nhigh\n");
    assert_eq!(file.output("cat /f --cursor $D/from"), "too late\ntoo late\n");
    file.tallyfs("cat /f --to-cursor $D/none").run().fails(1, "no cursor file");
}

#[test]
fn a_bare_offset_is_refused_where_the_file_was_wide_unless_it_is_a_seek() {
    let file = WideFile::new();
    let (high, low) = file.append_high_then_low();
    for (command, advice) in [
        ("cat /f --from", "--cursor FILE"),
        ("cat /f --to", "--to-cursor FILE"),
        ("tail /f --from", "--cursor FILE"),
        ("tail -f --order offset /f --from", "--cursor FILE"),
        ("trim --yes /f --before", "--cursor FILE"),
    ] {
        let refused = file.tallyfs(&format!("{command} {high}")).run().fails(1, advice);
        assert!(refused.stdout.is_empty());
        assert!(!refused.stderr.contains("--seek"), "a consumer that took that hint would miss records");
    }
    assert_eq!(file.output(&format!("cat /f --from {high} --seek")), "high\n");
    assert_eq!(file.output(&format!("tail /f --from {high} --seek")), "high\n");
    assert_eq!(file.output(&format!("cat /f --from {low} --to {} --seek", low + 1)), "low\n");
    assert_eq!(file.output("cat /f --from 0").lines().count(), file.first_records + 2);
    file.tallyfs("cat /f --seek").run().fails(2, "--from");

    file.narrow();
    let narrow = file.append(&file.low, "narrow");
    assert_eq!(file.output(&format!("cat /f --from {narrow}")), "narrow\n");
}

#[test]
fn a_read_of_a_wide_file_warns_of_its_order_unless_it_resumes_from_a_cursor() {
    let file = WideFile::new();
    file.append_high_then_low();
    for command in ["tail -n 999 /f", "cat /f", "cat /f --from 1 --seek", "cat /f --cursor $D/c"] {
        file.tallyfs(command).run().fails(0, "aren't in order of time");
    }
    file.tallyfs("append /narrow").feed("one\n").ok();
    for command in ["cat /f --cursor $D/c", "tail /f --cursor $D/c", "cat /narrow", "tail /narrow"] {
        assert_eq!(file.tallyfs(command).run().stderr, "");
    }
}

#[test]
fn tail_refuses_to_guess_which_records_are_the_newest_but_still_follows() {
    let file = WideFile::new();
    file.append_high_then_low();
    for command in ["tail -n 1 /f", "tail -f -n 1 /f"] {
        file.tallyfs(command).run().fails(1, "which of its records are the newest");
    }
    (0..10).for_each(|_| _ = file.append_high_then_low());
    let _following = file.tallyfs("tail -f --cursor $D/c /f").start();
    eventually("it has begun at the end", || file.cluster.dir.path().join("c").exists().then_some(()));
}

#[test]
fn cat_gives_the_one_record_at_an_acknowledged_offset() {
    let file = WideFile::new();
    let (high, low) = file.append_high_then_low();
    let at = |offset: Offset| file.tallyfs(&format!("cat /f --at {offset}")).run();
    assert_eq!([at(high).ok(), at(low).ok()], ["high\n", "low\n"]);
    assert_eq!(file.tallyfs(&format!("cat /f --at {low} --json")).run().json()["offset"], low.0);
    for offset in [low + 1, low + 1000, low + CHUNK_BYTES, high + 1, high + (1 << 40), Offset(u64::MAX)] {
        at(offset).fails(1, &format!("no record starts at offset {offset}"));
    }
    file.tallyfs("cat /f --at 0 --from 0").run().fails(2, "--from");

    file.narrow();
    let narrow = file.append(&file.low, "narrow");
    assert_eq!([at(high).ok(), at(low).ok(), at(narrow).ok()], ["high\n", "low\n", "narrow\n"]);
}

#[test]
fn a_trim_by_size_says_how_much_an_open_lease_makes_it_keep() {
    let file = WideFile::new();
    (0..50).for_each(|_| _ = file.append(&file.high, "x".repeat(100_000)));
    let records = || file.tallyfs("stat /f --json").run().json()["records"].as_u64();
    eventually("the coordinator knows of every record", || (records() > Some(50)).then_some(()));
    file.tallyfs("trim /f --size 1MB").run().fails(2, "drops nothing now. 4.8 MiB would be left");
}

#[test]
fn a_tail_follows_every_lease_and_resumes_from_its_cursor() {
    let file = WideFile::new();
    assert_eq!(file.output("tail -n 0 --cursor $D/c /f"), "");
    let mut tail = file.tallyfs("tail -f --cursor $D/c /f").start();
    for (writer, data) in [(&file.high, "a"), (&file.low, "b"), (&file.high, "c")] {
        file.append(writer, data);
        assert_eq!(tail.read_line(), data);
    }
    assert_eq!(tail.signal(Signal::TERM).ok(), "");

    file.append_high_then_low();
    assert_eq!(file.output("tail --cursor $D/c /f"), "low\nhigh\n");
}

#[test]
fn a_tail_in_offset_order_can_be_resumed_from_any_of_its_offsets() {
    let file = WideFile::new();
    let mut tail = file.tallyfs("tail -f --order offset --from 0 --format json /f").start();
    let (_, low) = file.append_high_then_low();
    let mut next_offset =
        || serde_json::from_str::<Value>(&tail.read_line()).unwrap()["offset"].as_u64().unwrap();
    let mut offsets = Vec::new();
    while offsets.last() != Some(&low.0) {
        offsets.push(next_offset());
    }
    let last = file.append(&file.low, "last");
    file.narrow();
    while offsets.len() < file.first_records + 3 {
        offsets.push(next_offset());
    }
    assert!(offsets.is_sorted() && offsets.contains(&last.0), "{offsets:?}");

    let mut resumed = file.tallyfs(&format!("tail -f --order offset --from {} --seek /f", low + 1)).start();
    assert_eq!(resumed.read_line(), "last");
    while resumed.read_line() != "high" {}
}

#[test]
fn a_trim_to_a_cursor_keeps_all_that_its_reader_has_yet_to_get() {
    let file = WideFile::new();
    let fill = |writer| (0..12).for_each(|_| _ = file.append(writer, "x".repeat(200 << 10)));
    fill(&file.low);
    fill(&file.high);
    file.output("cat /f --cursor $D/c");
    let (_, low) = file.append_high_then_low();
    assert_eq!(
        file.tallyfs("trim /f --cursor $D/c --yes --json").run().json()["start"],
        0,
        "a resend may need it"
    );
    let start = eventually("the finished chunks can be trimmed", || {
        file.tallyfs("trim /f --cursor $D/c --resend-window 0s --yes --json").run().json()["start"]
            .as_u64()
            .filter(|start| *start > 0)
    });
    assert!(start <= low.0);
    assert_eq!(file.output("cat /f --cursor $D/c"), "low\nhigh\n");

    file.cluster.tallyfs("append /other").feed("record\n").ok();
    file.tallyfs("trim /other --cursor $D/c --yes").run().fails(1, "another file");
    file.tallyfs("trim /f --cursor $D/none --yes").run().fails(1, "no cursor file");
}

#[test]
fn a_cat_that_is_interrupted_says_so_and_the_next_goes_on_from_there() {
    let file = WideFile::new();
    file.output("cat /f --cursor $D/c");
    let line = "x".repeat(100 << 10);
    for writer in [&file.low, &file.high] {
        (0..20).for_each(|_| _ = file.append(writer, line.clone()));
    }
    // The pipe holds less than a record, so it can't get far ahead.
    let mut cat = file.tallyfs("cat /f --cursor $D/c").start();
    cat.read_unbuffered(line.len() + 1);
    let interrupted = cat.signal(Signal::TERM);
    let rest = file.output("cat /f --cursor $D/c");
    assert_eq!(interrupted.stdout.len() + rest.len(), 39 * (line.len() + 1));
    assert_eq!(interrupted.code == Some(0), rest.is_empty(), "{}", interrupted.stderr);
}
