//! Every kind of reader, from every kind of start, gets all that it is owed or an error that names the gap (T14).

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use client::{
    Client, ConsumeOptions, Consumer, Error, FilesReader, OnGap, ReadOptions, Start, Stop as Bound,
};
use futures::future::join_all;
use protocol::{Offset, RecordNumber};
use runtime::sleep;
use tallyfs_sim::{Cluster, Stop};

use crate::hidden_losses::story::*;
use crate::rolled_back_coordinators::{accept_loss, roll_back};

/// What is there when the readers are opened, what comes before the event, and what comes after it.
const OLD: &str = "abcdef";
const NEW: &str = "ghijklmn";
const LAST: &str = "z";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Trim,
    Move,
    Removal,
    Failover,
    Restore,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    File { by_number: bool },
    Directory { by_number: bool },
    Consumer,
}

#[derive(Clone, Debug)]
struct Case {
    kind: Kind,
    from: Start,
    /// The old records that it is owed.
    old: &'static str,
    follows: bool,
    allows_gaps: bool,
    /// It takes a record before the event.
    has_begun: bool,
}

enum Source {
    Reader(FilesReader),
    Consumer(Box<Consumer>),
}

struct Opened {
    case: Case,
    source: Source,
    letters: String,
    has_named_gap: Arc<AtomicBool>,
}

impl Opened {
    async fn new(client: &Client, name: String, case: Case) -> Self {
        let has_named_gap = Arc::new(AtomicBool::new(false));
        let named = has_named_gap.clone();
        let on_gap = OnGap::new(move |_| named.store(true, Relaxed));
        let Case { follows: follow, allows_gaps: allow_gaps, .. } = case;
        let from = case.from.clone();
        let source = match case.kind {
            Kind::File { by_number } | Kind::Directory { by_number } => {
                let path = if matches!(case.kind, Kind::File { .. }) { PATH } else { "/queues" };
                let options = ReadOptions {
                    from,
                    follow,
                    allow_gaps,
                    on_gap,
                    number_order: by_number,
                    ..Default::default()
                };
                Source::Reader(client.read_files(path, options, None).await.unwrap())
            }
            Kind::Consumer => {
                client.seek_consumer(&name, PATH, from, true).await.unwrap();
                let options =
                    ConsumeOptions { follow, allow_gaps, on_gap, batch_records: 1, ..Default::default() };
                Source::Consumer(client.consumer(&name, PATH, options).await.unwrap().into())
            }
        };
        let mut opened = Self { case, source, letters: String::new(), has_named_gap };
        if opened.case.has_begun {
            assert_eq!(opened.take().await, Ok(true), "{:?}", opened.case);
        }
        opened
    }

    /// Returns false at the end.
    async fn take(&mut self) -> Result<bool, Error> {
        let records = match &mut self.source {
            Source::Reader(reader) => reader.next().await?.map(|record| vec![record]),
            Source::Consumer(consumer) => consumer.next().await?.map(|batch| batch.records.clone()),
        };
        self.letters.extend(records.iter().flatten().map(|record| char::from(record.data[0])));
        Ok(records.is_some())
    }

    async fn check(mut self, event: Event) {
        let error = loop {
            match runtime::timeout(30 * SECOND, self.take()).await {
                Ok(Ok(true)) if !self.letters.ends_with(LAST) => {}
                Ok(Err(error)) => break Some(error),
                _ => break None,
            }
        };
        let Self { case, letters, has_named_gap, .. } = self;
        let is_told = has_named_gap.load(Relaxed);
        let last = if event == Event::Removal { "" } else { LAST };
        let all = format!("{}{NEW}{last}", case.old);
        let owed = if case.follows { &all } else { case.old };
        let outcome = format!("{case:?} got {letters:?} and {error:?}, and named a gap: {is_told}");
        // A read that doesn't follow may get some records that came after it.
        let is_in_order = all.starts_with(&letters) || (!case.follows && letters.starts_with(owed));
        assert!(is_in_order || is_told, "{outcome}");
        assert!(letters.starts_with(owed) || is_told || error.is_some(), "{outcome}");
        let names_the_gap = |error: &Error| match event {
            Event::Move | Event::Failover => false,
            Event::Trim => {
                matches!(error, Error::Trimmed { .. } | Error::NumberTrimmed { .. } | Error::Overtaken { .. })
            }
            Event::Removal => matches!(error, Error::Removed | Error::RemovedMidway),
            Event::Restore => matches!(
                error,
                Error::Lost { .. } | Error::Leapt { .. } | Error::ConsumerGap { .. } | Error::ForgottenMoves
            ),
        };
        assert!(error.iter().all(|error| names_the_gap(error.cause())), "{outcome}");
        assert!(!is_told || !matches!(event, Event::Move | Event::Failover), "{outcome}");
    }
}

