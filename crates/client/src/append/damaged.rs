//! The retry of a numbered batch that was acknowledged, and of which the file may since have lost some frames (S23).
//!
//! The leader looks for each frame. Those that are gone make a new part, which has a claim of its own, so they too are stored once.

use bytes::Bytes;
use protocol::level::Added;
use protocol::messages::batches::{BatchId, FirstRecord};
use protocol::messages::layout::AwaitBucketLease;
use protocol::messages::verdicts::{FindRecords, Finding, SoughtFrame};
use protocol::{Fingerprint, Lease, Offset, Sequence, WriterId};

use super::Appender;
use super::framing::Frame;
use super::numbered::{Claimed, PartOutcome, PartState, PartTerms, bad_claim, record_offsets};
use super::route::NO_LEASE;
use crate::Error;

/// Where to look for a part's frames.
pub struct Damage {
    pub writer: WriterId,
    pub look_back_to: Offset,
    /// Where each was acknowledged.
    pub offsets: Vec<Offset>,
}

impl Appender {
    pub(super) async fn mend_part(
        &self,
        (batch, first): (BatchId, FirstRecord),
        damage: Damage,
        records: &[Bytes],
        frames: &[Frame],
        terms: PartTerms<'_>,
    ) -> Result<PartOutcome, Error> {
        let searching =
            runtime::timeout_at(terms.request.deadline(), self.find_survivors(first, &damage, frames));
        let survivors = searching.await.map_err(|_| super::late::still_searching())??;
        let of_records = |(frame, found): (&Frame, Option<Offset>)| {
            let offsets = record_offsets(std::slice::from_ref(frame), &[found.unwrap_or_default()]);
            offsets.into_iter().map(move |offset| found.map(|_| offset))
        };
        let offsets = Vec::from_iter(frames.iter().zip(survivors).flat_map(of_records));
        let gone = Vec::from_iter((0..records.len()).filter(|nth| offsets[*nth].is_none()));
        if gone.is_empty() {
            return Ok(PartOutcome { offsets: offsets.into_iter().flatten().collect(), is_repeat: true });
        }
        // The search can't tell a lost frame from one that a trim took while it ran. A claim fails after such a trim.
        let unused = FirstRecord { writer: WriterId(runtime::random()), ..first };
        let again = self.claim(batch, None, unused, terms).await?.ok().map(|claimed| claimed.state);
        if !matches!(again, Some(PartState::Damaged { .. })) {
            return Err(Error::Unavailable("the file changed while the batch was looked for".to_owned()));
        }
        runtime::cover("a numbered batch's lost records are appended again");
        let claimed = self.claim_replacement(batch, first, &gone, terms).await?;
        let lost = Vec::from_iter(gone.iter().map(|nth| records[*nth].clone()));
        let replaced = Box::pin(self.append_part(claimed, &lost, terms)).await?;
        let mut new_offsets = replaced.offsets.into_iter();
        let offsets =
            offsets.into_iter().filter_map(|offset| offset.or_else(|| new_offsets.next())).collect();
        Ok(PartOutcome { offsets, is_repeat: replaced.is_repeat })
    }

    /// Where each frame still is, if anywhere.
    async fn find_survivors(
        &self,
        first: FirstRecord,
        &Damage { writer, look_back_to: bound, ref offsets }: &Damage,
        frames: &[Frame],
    ) -> Result<Vec<Option<Offset>>, Error> {
        let lease = self.lease_of_bucket().await?;
        // A lease that is still open has lost nothing.
        let start = self.chunk_size().start_of(lease.first);
        let mut survivors =
            Vec::from_iter(offsets.iter().map(|offset| Some(*offset).filter(|it| start <= *it)));
        let (mut sought, mut sequence) = (Vec::new(), first.sequence);
        for (nth, frame) in frames.iter().enumerate() {
            let (records, payload_checksum) = (frame.records(), frame.payload_checksum);
            if offsets[nth] < start {
                sought.push((nth, SoughtFrame { sequence, records, payload_checksum, bound }));
            }
            sequence = Sequence(sequence.0.saturating_add(records.into()));
        }
        while !sought.is_empty() {
            let frames = sought.iter().take(FindRecords::FRAMES_MAX).map(|(_, frame)| *frame).collect();
            let request =
                FindRecords { added: Added, lease: lease.id, writer, frames, last_in_doubt: None.into() };
            let findings = self.sender.client.call(&request).await?;
            for ((nth, _), finding) in sought.drain(..findings.len().min(sought.len())).zip(findings) {
                if let Finding::Found { offset, .. } = finding {
                    survivors[nth] = Some(offset);
                }
            }
        }
        Ok(survivors)
    }

    /// Every other lease that the bucket has had precedes this one (W2).
    async fn lease_of_bucket(&self) -> Result<Lease, Error> {
        let request =
            AwaitBucketLease { file: self.file(), past: NO_LEASE, bucket: self.bucket_of_batches() };
        loop {
            if let Some(offer) = self.sender.client.call(&request).await?.pop() {
                return Ok(offer.lease);
            }
        }
    }

    /// The new part's first sequence number is a hash of which records it has, so a sender that finds others gone notices.
    async fn claim_replacement(
        &self,
        batch: BatchId,
        first: FirstRecord,
        gone: &[usize],
        terms: PartTerms<'_>,
    ) -> Result<Claimed, Error> {
        let hash = Fingerprint::of(&Vec::from_iter(gone.iter().flat_map(|nth| (*nth as u32).to_le_bytes())));
        let sequence =
            Sequence(u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")).into());
        let proposed = FirstRecord { writer: WriterId(runtime::random()), sequence, ..first };
        let digest = Fingerprint::of_parts([batch.digest.as_bytes(), &first.writer.0.to_le_bytes()[..]]);
        let claimed = self.claim(BatchId { digest, ..batch }, None, proposed, terms).await?;
        let claimed = claimed.map_err(|_| bad_claim("files"))?;
        if claimed.first.sequence != sequence {
            return Err(Error::Untraceable(
                "some of this batch's records were lost and appended again, and others have gone since"
                    .to_owned(),
            ));
        }
        Ok(claimed)
    }
}
