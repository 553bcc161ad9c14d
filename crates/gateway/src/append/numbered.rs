//! Appending a batch that its shipper has numbered, so that a retry is recognised (S23).

use axum::http::StatusCode;
use bytes::Bytes;
use client::{Appender, BatchName, Client, Error, NumberedOutcome, Opened, RelayedRequest};
use protocol::level::Feature;
use protocol::{FilePath, Fingerprint, Version};

use super::{Attributes, Offsets, Writers, partly_appended};
use crate::failure::Failure;
use crate::label::Label;
use crate::request::Deadline;

pub struct NumberedBatch<'a> {
    pub path: &'a FilePath,
    pub label: &'a Label,
    pub attributes: &'a Attributes,
    pub deadline: Deadline,
    pub request: &'a RelayedRequest,
}

impl NumberedBatch<'_> {
    /// Where a batch goes if its path has no file to give it. A `refusal` would say that no attempt has appended anything.
    pub async fn earlier_file(
        &self,
        client: &Client,
        records: &[Bytes],
        refusal: Failure,
    ) -> Result<Opened, Failure> {
        if !client.known_level().has(Feature::BatchFiles) {
            let doubt = "if this is a retry, its first attempt may be in a file that has left the path";
            return Err(Failure::new(StatusCode::CONFLICT, format_args!("{}; {doubt}", refusal.message)));
        }
        let alias = self.alias(self.digest(Version(0), records));
        client.file_of_batch(alias, self.label.epoch).await?.ok_or(refusal)
    }

    /// Gives the offsets, and whether the batch is a repeat. `lost_through` is as this request found it, since an appender that
    /// has been kept may know an older one.
    pub async fn append(
        &self,
        appender: &Appender,
        lost_through: Version,
        writers: &Writers,
        records: Vec<Bytes>,
    ) -> Result<(Offsets, bool), Failure> {
        let lengths: Vec<usize> = records.iter().map(Bytes::len).collect();
        let outcome = self.send_to_its_file(appender, lost_through, writers, &records).await;
        let NumberedOutcome { offsets, record_bytes_max, is_repeat, .. } =
            outcome.map_err(|cause| match cause {
                Error::BadEpoch(_) => cause.into(),
                Error::Untraceable(_) => Failure::new(
                    StatusCode::CONFLICT,
                    format_args!(
                        "{cause}. So it may not be in the file: get a new epoch and send it again, though it may then be there twice"
                    ),
                ),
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
        lost_through: Version,
        writers: &Writers,
        records: &[Bytes],
    ) -> Result<NumberedOutcome, Error> {
        let mut outcome = self.send(at_path, lost_through, records).await?;
        while let Some(file) = &outcome.belongs_in {
            outcome = self.send(&*writers.of(file).await?, file.lost_through, records).await?;
        }
        Ok(outcome)
    }

    fn digest(&self, lost_through: Version, records: &[Bytes]) -> Fingerprint {
        self.attributes.add_to(self.label.digest(lost_through, records).expect("it is numbered"))
    }

    fn alias(&self, digest_in_any_file: Fingerprint) -> Fingerprint {
        Fingerprint::of_parts([digest_in_any_file.as_bytes(), self.path.as_str().as_bytes()])
    }

    async fn send(
        &self,
        appender: &Appender,
        lost_through: Version,
        records: &[Bytes],
    ) -> Result<NumberedOutcome, Error> {
        let Self { label, attributes, request, .. } = self;
        let digest = self.digest(lost_through, records);
        let in_any_file = if lost_through == Version(0) { digest } else { self.digest(Version(0), records) };
        let alias = Some(self.alias(in_any_file));
        let name = BatchName { digest, alias };
        // The digest covers oversized records too, since every release must give a batch the same one.
        let fits = |record: &&Bytes| record.len() <= appender.chunk_size().max_record_bytes();
        let records = Vec::from_iter(records.iter().filter(fits).cloned());
        appender
            .append_numbered_like(attributes.on(&[]), &label.producer, label.epoch, name, &records, request)
            .await
    }
}
