use anyhow::Result;
use client::Client;
use protocol::level::Added;
use protocol::messages::housekeeping::{
    GetRepairInfo, GiveUp, Limits, Rebalance, RepairInfo, SetLimits, UnreadableFrame,
};
use protocol::messages::places::SetTimeBack;
use protocol::{DiskId, Handle};
use serde_json::{Value, json};

use crate::consent::Consent;
use crate::exit::{Exit, after_change};
use crate::output::say;
use crate::progress::{Progress, describe_stuck};
use crate::units::{self, show_bytes, show_count};
use crate::{Global, output};

/// Watch and tune how the cluster heals itself
#[derive(clap::Subcommand)]
pub enum Repair {
    /// Show what is left to repair, and why any of it is stuck
    Status {
        /// First wait until nothing is left, and show progress meanwhile
        #[arg(long)]
        wait: bool,
    },
    Limit(Limit),
    /// Even out what the disks hold. New servers are filled without being asked
    Rebalance {
        /// Return at once, and let it go on by itself
        #[arg(long)]
        no_wait: bool,
    },
    /// Stop waiting for a frame that is rotten, can't be read or is past the end of an old image, and seal its chunk without it
    ///
    /// The frame may have been acknowledged. The good frames after it are kept.
    /// The replica is kept whole in the disk's quarantine. `status` and `repair status` name the chunk and the disk.
    GiveUp {
        /// The chunk's id, such as 7-2-31: its file's id, its lease and its index
        #[arg(value_name = "CHUNK", required = true)]
        chunks: Vec<Handle>,
        /// The disk that can't read it
        #[arg(long, value_name = "ID", value_parser = super::server::disk_id)]
        disk: DiskId,
        /// Give up even on a frame that is known to have been acknowledged
        #[arg(long)]
        acknowledged: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Set the cluster's time back to the machines' clocks, if those were ahead and have been put right
    SetTimeBack {
        #[command(flatten)]
        consent: Consent,
    },
}

const WINDOWS_WILL_CHANGE: &str = "\
If the cluster's time is ahead of the clocks, every record with a later time will count as appended now.
Windows of those times will change, though they may have been read. Check first that the clocks are right.";

/// Show or change the budgets for repair, rebalancing and scrubbing. A change takes effect at once, and lasts
///
/// A RATE is bytes a second, such as 50MB, or `off` for no limit. A limit of 0 stops everything but the copying
/// of chunks that are down to one replica.
#[derive(clap::Args)]
pub struct Limit {
    /// The limit for the whole cluster
    #[arg(value_name = "RATE", value_parser = rate)]
    total: Option<Rate>,
    /// The limit into each server, and again out of it
    #[arg(long, value_name = "RATE", value_parser = rate)]
    server: Option<Rate>,
    /// The limit into each rack, and again out of it
    #[arg(long, value_name = "RATE", value_parser = rate)]
    rack: Option<Rate>,
    /// Start from no limits: as fast as the disks go
    #[arg(long, conflicts_with = "reset")]
    off: bool,
    /// Start from the defaults
    #[arg(long)]
    reset: bool,
}

#[derive(Clone, Copy)]
struct Rate(Option<u64>);

fn rate(text: &str) -> Result<Rate, String> {
    match text {
        "off" | "none" | "unlimited" => Ok(Rate(None)),
        "0" => Ok(Rate(Some(0))),
        _ => units::bytes_with_unit(text.trim_end_matches("/s")).map(|bytes| Rate(Some(bytes))),
    }
}

impl Repair {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        match self {
            Self::SetTimeBack { consent } => {
                consent.ask(WINDOWS_WILL_CHANGE)?;
                client.change(&SetTimeBack { added: Added, to: runtime::wall_time().into() }).await?;
                say!("The cluster's time agrees with the clocks.");
                Ok(())
            }
            Self::Status { wait } => {
                let info = follow(&client, |info| !wait || is_done(info)).await?;
                if global.json { output::json(&to_json(&info)) } else { print(&info) }
            }
            Self::Limit(limit) => limit.run(&client, global.json).await,
            Self::Rebalance { no_wait } => {
                client.change(&Rebalance).await?;
                let followed = follow(&client, |info| no_wait || !info.rebalancing).await;
                after_change("the rebalancing was begun", followed).map(drop)
            }
            Self::GiveUp { chunks, disk, acknowledged, consent } => {
                give_up(&client, &chunks, disk, acknowledged, consent).await
            }
        }
    }
}

