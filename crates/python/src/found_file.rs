//! Questions about a file that has been found, which go by its id. Python holds such a file as JSON.

use client::{Error, FileId, FoundFile, RecordNumber};
use protocol::{FilePath, PathPattern};
use pyo3::prelude::*;

use crate::errors::raise;
use crate::session::{ReadArguments, Session, split_text};

pub fn file_text(file: &FoundFile) -> String {
    serde_json::to_string(file).expect("it is plain data")
}

pub fn parse_file(json: &str) -> PyResult<FoundFile> {
    serde_json::from_str(json).map_err(|error| raise(Error::Invalid(format!("that is not a file: {error}"))))
}

/// A file as JSON, and then its cluster, its id and its path.
type FileFields = (String, String, u64, String);

fn fields(file: FoundFile) -> FileFields {
    (file_text(&file), file.opened.cluster.to_string(), file.opened.file.0, file.path)
}

/// A stream waits for a pattern to match, as any follower does.
#[pyfunction]
pub fn find_files(py: Python<'_>, session: &Session, path: &str) -> PyResult<Vec<FileFields>> {
    let is_pattern = |it: &FilePath| PathPattern::with_wildcards(it.clone()).is_some();
    session.run(py, async |client| match client.find_files(path).await {
        Err(Error::NotFound(missing)) if is_pattern(&missing) => Ok(Vec::new()),
        found => Ok(found?.into_iter().map(fields).collect()),
    })
}

/// The microseconds since 1970 that a time stands for now, which may be given as so long ago.
#[pyfunction]
pub fn resolve_time(time: &str) -> PyResult<u128> {
    let time = client::parse_time(time).map_err(raise)?;
    Ok(time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_micros())
}

#[pyfunction]
pub fn is_file(py: Python<'_>, session: &Session, path: &str) -> PyResult<bool> {
    session.run(py, async |client| match client.stat(path).await {
        Err(Error::NotFound(_)) => Ok(false),
        entry => Ok(entry?.file.is_some()),
    })
}

/// Finds a file that has left `path`, and labels it with that path.
#[pyfunction]
pub fn find_moved_file(py: Python<'_>, session: &Session, path: String, id: u64) -> PyResult<FileFields> {
    session.run(py, async |client| {
        let opened = client.open_for_reading(FileId(id), client.chunk_size().await?).await?;
        Ok(fields(FoundFile { path, opened }))
    })
}

/// The cluster, the first move that it remembers, its next move, and each departure's move, file and path.
type DepartureFields = (String, u64, u64, Vec<(u64, u64, String)>);

#[pyfunction]
pub fn list_departures(
    py: Python<'_>,
    session: &Session,
    path: &str,
    first_move: Option<u64>,
) -> PyResult<DepartureFields> {
    let listed = session.run(py, async |client| client.list_departures(path, first_move).await)?;
    let departures = listed.departures.iter().zip(&*listed.paths);
    let departures = departures.map(|(it, path)| (it.move_number, it.file.0, path.to_string())).collect();
    Ok((listed.cluster.to_string(), listed.remembered.start, listed.remembered.end, departures))
}

/// The move that removed a file or took it beyond the token's path, if that is known, and whether the file may have had records from number `place` on.
#[pyfunction]
pub fn removal_of(
    py: Python<'_>,
    session: &Session,
    id: u64,
    place: u64,
    is_removed: bool,
) -> PyResult<Option<(u64, bool)>> {
    let place = Some(RecordNumber(place));
    let removal =
        session.run(py, async |client| client.removal_of(FileId(id), None, place, is_removed).await)?;
    // The end of a file that has only moved covers all that has been acknowledged, though it isn't final.
    Ok(removal.map(|it| (it.move_number, !it.took_nothing() && (is_removed || !it.is_undecided()))))
}

/// The file's first number, the number below which it is trimmed, and the next that the catalog will give.
#[pyfunction]
pub fn followed_numbers(py: Python<'_>, session: &Session, file: &str) -> PyResult<(u64, u64, u64)> {
    let opened = parse_file(file)?.opened;
    let numbers = session.run(py, async |client| client.followed_numbers(opened).await)?;
    Ok((numbers.first.0, numbers.trimmed_below.0, numbers.next.0))
}

#[pyfunction]
pub fn start_offset(py: Python<'_>, session: &Session, file: &str) -> PyResult<u64> {
    let opened = parse_file(file)?.opened;
    session.run(py, async |client| Ok(client.start_offset_of(opened).await?.0))
}

#[pyfunction]
pub fn end_number(py: Python<'_>, session: &Session, file: &str) -> PyResult<u64> {
    let opened = parse_file(file)?.opened;
    session.run(py, async |client| Ok(client.numbers_of(opened).await?.end.0))
}

#[pyfunction]
pub fn number_at_time(py: Python<'_>, session: &Session, file: &str, time: &str) -> PyResult<u64> {
    let opened = parse_file(file)?.opened;
    session.run(py, async |client| Ok(client.number_at_time_of(opened, client::parse_time(time)?).await?.0))
}

#[pyfunction]
pub fn numbered_splits(
    py: Python<'_>,
    session: &Session,
    file: &str,
    arguments: ReadArguments,
    target_bytes: u64,
) -> PyResult<Vec<String>> {
    let files = vec![parse_file(file)?];
    let options = arguments.into_options(None).map_err(raise)?;
    let splits =
        session.run(py, async |client| client.numbered_splits(files, &options, target_bytes).await)?;
    Ok(splits.iter().map(split_text).collect())
}
