//! Late writers: a writer whose resend the primary refuses has the leader look for its records in the earlier leases (S9).

use coordinator_client::Purpose;
use protocol::level::Added;
use protocol::messages::batches::{BatchId, FirstRecord, IsSoleSender};
use protocol::messages::verdicts::{FindRecords, Finding, SoughtFrame};
use protocol::{LeaseId, Offset, Version, WriterId};

use super::Receipt;
use super::file_sender::FileSender;
use super::queue::WriterEntry;
use crate::Error;

/// What a late writer has to ask.
pub struct Question {
    pub writer: WriterId,
    /// Its oldest records that may have copies in earlier leases.
    pub frames: Vec<SoughtFrame>,
    /// Its claim, if it has stored none of that, and may be the only sender (S23).
    pub unsent_claim: Option<(BatchId, FirstRecord)>,
    /// The last of its earlier leases that may have stored any, unless other processes send them too.
    pub last_in_doubt: Option<Version>,
}

/// Asks until the writer can send again, has given up, or has left the lease.
pub async fn ask_leader(sender: &FileSender, version: Version, key: WriterId) {
    let lease = LeaseId { file: sender.file, version };
    let start =
        sender.inspect(version, |it| it.route.lease().map(|lease| sender.chunk_size.start_of(lease.first)));
    let start = start.expect("only a lease's primary refuses a resend");
    let question = || sender.inspect(version, |it| it.queue.writer(key)?.question(start));
    while let Some(question) = question() {
        let began = runtime::now();
        let first = question.frames.first().map(|frame| frame.sequence);
        let findings = find(sender, lease, start, question).await;
        let has_failed = findings.is_err();
        sender.update_writer(version, key, |entry| match findings {
            // It may have given up meanwhile.
            _ if entry
                .writer
                .question(start)
                .is_none_or(|it| it.frames.first().map(|it| it.sequence) != first) => {}
            Ok(findings) => handle_findings(entry, findings),
            Err(cause) => entry.search_error = Some(cause),
        });
        if has_failed {
            runtime::sleep_until(began + runtime::jitter(sender.client.config().stall_timeout)).await;
        }
    }
}

async fn find(
    sender: &FileSender,
    lease: LeaseId,
    start: Offset,
    Question { writer, frames, unsent_claim, last_in_doubt }: Question,
) -> Result<Vec<Finding>, Error> {
    let (client, timeout) = (&sender.client, sender.client.config().connect_timeout);
    if frames.is_empty() {
        return Ok(vec![Finding::Absent { bound: start }]);
    }
    if let Some((batch, first)) = unsent_claim {
        let request = IsSoleSender { added: Added, batch, first, lease: lease.version };
        if client.call_as(Purpose::Background, &request, timeout).await? {
            runtime::cover("a numbered batch that missed its lease needs no search");
            return Ok(vec![Finding::Absent { bound: start }]);
        }
    }
    let request = FindRecords { added: Added, lease, writer, frames, last_in_doubt: last_in_doubt.into() };
    client.call_as(Purpose::Background, &request, timeout).await
}

fn handle_findings(entry: &mut WriterEntry, findings: Vec<Finding>) {
    entry.search_error = None;
    for finding in findings.into_iter().take(entry.writer.outstanding().count()) {
        match finding {
            Finding::Found { offset, lease, number } => {
                runtime::cover("a late writer's record is found");
                let receipt = Receipt {
                    offset,
                    lease: lease.version,
                    lease_start: number.as_ref().map(|it| it.first).unwrap_or_default(),
                    ordinal: number.map(|it| it.ordinal),
                };
                entry.writer.handle_found(receipt, |ack, outcome| entry.acks.complete(ack, outcome, None));
            }
            Finding::Absent { bound } => {
                runtime::cover("a late writer's record is absent");
                return entry.writer.handle_absent(bound);
            }
            Finding::Unknown => {
                runtime::cover("a late writer's record can't be traced");
                return entry.fail(&Error::Untraceable(
                    "records were in flight when their lease ended, and that part of the file has since been trimmed or lost"
                        .to_owned(),
                ));
            }
        }
    }
}

/// Why a late writer timed out.
pub fn still_searching() -> Error {
    Error::Unavailable(
        "a record can't be sent again until an earlier lease of its file has been sealed and searched; see `tallyfs status`"
            .to_owned(),
    )
}