async fn give_up(
    client: &Client,
    chunks: &[Handle],
    disk: DiskId,
    even_if_acknowledged: bool,
    consent: Consent,
) -> Result<()> {
    let frames = client.call(&GetRepairInfo).await?.unreadable_frames;
    let (mut warning, mut requests) = (String::new(), Vec::new());
    for &handle in chunks {
        let mut named = frames.iter().filter(|frame| (frame.handle, frame.disk) == (handle, disk)).peekable();
        named.peek().ok_or_else(|| {
            Exit::Failed.because(format!(
                "no seal is waiting for an unreadable frame of chunk {handle} on disk {disk}; see `repair status`"
            ))
        })?;
        for frame in named {
            let known = if frame.is_committed { ", and was acknowledged" } else { "" };
            warning += &format!("{}{known}.\n", show_frame(frame));
            requests.push(GiveUp { even_if_acknowledged, ..frame.give_up() });
        }
    }
    warning += "Unless another disk can still read such a frame, its record is given up for good. It may have been \
                acknowledged. The records after it are kept. Readers stop at the gap unless they allow gaps, and if its \
                writer has sent it again, they meet that copy out of order.";
    consent.ask(&warning)?;
    for (index, request) in requests.iter().enumerate() {
        let given_up = client.change(request).await;
        if index > 0 {
            after_change("a frame was given up", given_up)?
        } else {
            given_up?
        }
        if requests.get(index + 1).is_none_or(|next| next.handle != request.handle) {
            say!("The seal of chunk {} no longer waits for disk {disk}.", request.handle);
        }
    }
    Ok(())
}

fn show_frame(frame: &UnreadableFrame) -> String {
    let UnreadableFrame { path, handle, offset, addr, disk, .. } = frame;
    let file = handle.lease.file;
    let cause = if *frame.is_past_old_image { ", which is an old image that ends there" } else { "" };
    format!(
        "{path} (file {file}) at offset {offset}, in chunk {handle}, can't be read from disk {disk} of {addr}{cause}"
    )
}

impl Limit {
    async fn run(self, client: &Client, as_json: bool) -> Result<()> {
        let is_change = self.off || self.reset || self.total.or(self.server).or(self.rack).is_some();
        let seen = if is_change { Some(client.revision(None).await?) } else { None };
        let before = client.call(&GetRepairInfo).await?.limits;
        let base = match (self.off, self.reset) {
            (true, _) => Limits::NONE,
            (_, true) => Limits::default(),
            _ => before,
        };
        let limits = Limits {
            server: self.server.map_or(base.server, |rate| rate.0),
            rack: self.rack.map_or(base.rack, |rate| rate.0),
            cluster: self.total.map_or(base.cluster, |rate| rate.0),
        };
        // Limits that are in force already are set too, which shuts out an earlier change that is still on its way.
        if let Some(seen) = seen {
            client.change_over(seen, SetLimits(limits)).await?;
        }
        if as_json { output::json(&limits) } else { output::line(&show_limits(&limits)) }
    }
}

fn is_done(info: &RepairInfo) -> bool {
    let replication = info.replication;
    let chunks = replication.under_replicated
        + replication.to_drain
        + replication.to_spread
        + *replication.to_code
        + *replication.to_uncode;
    chunks + info.provisional_seals + info.copies_under_way + info.disks_to_reconcile == 0
        && info.unreadable_frames.is_empty()
        && !info.rebalancing
}

async fn follow(client: &Client, is_over: impl Fn(&RepairInfo) -> bool) -> Result<RepairInfo> {
    let mut progress = Progress::new();
    loop {
        let info = client.call(&GetRepairInfo).await?;
        if is_over(&info) {
            return Ok(info);
        }
        let mut left = format!(
            "{} chunks under-replicated ({} in their grace period), {} disks to reconcile; {} copied",
            show_count(info.replication.under_replicated),
            show_count(info.replication.in_grace),
            show_count(info.disks_to_reconcile),
            show_bytes(info.totals.copied_bytes),
        );
        left.extend(show_conversions(&info).map(|counts| format!("; {counts}")));
        progress.show(&left, &info.stuck).await;
    }
}

