//! Appending a batch that its shipper has numbered, so that a retry is recognised (S23).

use bytes::Bytes;
use client::{Appender, BatchName, Error, NumberedOutcome};
use protocol::{FilePath, Fingerprint, Version};

use super::{Attributes, Offsets, Writers, partly_appended};
use crate::failure::Failure;
use crate::label::Label;
use crate::request::Deadline;

pub struct NumberedBatch<'a> {
    pub path: &'a FilePath,
    /// That of the file at the path, as this request found it. An appender that has been kept may know an older one.
    pub lost_through: Version,
    pub label: &'a Label,
    pub attributes: &'a Attributes,
    pub deadline: Deadline,
}

impl NumberedBatch<'_> {
    /// Gives the offsets, and whether the batch is a repeat.
    pub async fn append(
        &self,
        appender: &Appender,
        writers: &Writers,
        records: Vec<Bytes>,
    ) -> Result<(Offsets, bool), Failure> {
        let lengths: Vec<usize> = records.iter().map(Bytes::len).collect();
        let outcome = self.send_to_its_file(appender, writers, &records).await;
        let NumberedOutcome { offsets, record_bytes_max, is_repeat, .. } =
            outcome.map_err(|cause| match cause {
                Error::BadEpoch(_) | Error::Untraceable(_) => cause.into(),
                _ if runtime::now() < self.deadline.at => partly_appended(cause.into()),
                _ => partly_appended(self.deadline.missed(format_args!("appending: {cause}"))),
            })?;
        drop(records);
        let mut offsets = offsets.into_iter();
        let offset_of = |bytes| if bytes <= record_bytes_max { offsets.next() } else { None };
        Ok((lengths.into_iter().map(offset_of).collect(), is_repeat))
    }

    /// A retry goes where its first attempt went, even if another file has the path by now.
    async fn send_to_its_file(
        &self,
        at_path: &Appender,
        writers: &Writers,
        records: &[Bytes],
    ) -> Result<NumberedOutcome, Error> {
        let mut outcome = self.send(at_path, self.lost_through, records).await?;
        while let Some(file) = &outcome.belongs_in {
            outcome = self.send(&*writers.of(file).await?, file.lost_through, records).await?;
        }
        Ok(outcome)
    }

    async fn send(
        &self,
        appender: &Appender,
        lost_through: Version,
        records: &[Bytes],
    ) -> Result<NumberedOutcome, Error> {
        let Self { path, label, attributes, deadline, .. } = self;
        let digest_at =
            |lost_through| attributes.add_to(label.digest(lost_through, records).expect("it is numbered"));
        let digest = digest_at(lost_through);
        let in_any_file = if lost_through == Version(0) { digest } else { digest_at(Version(0)) };
        let alias = Some(Fingerprint::of_parts([in_any_file.as_bytes(), path.as_str().as_bytes()]));
        let name = BatchName { digest, alias };
        // The digest covers oversized records too, since every release must give a batch the same one.
        let fits = |record: &&Bytes| record.len() <= appender.chunk_size().max_record_bytes();
        let records = Vec::from_iter(records.iter().filter(fits).cloned());
        appender
            .append_numbered_like(
                attributes.on(&[]),
                &label.producer,
                label.epoch,
                name,
                &records,
                deadline.at,
            )
            .await
    }
}
