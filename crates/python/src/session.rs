//! The native half of the Python `FileSystem`: a cluster's address and token, and a client for it in each process
//! that uses it.

use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use client::{
    Addr, AppendOptions, Bucket, Client, Config, Entry, Error, FileId, Offset, ReadOptions, RecordNumber,
    Split, Start, Stop, Token, WidthLimits,
};
use protocol::messages::housekeeping::PreviewDrop;
use pyo3::prelude::*;
use pyo3::types::{PyCapsule, PyDict};

use crate::append::Appender;
use crate::columns::Columns;
use crate::errors::{raise, seconds};
use crate::found_file::{file_text, parse_file};
use crate::gaps::PassedGaps;
use crate::process::{ProcessLocal, ProcessRuntime, lock};
use crate::read::{Reader, Record};
use crate::scan::{self, Part};

/// The address of this machine's `tallyfs dev` cluster, which the command line also uses when given none.
#[pyfunction]
pub fn dev_cluster(py: Python<'_>) -> PyResult<String> {
    let latest = py.detach(|| local::registry::await_latest(|_| ()));
    let latest = latest.map_err(|error| raise(Error::Unreachable(error.to_string())))?;
    Ok(latest.map_or(local::DEFAULT_COORDINATOR.to_owned(), |(_, manifest)| manifest.cluster))
}

#[derive(Clone)]
#[pyclass(frozen, module = "tallyfs._native")]
pub struct Session {
    coordinators: Vec<Addr>,
    timeout: Option<Duration>,
    token: Option<Token>,
    client: Arc<Mutex<Option<ProcessLocal<Client>>>>,
    snapshot: Option<String>,
    ends_topics: bool,
}

impl Session {
    fn new_client(&self) -> Client {
        let defaults = Config::default();
        let connect_timeout = self.timeout.unwrap_or(defaults.connect_timeout);
        let timeout = self.timeout.unwrap_or(defaults.timeout);
        let (coordinators, config) =
            (self.coordinators.clone(), Config { connect_timeout, timeout, ..defaults });
        match &self.token {
            Some(token) => Client::with_token(coordinators, config, token),
            None => Client::new(coordinators, config),
        }
    }

    /// This process's client, made on first use.
    fn client(&self, runtime: ProcessRuntime) -> Client {
        let mut cached = lock(&self.client);
        let client = cached.as_ref().and_then(ProcessLocal::get).cloned().unwrap_or_else(|| {
            let client = self.new_client();
            *cached = Some(ProcessLocal::new(runtime, client.clone()));
            client
        });
        let client = client.at_snapshot(self.snapshot.as_deref());
        if self.ends_topics { client.ending_topics() } else { client }
    }

    pub fn run<T>(&self, py: Python<'_>, work: impl AsyncFnOnce(Client) -> Result<T, Error>) -> PyResult<T> {
        let runtime = ProcessRuntime::current(py)?;
        runtime.wait(py, work(self.client(runtime)))?.map_err(raise)
    }
}

#[pymethods]
impl Session {
    #[new]
    fn new(coordinators: Vec<String>, timeout: Option<f64>, token: Option<&str>) -> PyResult<Self> {
        if coordinators.is_empty() {
            return Err(raise(Error::Invalid("give the address of at least one coordinator".to_owned())));
        }
        let coordinators = coordinators.iter().map(|addr| addr.as_str().into()).collect();
        let token = token
            .map(str::parse::<Token>)
            .transpose()
            .map_err(|bad| raise(Error::Invalid(bad.to_string())))?;
        Ok(Self {
            coordinators,
            token,
            timeout: timeout.map(seconds).transpose()?,
            client: Arc::default(),
            snapshot: None,
            ends_topics: false,
        })
    }

    fn reach(&self, py: Python<'_>) -> PyResult<()> {
        self.run(py, async |client| client.reach().await)
    }

    fn appender(
        this: Py<Self>,
        py: Python<'_>,
        path: String,
        create: bool,
        producer: Option<&str>,
        linger: Option<f64>,
        compression: &str,
    ) -> PyResult<Appender> {
        let linger = linger.map(seconds).transpose()?;
        let compression = compression.parse().map_err(|bad: &str| raise(Error::Invalid(bad.to_owned())))?;
        let defaults = AppendOptions::default();
        let give_up_after = this.get().timeout.unwrap_or(defaults.give_up_after);
        let bucket = producer.map(|name| Bucket::of(name.as_bytes()));
        Appender::open(
            py,
            this,
            path,
            AppendOptions { create, give_up_after, bucket, linger, compression, ..defaults },
        )
    }

