//! A reader that a story moves on step by step. The checkers judge what it gets, as they do the workload's.

use std::time::Duration;

use checker::Read;
use client::{Client, Error, ReadOptions, Reader, Start};
use protocol::Offset;

use super::readers::FileReader;
use crate::Cluster;
use crate::promises::read_once;

/// A follower that gets nothing for this long is taken to have all that it can be given.
const QUIET_DURATION: Duration = Duration::from_secs(2);

pub struct ScriptedReader<'a> {
    cluster: &'a Cluster,
    client: Client,
    /// Its index in the history.
    read: usize,
    options: ReadOptions,
    reader: Reader,
}

impl<'a> ScriptedReader<'a> {
    /// Opens the cluster's first file at offset 0.
    pub async fn open(cluster: &'a Cluster, options: ReadOptions) -> Self {
        let client = cluster.client();
        let file = first_file(cluster, &client);
        let read =
            file.begin(Read { name: "story's read", in_offset_order: options.offset_order, ..Read::FINAL });
        let from = Start::Seek(Offset(0));
        let reader =
            file.open(ReadOptions { from, ..options.clone() }).await.expect("the file can be opened");
        Self { cluster, client, read, options, reader }
    }

    /// Reads one record, and gives its offset. `None` at the end of the file, or if a follower is kept waiting.
    pub async fn next(&mut self) -> Result<Option<Offset>, Error> {
        let file = first_file(self.cluster, &self.client);
        let timeout = if self.options.follow { QUIET_DURATION } else { 2 * self.options.give_up_after };
        let has_record = runtime::timeout(timeout, file.advance(self.read, &mut self.reader)).await;
        let has_record = has_record.unwrap_or(Ok(false))?;
        let history = self.cluster.history.borrow();
        Ok(history.reads[self.read].deliveries.last().filter(|_| has_record).map(|delivery| delivery.offset))
    }

    pub async fn read_all(&mut self) -> Result<(), Error> {
        while self.next().await?.is_some() {}
        Ok(())
    }

    /// Has a new reader take over from this one's cursor.
    pub async fn resume(&mut self) -> Result<(), Error> {
        let file = first_file(self.cluster, &self.client);
        self.reader = file.resume(self.read, &self.reader, self.options.clone()).await?;
        self.cluster.history.borrow_mut().reads[self.read].reached_end = false;
        Ok(())
    }

    /// Fails unless it has had every record that has been acknowledged, trimmed or not.
    pub fn expect_caught_up(&self) {
        read_once::on_follower_done(self.cluster, self.read, Offset(0));
    }
}

fn first_file<'a>(cluster: &'a Cluster, client: &'a Client) -> FileReader<'a> {
    FileReader::new(cluster, client, cluster.files().swap_remove(0))
}
