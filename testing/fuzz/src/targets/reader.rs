//! Readers on a simulated cluster: real and forged cursors and splits, over failovers, wide files and damaged replicas.

use std::path::Path;
use std::time::Duration;

use client::{Client, Cursor, ReadOptions, Record, Split, Start, Stop};
use protocol::messages::layout::Locate;
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::{ChunkIndex, Offset};
use serde::Deserialize;
use serde_json::Value;

use crate::cluster::{self, Cluster, drain, simulate};
use crate::damage::{Edit, FileDamage, Files};
use crate::draw::{Input, KnownValues};

const FILE: &str = "/queue";
const STEPS_MAX: usize = 24;

#[derive(Deserialize)]
enum Write {
    Append {
        writer: bool,
        records: u8,
        bytes: u8,
    },
    /// Restarts a server this many hundred microseconds from now, with appends under way.
    Restart {
        server: u8,
        delay: u8,
    },
    Flush,
    Done,
    Width(u8),
}

#[derive(Deserialize)]
enum Read {
    /// Goes on from the cursor of a reader that has given this many records.
    Resume(u8),
    Range(Offset, Option<Offset>),
    Last(u64),
    Splits(u64),
    ForgedCursor(Cursor),
    ForgedSplit(Split),
    Damage {
        server: u8,
        replica: u8,
        edits: Vec<Edit>,
    },
    ForgedStop(Cursor),
    FollowFromForgedCursor(Cursor),
    /// Changes some numbers of the cursor of a reader that has given this many records, and gives its text a good
    /// checksum. That is then read from, read up to, and made into a trim.
    EditedCursor(u8, Vec<(u8, u64)>),
}

pub fn run(input: &[u8]) {
    simulate(input, async |world, input| {
        let (mut input, mut cluster) = (Input::new(input), Cluster::start(&world, |_| {}).await);
        // The corpus has a flag here.
        let (read_bytes, _): (u8, bool) = input.any();
        let appended = write(&cluster, &mut input).await;
        let all = cluster.read(FILE, ReadOptions::default()).await.unwrap();
        assert_eq!(all.len(), appended, "records were lost or repeated");

        let config = client::Config {
            read_bytes: 16 + 4 * u32::from(read_bytes),
            timeout: Duration::from_secs(1),
            ..client::Config::default()
        };
        cluster.client = Client::new([cluster::addr(&cluster.coordinator)], config);
        let (opened, mut known) = (cluster.client.open(FILE, false).await.unwrap(), KnownValues::default());
        known.add_all([opened.cluster]);
        known.add([opened.file]);
        known.add([opened.chunk_size]);
        known.add(all.iter().map(|record| record.offset));
        known.add(all.iter().map(|record| record.writer));
        let layout =
            cluster.client.call(&Locate { file: opened.file, from: ChunkIndex(0), limit: 1000 }).await;
        for lease in layout.unwrap().concurrent {
            known.add([lease.version]);
            known.add([opened.chunk_size.start_of(lease.chunks.end)]);
        }
        let mut is_damaged = false;
        for step in std::iter::from_fn(|| input.next(&known)).take(4) {
            is_damaged |= matches!(step, Read::Damage { .. });
            let mut records = Vec::new();
            match read(&cluster, step, &all, &mut records).await {
                Ok(Some(expected)) if !is_damaged => assert_eq!(records, expected),
                Ok(_) => {}
                Err(error) => assert!(is_damaged, "{error}"),
            }
            // Without its real history, a reader may take a record's second copy for its first.
            let is_written = |read: &Record| {
                all.iter()
                    .any(|it| (it.writer, it.sequence, &it.data) == (read.writer, read.sequence, &read.data))
            };
            assert!(records.iter().all(is_written), "a reader gave what nobody wrote");
        }
    });
}

/// Gives the number of records, all of which are acknowledged.
async fn write(cluster: &Cluster, input: &mut Input<'_>) -> usize {
    // This one packs and compresses its records, and the cluster's own client doesn't.
    let other = Client::new([cluster::addr(&cluster.coordinator)], client::Config::default());
    let appenders = [cluster.client.appender(FILE).await.unwrap(), other.appender(FILE).await.unwrap()];
    let mut appended = 0;
    for step in std::iter::from_fn(|| input.next(&KnownValues::default())).take(STEPS_MAX) {
        match step {
            Write::Append { writer, records, bytes } => {
                for _ in 0..=records % 4 {
                    let record = vec![appended as u8; 1 + 2 * usize::from(bytes)];
                    appenders[usize::from(writer)].append(record).await.unwrap();
                    appended += 1;
                }
            }
            Write::Restart { server, delay } => {
                runtime::sleep(Duration::from_micros(100) * delay.into()).await;
                cluster.restart_server(server);
            }
            Write::Flush => appenders[0].flush().await.unwrap(),
            Write::Done => break,
            Write::Width(width) => {
                let width = 1 + u32::from(width % 3);
                let limits = Some(WidthLimits { min: width, max: width });
                cluster.client.change(&SetWidth { path: FILE.parse().unwrap(), limits }).await.unwrap();
            }
        }
    }
    for appender in appenders {
        appender.flush().await.unwrap();
    }
    appended
}

