//! Readers in the order of numbers (T9): of whole files, of ranges and of splits, and followers that resume from a bare number.

use std::time::Duration;

use client::{Error, ReadOptions, Reader, Start, Stop};
use protocol::RecordNumber;

use super::readers::FileReader;
use crate::promises::readers_agree::NumberedRead;

impl FileReader<'_> {
    fn has_numbers(&self) -> bool {
        !self.cluster.may_have_lost_history.get()
    }

    pub async fn read_by_numbers(&self) -> Result<(), Error> {
        if !self.has_numbers() {
            return Ok(());
        }
        match self.cluster.random().below(8) {
            0 => self.scan_by_numbers().await,
            1 => self.scan_numbered_splits().await,
            2 | 3 => self.scan_some_numbers().await,
            _ => self.follow_by_numbers().await,
        }
    }

    pub async fn scan_by_numbers(&self) -> Result<(), Error> {
        if !self.has_numbers() {
            return Ok(());
        }
        let mut read = NumberedRead::begin(self.cluster, self.file.id);
        let mut reader = self.open(ReadOptions { number_order: true, ..ReadOptions::default() }).await?;
        drain(&mut read, &mut reader).await.map(|()| read.end_whole())
    }

    async fn scan_numbered_splits(&self) -> Result<(), Error> {
        let mut read = NumberedRead::begin(self.cluster, self.file.id);
        let target_bytes =
            self.cluster.random().spread(1..=8 * self.cluster.chunk_size().bytes() as usize) as u64;
        for split in
            self.client.splits_by_number(&self.file.path, Start::Beginning, None, target_bytes).await?
        {
            drain(&mut read, &mut self.client.read_split(&split).await?).await?;
        }
        read.end_whole();
        Ok(())
    }

    async fn scan_some_numbers(&self) -> Result<(), Error> {
        let end = self.client.numbers(&self.file.path).await?.end;
        let from = RecordNumber(end.0.saturating_sub(self.cluster.random().spread(0..=500) as u64));
        let to = from + self.cluster.random().spread(0..=200) as u64;
        let options =
            ReadOptions { from: Start::Number(from), to: Some(Stop::Number(to)), ..ReadOptions::default() };
        let mut reader = self.open(options).await?;
        drain(&mut NumberedRead::begin(self.cluster, self.file.id), &mut reader).await?;
        let reached = reader.next_number().expect("the read is numbered");
        assert!(
            (to.min(end)..=to).contains(&reached),
            "a read of {from}..{to} ended at {reached}, though the file had {end}"
        );
        Ok(())
    }

    fn numbered_end(&self) -> RecordNumber {
        let catalogs = self.cluster.catalogs.all();
        let having = catalogs.iter().filter(|(_, catalog)| catalog.file(self.file.id).is_some());
        having.map(|(_, catalog)| catalog.file_numbers(self.file.id).next).max().unwrap_or(RecordNumber(0))
    }

    async fn follow_by_numbers(&self) -> Result<(), Error> {
        let mut read = NumberedRead::begin(self.cluster, self.file.id);
        let mut from = Start::Last(self.cluster.random().spread(0..=50) as u64);
        let mut start = RecordNumber(0);
        for _ in 0..self.cluster.random().spread(1..=6) {
            let last = if let Start::Last(count) = from { Some(count) } else { None };
            let options = ReadOptions { from, follow: true, number_order: true, ..ReadOptions::default() };
            let mut reader = self.open(options).await?;
            // On a wide file, such a follower passes old records that were numbered among those of its own start.
            // So does one that goes on from its cursor.
            let is_wide = !self.cluster.wire_state.borrow_mut().file(self.file.id).concurrent.is_empty();
            if let Some(count) = last.filter(|_| is_wide) {
                start = RecordNumber(self.numbered_end().0.saturating_sub(count));
            }
            let time = Duration::from_millis(self.cluster.random().spread(1..=8000) as u64);
            runtime::timeout(time, drain_from(start, &mut read, &mut reader)).await.unwrap_or(Ok(()))?;
            from = if self.cluster.random().one_in(3) {
                Start::Cursor(reader.cursor().to_string().parse()?)
            } else {
                start = RecordNumber(0);
                Start::Number(reader.next_number().expect("the read is numbered"))
            };
        }
        Ok(())
    }
}

async fn drain(read: &mut NumberedRead<'_>, reader: &mut Reader) -> Result<(), Error> {
    drain_from(RecordNumber(0), read, reader).await
}

/// The reader owes no record below `start`.
async fn drain_from(
    start: RecordNumber,
    read: &mut NumberedRead<'_>,
    reader: &mut Reader,
) -> Result<(), Error> {
    loop {
        let before = reader.next_number().expect("the read is numbered");
        let record = reader.next().await?;
        let reached = record.as_ref().map_or(reader.next_number(), |record| record.number);
        read.pass(before.max(start)..reached.expect("the read is numbered").max(start));
        let Some(record) = record else { return Ok(()) };
        read.deliver(&record);
    }
}