    fn read(&self, py: Python<'_>, path: &str, mut arguments: ReadArguments) -> PyResult<Reader> {
        let cursor = arguments.cursor.take().map(|text| text.parse()).transpose().map_err(raise)?;
        let options = arguments.into_options(self.timeout).map_err(raise)?;
        Reader::open(py, &self.client(ProcessRuntime::current(py)?), path, options, cursor)
    }

    fn order_warning(&self, py: Python<'_>, path: &str) -> PyResult<Option<&'static str>> {
        self.run(py, async |client| Ok(client.order_warning(path, &Start::Beginning).await))
    }

    fn read_at(&self, py: Python<'_>, path: &str, offset: u64) -> PyResult<Record> {
        Ok(Record::of(py, &self.run(py, async |client| client.read_at(path, Offset(offset)).await)?))
    }

    /// The file's splits, each as JSON.
    fn splits(
        &self,
        py: Python<'_>,
        path: &str,
        target_bytes: u64,
        since: Option<String>,
        until: Option<String>,
    ) -> PyResult<Vec<String>> {
        let (since, until) = (time(since).map_err(raise)?, time(until).map_err(raise)?);
        let splits =
            self.run(py, async |client| client.splits_between(path, since, until, target_bytes).await)?;
        Ok(splits.iter().map(split_text).collect())
    }

    fn splits_by_number(
        &self,
        py: Python<'_>,
        path: &str,
        arguments: ReadArguments,
        target_bytes: u64,
    ) -> PyResult<Vec<String>> {
        let options = arguments.into_options(self.timeout).map_err(raise)?;
        let splits =
            self.run(py, async |client| client.splits_of_numbered_read(path, &options, target_bytes).await)?;
        Ok(splits.iter().map(split_text).collect())
    }

    fn check_columns(&self, columns: Vec<String>) -> PyResult<()> {
        Columns::named(&columns).map(drop).map_err(raise)
    }

    fn numbers(&self, py: Python<'_>, path: &str) -> PyResult<(u64, u64)> {
        self.run(py, async |client| {
            client.numbers(path).await.map(|numbers| (numbers.start.0, numbers.end.0))
        })
    }

    fn number_at(&self, py: Python<'_>, path: &str, time: &str) -> PyResult<u64> {
        self.run(py, async |client| Ok(client.number_at_time(path, client::parse_time(time)?).await?.0))
    }

    fn read_split(&self, py: Python<'_>, split: &str) -> PyResult<Reader> {
        let split = parse_split(split)?;
        let gaps = PassedGaps::default();
        let reader = self.run(py, async |client| client.read_split_reporting(&split, gaps.on_gap()).await)?;
        Reader::new(py, reader.into(), split.allow_gaps.then_some(gaps))
    }

    fn scan<'py>(
        &self,
        py: Python<'py>,
        splits: Vec<String>,
        columns: Vec<String>,
    ) -> PyResult<Bound<'py, PyCapsule>> {
        let parts = splits
            .iter()
            .map(|split| parse_split(split).map(Box::new).map(Part::Split))
            .collect::<PyResult<_>>()?;
        let runtime = ProcessRuntime::current(py)?;
        scan::stream(py, runtime, self.client(runtime), parts, Columns::named(&columns).map_err(raise)?)
    }

    /// The file at `path`, and the cursor of a scan of it from `since` to the end of all that has been acknowledged.
    fn end_cursor(&self, py: Python<'_>, path: &str, since: &str) -> PyResult<(String, String)> {
        self.run(py, async |client| {
            let since = since.parse::<client::FilesCursor>()?.of_one_file().cloned().ok_or_else(|| {
                let reason = "a scan takes the cursor of one file only; for a directory or a pattern, use `read` with the \
                              cursor, or scan with `since` and `until`";
                Error::Invalid(reason.to_owned())
            })?;
            let file = client.find_file(path).await?;
            Ok((file_text(&file), client.cursor_at_end_of(file.opened, path, &since).await?.to_string()))
        })
    }

    fn scan_between<'py>(
        &self,
        py: Python<'py>,
        file: &str,
        arguments: ReadArguments,
        columns: Vec<String>,
    ) -> PyResult<Bound<'py, PyCapsule>> {
        let part =
            Part::Read(parse_file(file)?, Box::new(arguments.into_options(self.timeout).map_err(raise)?));
        let runtime = ProcessRuntime::current(py)?;
        scan::stream(py, runtime, self.client(runtime), vec![part], Columns::named(&columns).map_err(raise)?)
    }

    fn stat<'py>(&self, py: Python<'py>, path: &str) -> PyResult<Bound<'py, PyDict>> {
        fields(py, self.run(py, async |client| client.stat(path).await)?)
    }

    fn entries<'py>(&self, py: Python<'py>, path: &str) -> PyResult<Vec<Bound<'py, PyDict>>> {
        let entries = self.run(py, async |client| client.list(path).await)?;
        entries.into_iter().map(|entry| fields(py, entry)).collect()
    }

    /// The minimum, the maximum unless it is automatic, and where they were set.
    fn width_limits(&self, py: Python<'_>, path: &str) -> PyResult<(u32, Option<u32>, Option<String>)> {
        let info = self.run(py, async |client| client.width_limits(path).await)?;
        let max = Some(info.limits.max).filter(|max| *max < WidthLimits::default().max);
        Ok((info.limits.min, max, info.set_on.map(|path| path.to_string())))
    }

    fn set_width_limits(
        &self,
        py: Python<'_>,
        path: &str,
        limits: Option<(u32, Option<u32>)>,
    ) -> PyResult<()> {
        let limits = limits.map(|(min, max)| WidthLimits::default().with(Some(min), max));
        self.run(py, async |client| client.set_width_limits(path, limits).await)
    }

    fn at_snapshot(&self, name: String) -> Self {
        Self { snapshot: Some(name), ..self.clone() }
    }

    fn create_snapshot(&self, py: Python<'_>, path: &str, name: &str) -> PyResult<SnapshotFields> {
        self.run(py, async |client| client.create_snapshot(path, name).await.map(snapshot_fields))
    }

    fn snapshots(&self, py: Python<'_>, path: &str) -> PyResult<Vec<SnapshotFields>> {
        self.run(py, async |client| {
            Ok(client.list_snapshots(path).await?.into_iter().map(snapshot_fields).collect())
        })
    }

    fn remove_snapshot(&self, py: Python<'_>, path: &str, name: &str) -> PyResult<()> {
        self.run(py, async |client| client.remove_snapshot(path, name).await)
    }

    fn make_directory(&self, py: Python<'_>, path: &str) -> PyResult<()> {
        self.run(py, async |client| client.make_directory(path).await)
    }

    fn ending_topics(&self) -> Self {
        Self { ends_topics: true, ..self.clone() }
    }

    fn rename(&self, py: Python<'_>, path: &str, to: &str, replace: bool, allow_drop: bool) -> PyResult<()> {
        self.run(py, async |client| {
            // The request is made first, since it is refused if the rule changes after that (S22).
            let rename = client.prepare_rename(path, to, replace).await?;
            let preview = PreviewDrop::Rename { from: rename.from.clone(), to: rename.to.clone() };
            if !allow_drop && client.call(&preview).await?.needs_consent() {
                return Err(Error::Invalid(format!(
                    "{path} wasn't moved, since the retention rule at {to} would drop some of its records for good; \
                     pass allow_drop=True to go ahead"
                )));
            }
            client.change(&rename).await
        })
    }

    fn remove(&self, py: Python<'_>, path: &str, recursive: bool, id: Option<u64>) -> PyResult<()> {
        self.run(py, async |client| match id {
            Some(id) => client.remove_exactly(path, Some(FileId(id)), recursive).await,
            None => client.remove(path, recursive).await,
        })
    }
}