fn show_conversions(info: &RepairInfo) -> Option<String> {
    let (to_code, to_uncode) = (*info.replication.to_code, *info.replication.to_uncode);
    let describe = || {
        format!(
            "{} chunks to code, {} to turn back into replicas",
            show_count(to_code),
            show_count(to_uncode)
        )
    };
    (to_code + to_uncode > 0).then(describe)
}

fn show_rate(bytes: u64) -> String {
    format!("{}/s", bytesize::ByteSize(bytes).display().si())
}

fn show_limits(limits: &Limits) -> String {
    let [server, rack, cluster] = [limits.server, limits.rack, limits.cluster]
        .map(|limit| limit.map_or("no limit".to_owned(), show_rate));
    format!("{server} a server, {rack} a rack, {cluster} in all")
}

fn print(info: &RepairInfo) -> Result<()> {
    let RepairInfo { replication, totals, .. } = info;
    let [under, unavailable, one_copy, in_grace] =
        [replication.under_replicated, replication.unavailable, replication.one_copy, replication.in_grace]
            .map(show_count);
    let rebalancing = if info.rebalancing { "; rebalancing" } else { "" };
    let lines = [
        (
            "state",
            if is_done(info) && info.stuck.is_empty() { "nothing to do" } else { "work to do" }.to_owned(),
        ),
        ("chunks", show_count(replication.chunks)),
        (
            "under-replicated",
            format!(
                "{under}: {unavailable} with no copy, {one_copy} with one, {in_grace} in their grace period"
            ),
        ),
        (
            "to move",
            format!(
                "{} off draining servers, {} to another rack{rebalancing}",
                replication.to_drain, replication.to_spread
            ),
        ),
        (
            "under way",
            format!(
                "{} copies, {} seals to confirm, {} disks to reconcile",
                info.copies_under_way, info.provisional_seals, info.disks_to_reconcile
            ),
        ),
        ("limits", show_limits(&info.limits)),
        (
            "since the election",
            format!(
                "{} copies ({}), {} failed; {} replicas taken back, {} discarded; {} scrubbed",
                show_count(totals.copies),
                show_bytes(totals.copied_bytes),
                show_count(totals.failed_copies),
                show_count(totals.adopted),
                show_count(totals.discarded),
                show_bytes(totals.scrubbed_bytes)
            ),
        ),
    ];
    let coding = show_conversions(info).map(|counts| ("coding", counts));
    let stuck = info.stuck.iter().map(|(reason, chunks)| ("STUCK", describe_stuck(reason, *chunks)));
    let unreadable = info.unreadable_frames.iter().map(|frame| ("UNREADABLE", show_frame(frame)));
    output::info(lines.into_iter().chain(coding).chain(stuck).chain(unreadable))
}

/// The counts of chunks and the totals are at the top level, beside the rest.
fn to_json(info: &RepairInfo) -> Value {
    let mut described = json!(info);
    let fields = described.as_object_mut().expect("it is a struct");
    for nested in ["replication", "totals"] {
        if let Some(Value::Object(nested)) = fields.remove(nested) {
            fields.extend(nested);
        }
    }
    described["done"] = json!(is_done(info));
    described["stuck"] =
        info.stuck.iter().map(|(why, chunks)| json!({ "reason": why, "chunks": chunks })).collect();
    let frame = |frame: &UnreadableFrame| {
        let UnreadableFrame { path, handle, offset, addr, disk, is_committed, is_rotten, .. } = frame;
        json!({
            "path": path, "chunk": handle.to_string(), "offset": offset, "addr": addr, "disk": disk.to_string(),
            "committed": is_committed, "rotten": is_rotten, "past_old_image": *frame.is_past_old_image,
        })
    };
    described["unreadable_frames"] = info.unreadable_frames.iter().map(frame).collect();
    described
}
