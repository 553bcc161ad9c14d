use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use client::{Offset, Record};
use protocol::frame::{Header, Kind};
use protocol::pack::unpack;
use serde_json::{Value, json};
use store::{DiskInspection, Inspection, PieceInspection, ReplicaInspection, ReplicaLayout};

use crate::Global;
use crate::exit::Exit;
use crate::output::{self, Unwritable, say, show};
use crate::records::{Format, Printer};
use crate::units::{show_bytes, show_count};

const PREVIEW_BYTES: usize = 40;

/// Dump a stopped chunkserver's directory, or the file of one replica or piece, with no cluster
///
/// Checks every frame, changes nothing, and exits 1 if a replica has a torn or damaged one. A `.partial` file is read
/// through its disk's log. With --join, it decodes a coded chunk from the files of six or more of its pieces.
#[derive(clap::Args)]
pub struct Inspect {
    #[arg(value_name = "DIR_OR_FILE", required = true)]
    paths: Vec<PathBuf>,
    /// List every frame, as is done anyway for one file. With --json, that is a line each, with its data
    #[arg(long)]
    frames: bool,
    /// Print only the records of one replica's file, from this position on, as `append --format json` takes them
    #[arg(long, value_name = "POSITION", conflicts_with = "frames")]
    records_from: Option<u32>,
    /// Join the given pieces into a replica's file in this directory, and inspect that
    #[arg(long, value_name = "DIR")]
    join: Option<PathBuf>,
}

impl Inspect {
    pub async fn run(self, global: &Global) -> Result<()> {
        let path = match (&self.join, &self.paths[..]) {
            (Some(dir), pieces) => store::join_pieces(pieces, dir).await?,
            (None, [path]) => path.clone(),
            (None, _) => {
                return Err(Exit::Usage.because("give one path, or --join DIR and the pieces to join"));
            }
        };
        // A replica's log is found from its path, however that was written.
        let path = path.canonicalize().with_context(|| format!("can't read {}", path.display()))?;
        if path.extension().is_some_and(|it| it == "partial") && store::replica_at(&path).is_none() {
            say!("{} is apart from its disk's log, which may have more of its frames.", path.display());
        }
        if let Some(position) = self.records_from {
            return print_records(&path, position).await;
        }
        let inspection = store::inspect(&path).await?;
        let (replicas, pieces) = match &inspection {
            Inspection::Disk(disk) => (&disk.replicas[..], &disk.pieces[..]),
            Inspection::Replica(replica) => (std::slice::from_ref(replica), &[][..]),
            Inspection::Piece(piece) => (&[][..], std::slice::from_ref(piece)),
        };
        match &inspection {
            _ if global.json && self.frames => {}
            Inspection::Disk(disk) if global.json => output::json(&disk_to_json(disk))?,
            Inspection::Replica(replica) if global.json => output::json(&replica_to_json(replica))?,
            Inspection::Piece(piece) if global.json => output::json(&piece_to_json(piece))?,
            Inspection::Disk(disk) => print_disk(disk)?,
            Inspection::Replica(_) => print_replicas(replicas)?,
            Inspection::Piece(_) => print_pieces(pieces)?,
        }
        match &inspection {
            Inspection::Disk(_) if self.frames => {
                for layout in store::inspect_layout(&path).await? {
                    print_frames(&layout.path.clone(), Some(layout), global.json).await?;
                }
            }
            Inspection::Replica(_) if self.frames || !global.json && self.join.is_none() => {
                print_frames(&path, None, global.json).await?
            }
            _ => {}
        }
        let faulty = replicas.iter().filter(|replica| replica.fault.is_some()).count();
        ensure!(faulty == 0, "{faulty} of {} replicas have a torn or damaged frame", replicas.len());
        let faulty = pieces.iter().filter(|piece| piece.fault.is_some()).count();
        ensure!(faulty == 0, "{faulty} of {} pieces are damaged", pieces.len());
        if let Inspection::Disk(DiskInspection { losses, .. }) = &inspection {
            ensure!(losses.is_empty(), "{} replicas may have lost records", losses.len());
        }
        Ok(())
    }
}

fn print_disk(disk: &DiskInspection) -> Result<()> {
    output::info([
        ("disk", disk.disk.to_string()),
        ("cluster", disk.cluster.map_or("none yet".to_owned(), |cluster| cluster.to_string())),
        ("replicas", show_count(disk.replicas.len() as u64)),
        ("size", show_bytes(disk.replicas.iter().map(|replica| u64::from(replica.length)).sum())),
        ("in the log", show_bytes(disk.logged_bytes)),
        ("quarantined", show_count(disk.quarantined.len() as u64)),
    ])?;
    show!("")?;
    print_replicas(&disk.replicas)?;
    for (handle, reason) in &disk.losses {
        show!("{handle}: {reason}")?;
    }
    if disk.pieces.is_empty() {
        return Ok(());
    }
    show!("")?;
    print_pieces(&disk.pieces)
}

fn print_pieces(pieces: &[PieceInspection]) -> Result<()> {
    let rows = pieces.iter().map(|PieceInspection { name, fault, .. }| {
        let state = fault.map_or("ok".to_owned(), |fault| fault.to_string());
        let length = name.layout().piece_bytes().to_string();
        [name.handle.to_string(), name.version.to_string(), name.number.to_string(), length, state]
    });
    output::listing(["HANDLE", "VERSION", "PIECE", "LENGTH", "STATE"], rows)
}