/// The arguments of `FileSystem.read`, which has refused those that conflict.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct ReadArguments {
    #[pyo3(default)]
    start: Option<u64>,
    #[pyo3(default)]
    stop: Option<u64>,
    #[pyo3(default)]
    seek: bool,
    #[pyo3(default)]
    last: Option<u64>,
    #[pyo3(default)]
    cursor: Option<String>,
    #[pyo3(default)]
    stop_cursor: Option<String>,
    #[pyo3(default)]
    follow: bool,
    #[pyo3(default)]
    offset_order: bool,
    #[pyo3(default)]
    from_number: Option<u64>,
    #[pyo3(default)]
    to_number: Option<u64>,
    #[pyo3(default)]
    skip_trimmed_below: u64,
    #[pyo3(default)]
    delivered_from: u64,
    #[pyo3(default)]
    since: Option<String>,
    #[pyo3(default)]
    until: Option<String>,
    number_order: bool,
    #[pyo3(default)]
    frames: bool,
    #[pyo3(default)]
    allow_repeats: bool,
    #[pyo3(default)]
    allow_gaps: bool,
}

impl ReadArguments {
    pub fn into_options(self, timeout: Option<Duration>) -> Result<ReadOptions, Error> {
        let Self {
            start,
            stop,
            seek,
            last,
            cursor,
            stop_cursor,
            follow,
            offset_order,
            from_number,
            to_number,
            skip_trimmed_below,
            delivered_from,
            since,
            until,
            number_order,
            frames,
            allow_repeats,
            allow_gaps,
        } = self;
        let from = match (start.map(Offset), last, cursor) {
            (Some(offset), ..) if seek => Start::Seek(offset),
            (Some(offset), ..) => Start::Offset(offset),
            (_, Some(count), _) => Start::Last(count),
            (.., Some(cursor)) => Start::Cursor(cursor.parse()?),
            _ => from_number.map(RecordNumber).map_or(Start::Beginning, Start::Number),
        };
        let to = match (stop.map(Offset), stop_cursor) {
            (Some(offset), _) if seek => Some(Stop::Seek(offset)),
            (Some(offset), _) => Some(Stop::Offset(offset)),
            (_, Some(cursor)) => Some(Stop::Cursor(cursor.parse()?)),
            _ => to_number.map(RecordNumber).map(Stop::Number),
        };
        let from = time(since)?.map_or(from, Start::Time);
        let to = time(until)?.map(Stop::Time).or(to);
        let usual = ReadOptions::default();
        let give_up_after = timeout.unwrap_or(usual.give_up_after);
        Ok(ReadOptions {
            from,
            to,
            follow,
            offset_order,
            number_order,
            frames,
            allow_repeats,
            allow_gaps,
            give_up_after,
            skip_trimmed_below: RecordNumber(skip_trimmed_below),
            delivered_from: Offset(delivered_from),
            ..usual
        })
    }
}