/// Appends the old records, and gives every start with those of them that it is owed.
async fn append_old(cluster: &Cluster, client: &Client) -> Vec<(Start, &'static str)> {
    append(cluster, client, &OLD[..2]).await;
    sleep(SECOND).await;
    let time = runtime::wall_time();
    append(cluster, client, &OLD[2..]).await;
    let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
    reader.next().await.unwrap();
    sleep(3 * SECOND).await;
    vec![
        (Start::Beginning, OLD),
        (Start::Cursor(reader.cursor()), &OLD[1..]),
        (Start::Offset(Offset(FRAME_BYTES as u64)), &OLD[1..]),
        (Start::Number(RecordNumber(1)), &OLD[1..]),
        (Start::Time(time), &OLD[2..]),
        (Start::Last(3), &OLD[3..]),
        (Start::End, ""),
    ]
}

fn cases(starts: &[(Start, &'static str)]) -> Vec<Case> {
    let orders = |kind: fn(bool) -> Kind| [false, true].map(kind);
    let files = orders(|by_number| Kind::File { by_number });
    let directories = orders(|by_number| Kind::Directory { by_number });
    let mut cases = Vec::new();
    for kind in files.into_iter().chain(directories).chain([Kind::Consumer]) {
        let is_allowed = |from: &Start| match from {
            Start::Beginning | Start::Time(_) | Start::End => true,
            Start::Last(_) => kind != Kind::Consumer,
            Start::Number(_) => [Kind::File { by_number: true }, Kind::Consumer].contains(&kind),
            _ => kind == Kind::File { by_number: false },
        };
        for (from, old) in starts.iter().filter(|(from, _)| is_allowed(from)) {
            let ways =
                [(false, false, false), (false, true, false), (true, false, false), (true, false, true)];
            for (follows, allows_gaps, has_begun) in ways {
                let has_begun = has_begun && !old.is_empty();
                cases.push(Case { kind, from: from.clone(), old, follows, allows_gaps, has_begun });
            }
        }
    }
    cases
}

async fn undergo(cluster: &Rc<Cluster>, client: &Client, event: Event) {
    if event == Event::Restore {
        let lost = async {
            sleep(100 * SECOND).await;
            append(cluster, client, NEW).await;
        };
        roll_back(cluster, false, lost).await;
        accept_loss(client).await;
        sleep(30 * SECOND).await;
        append(cluster, client, LAST).await;
        return;
    }
    let (_, [primary, ..]) = append(cluster, client, NEW).await;
    let appender = client.appender(PATH).await.unwrap();
    match event {
        Event::Trim => {
            sleep(3 * SECOND).await;
            let until = Offset(2 * u64::from(CHUNK_BYTES));
            cluster.release(&cluster.files()[0], until);
            assert_eq!(client.trim(PATH, &Bound::Seek(until)).await, Ok(until));
        }
        Event::Move => client.rename(PATH, "/queues/moved", false).await.unwrap(),
        Event::Removal => {
            cluster.release(&cluster.files()[0], Offset(u64::MAX));
            return client.remove(PATH, false).await.unwrap();
        }
        Event::Failover | Event::Restore => primary.stop(Stop::Crash),
    }
    appender.append(LAST).await.unwrap().await.unwrap();
}

fn read_through(event: Event) {
    usual().tell(async move |cluster, client| {
        let starts = append_old(cluster, &client).await;
        let mut opened = Vec::new();
        for (nth, case) in cases(&starts).into_iter().enumerate() {
            opened.push(Opened::new(&client, format!("c{nth}"), case).await);
        }
        undergo(cluster, &client, event).await;
        join_all(opened.into_iter().map(|it| it.check(event))).await;
    });
}

#[test]
fn through_a_trim() {
    read_through(Event::Trim);
}

#[test]
fn through_a_move() {
    read_through(Event::Move);
}

#[test]
fn through_a_removal() {
    read_through(Event::Removal);
}

#[test]
fn through_a_failover() {
    read_through(Event::Failover);
}

#[test]
fn through_a_restore() {
    read_through(Event::Restore);
}