fn print_replicas(replicas: &[ReplicaInspection]) -> Result<()> {
    let rows =
        replicas.iter().map(|ReplicaInspection { handle, version, logged_bytes, digest, fault, .. }| {
            let state = match fault {
                Some(fault) => format!("at {}: {fault}", digest.length),
                None if digest.padded => "ok, padded".to_owned(),
                None => "ok".to_owned(),
            };
            let (length, records) = (digest.length.to_string(), digest.records.to_string());
            let checksum = format!("{:08x}", digest.checksum);
            [
                handle.to_string(),
                version.to_string(),
                length,
                logged_bytes.to_string(),
                records,
                checksum,
                state,
            ]
        });
    output::listing(["HANDLE", "VERSION", "LENGTH", "IN LOG", "RECORDS", "CHECKSUM", "STATE"], rows)
}

/// Each record's `offset` is its position in the chunk.
async fn print_records(path: &Path, from: u32) -> Result<()> {
    ensure!(
        path.extension().is_none_or(|it| it != "partial"),
        "--records-from takes a whole replica's file, and some of this one's frames are in its disk's log; use --frames"
    );
    let (mut printer, mut printed, mut undecodable) = (Printer::new(Format::Json, false), Ok(()), None);
    let visit = |position, header: &Header, payload: &[u8]| {
        if printed.is_err() {
            return;
        }
        match Record::all_in_frame(Offset(u64::from(position)), *header, payload.to_vec().into()) {
            Ok(records) => printed = records.iter().try_for_each(|record| printer.print(record)),
            Err(error) => _ = undecodable.get_or_insert(error),
        }
    };
    let replica = store::inspect_frames_from(path, from, visit).await?;
    printed.map_err(Unwritable)?;
    printer.flush()?;
    if let Some(fault) = replica.fault {
        bail!(
            "the records end at position {}, where a frame is torn or damaged: {fault}",
            replica.digest.length
        );
    }
    Ok(undecodable.map_or(Ok(()), Err)?)
}

/// `layout` spares it a reading of the log.
async fn print_frames(path: &Path, layout: Option<ReplicaLayout>, json: bool) -> Result<()> {
    if !json {
        show!("\n{}\n  POSITION  KIND    WRITER              SEQUENCE   BYTES  DATA", path.display())?;
    }
    let mut printed = Ok(());
    let visit = |position, header: &Header, payload: &[u8]| {
        if printed.is_ok() {
            printed = print_frame(path, position, header, payload, json);
        }
    };
    match layout {
        Some(layout) => store::inspect_replica(layout, visit).await?,
        None => store::inspect_frames(path, visit).await?,
    };
    printed
}

/// A pack gets a line for each of its records.
fn print_frame(path: &Path, position: u32, header: &Header, payload: &[u8], json: bool) -> Result<()> {
    let kind = match header.kind {
        Kind::Record => "record",
        Kind::Resent { .. } => "resent",
        Kind::Pad => "pad",
        Kind::Void => "void",
    };
    let writer = header.writer.to_string();
    let print = |nth: u32, kind: &str, payload: &[u8]| {
        let (position, sequence) = (position + nth, header.sequence + u64::from(nth));
        if json {
            let (path, data) = (path.to_string_lossy(), BASE64_STANDARD.encode(payload));
            return output::json(&json!({
                "path": path, "position": position, "kind": kind, "writer": writer, "seq": sequence, "data": data,
            }));
        }
        let preview = payload[..payload.len().min(PREVIEW_BYTES)].escape_ascii();
        show!("{position:10}  {kind:6}  {writer}  {sequence:10}  {:6}  {preview}", payload.len())
    };
    match header.pack.map(|pack| unpack(pack, payload.to_vec().into())) {
        None => print(0, kind, payload),
        Some(Ok(pack)) => (0..)
            .zip(pack.records())
            .try_for_each(|(nth, record)| print(nth, kind, record.value.unwrap_or_default())),
        Some(Err(_)) => print(0, "undecodable", payload),
    }
}

fn disk_to_json(disk: &DiskInspection) -> Value {
    json!({
        "disk": disk.disk.to_string(),
        "cluster": disk.cluster.map(|cluster| cluster.to_string()),
        "chunks": Value::from_iter(disk.replicas.iter().map(replica_to_json)),
        "pieces": Value::from_iter(disk.pieces.iter().map(piece_to_json)),
        "logged_bytes": disk.logged_bytes,
        "losses": Value::from_iter(disk.losses.iter().map(|(handle, reason)| format!("{handle}: {reason}"))),
        "quarantined": Value::from_iter(disk.quarantined.iter().map(|path| path.to_string_lossy())),
    })
}

fn replica_to_json(replica: &ReplicaInspection) -> Value {
    let ReplicaInspection { path, handle, version, length, logged_bytes, digest, fault } = replica;
    json!({
        "path": path.to_string_lossy(), "handle": handle.to_string(), "file": handle.lease.file,
        "index": handle.index, "version": version, "stored_bytes": length, "length": digest.length,
        "records": digest.records, "checksum": digest.checksum, "padded": digest.padded,
        "logged_bytes": logged_bytes, "fault": fault.as_ref().map(ToString::to_string),
    })
}

fn piece_to_json(PieceInspection { path, name, fault }: &PieceInspection) -> Value {
    json!({
        "path": path.to_string_lossy(), "handle": name.handle.to_string(), "version": name.version,
        "number": name.number, "chunk_length": name.chunk_length, "fault": fault.map(|it| it.to_string()),
    })
}