fn time(text: Option<String>) -> Result<Option<std::time::SystemTime>, Error> {
    text.as_deref().map(client::parse_time).transpose()
}

pub fn split_text(split: &Split) -> String {
    serde_json::to_string(split).expect("it is plain data")
}

fn parse_split(json: &str) -> PyResult<Split> {
    serde_json::from_str(json).map_err(|error| raise(Error::Invalid(format!("that is not a split: {error}"))))
}

/// The arguments for a Python `Snapshot`.
type SnapshotFields = (String, String, f64, u64, u64, u64, u64);

fn snapshot_fields(it: client::SnapshotInfo) -> SnapshotFields {
    let created = it.created.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    (it.path.to_string(), it.name, created, it.files, it.records, it.stored_bytes, it.held_bytes)
}

/// The arguments for a Python `Entry`.
fn fields(py: Python<'_>, entry: Entry) -> PyResult<Bound<'_, PyDict>> {
    let fields = PyDict::new(py);
    fields.set_item("id", entry.id.0)?;
    fields.set_item("name", entry.name)?;
    fields.set_item("created", entry.created.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64())?;
    fields.set_item("is_directory", entry.file.is_none())?;
    if let Some(file) = entry.file {
        fields.set_item("start", file.start.0)?;
        fields.set_item("_stop", file.end.map(|end| end.0))?;
        fields.set_item("width", file.width)?;
        fields.set_item("awaits_seal", *file.awaits_seal)?;
        fields.set_item("records", file.records)?;
        fields.set_item("first_number", file.numbers.map(|numbers| numbers.first.0))?;
        fields.set_item("next_number", file.numbers.map(|numbers| numbers.next.0))?;
        fields.set_item("_trimmed_below", file.numbers.map_or(0, |numbers| numbers.trimmed_below.0))?;
        fields.set_item("size", file.payload_bytes)?;
    } else if let Some(usage) = *entry.usage {
        fields.set_item("records", usage.size.records)?;
        fields.set_item("size", usage.size.payload_bytes)?;
        fields.set_item("awaits_seal", *usage.awaits_seal)?;
    }
    Ok(fields)
}