/// Gives what the step should have read, if that is known.
async fn read<'a>(
    cluster: &Cluster,
    step: Read,
    all: &'a [Record],
    records: &mut Vec<Record>,
) -> Result<Option<&'a [Record]>, client::Error> {
    let client = &cluster.client;
    let open = |from, to: Option<Offset>| {
        let options = ReadOptions {
            from,
            to: to.map(Stop::Seek),
            give_up_after: Duration::from_secs(5),
            ..ReadOptions::default()
        };
        client.reader(FILE, options)
    };
    let before = |offset| all.partition_point(|record| record.offset < offset);
    let (reader, expected) = match step {
        Read::Resume(count) => {
            let mut first = open(Start::Beginning, None).await?;
            for _ in 0..count % 32 {
                records.extend(first.next().await?);
            }
            (open(Start::Cursor(first.cursor().to_string().parse()?), None).await?, all)
        }
        Read::Range(from, to) => {
            let end = to.map_or(all.len(), before);
            let reader = match open(Start::Offset(from), to).await {
                Err(client::Error::AmbiguousOffset { .. }) => open(Start::Seek(from), to).await,
                other => other,
            };
            (reader?, &all[before(from).min(end)..end])
        }
        Read::Last(count) => {
            let reader = open(Start::Last(count), None).await;
            if matches!(reader, Err(client::Error::AmbiguousLast)) {
                assert!(client.stat(FILE).await?.file.unwrap().was_wide, "a narrow file was refused");
                return Ok(None);
            }
            (reader?, &all[all.len().saturating_sub(count as usize)..])
        }
        Read::Splits(target_bytes) => {
            for split in client.splits(FILE, target_bytes).await? {
                drain(client.read_split(&split).await?, records).await?;
            }
            return Ok(Some(all));
        }
        Read::ForgedCursor(cursor) => {
            _ = async { drain(open(Start::Cursor(cursor), None).await?, records).await }.await;
            return Ok(None);
        }
        Read::ForgedStop(cursor) => {
            let options = ReadOptions { to: Some(Stop::Cursor(cursor)), ..ReadOptions::default() };
            _ = async { drain(client.reader(FILE, options).await?, records).await }.await;
            return Ok(None);
        }
        Read::FollowFromForgedCursor(cursor) => {
            let options = ReadOptions { from: Start::Cursor(cursor), follow: true, ..ReadOptions::default() };
            let following = async { drain(client.reader(FILE, options).await?, records).await };
            _ = runtime::timeout(Duration::from_secs(1), following).await;
            return Ok(None);
        }
        Read::EditedCursor(count, edits) => {
            let mut first = open(Start::Beginning, None).await?;
            for _ in 0..count % 32 {
                first.next().await?;
            }
            let Some(cursor) = edited(&first.cursor(), &edits) else { return Ok(None) };
            _ = client.prepare_trim(FILE, &Stop::Cursor(cursor.clone())).await;
            _ = client.cursor_at_end(FILE, &cursor).await;
            let options = ReadOptions { to: Some(Stop::Cursor(cursor.clone())), ..ReadOptions::default() };
            _ = async { drain(client.reader(FILE, options).await?, records).await }.await;
            _ = async { drain(open(Start::Cursor(cursor), None).await?, records).await }.await;
            return Ok(None);
        }
        Read::ForgedSplit(split) => {
            _ = async { drain(client.read_split(&split).await?, records).await }.await;
            return Ok(None);
        }
        Read::Damage { server, replica, edits } => {
            let (server, Files(mut files)) = (cluster.server(server), Files::on(cluster.server(server)));
            let holds_frames =
                |path: &Path| store::replica_at(path).is_some() || store::SegmentId::at(path).is_some();
            files.retain(|(path, bytes)| holds_frames(path) && !bytes.is_empty());
            if !files.is_empty() {
                let mut damaged = Files(vec![files.swap_remove(usize::from(replica) % files.len())]);
                damaged.damage(&FileDamage::Edit(0, edits));
                server.run(async move { damaged.write().await }).await;
            }
            return Ok(None);
        }
    };
    drain(reader, records).await.map(|()| Some(expected))
}

/// Each edit replaces one number. Half of them count down from the largest number, to reach the extremes easily.
fn edited(cursor: &Cursor, edits: &[(u8, u64)]) -> Option<Cursor> {
    fn numbers(value: &mut Value) -> Vec<&mut Value> {
        match value {
            Value::Array(items) => items.iter_mut().flat_map(numbers).collect(),
            Value::Object(fields) => fields.values_mut().flat_map(numbers).collect(),
            Value::Number(_) => vec![value],
            _ => Vec::new(),
        }
    }
    let mut fields = serde_json::to_value(cursor).unwrap();
    for &(nth, number) in edits {
        let mut numbers = numbers(&mut fields);
        let place = usize::from(nth / 2) % numbers.len();
        *numbers[place] = if nth % 2 == 0 { number } else { !number }.into();
    }
    serde_json::from_value::<Cursor>(fields).ok()?.to_string().parse().ok()
}
