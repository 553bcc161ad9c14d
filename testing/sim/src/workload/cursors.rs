//! The workload's readers that take over from cursors: tails, scans, and consumers that poll.

use std::time::Duration;

use checker::{Read, ReadStart};
use client::{Cursor, Error, ReadOptions, Reader, Start, Stop};
use protocol::Offset;
use protocol::messages::housekeeping::Keep;

use super::readers::FileReader;
use crate::promises::read_once;

impl FileReader<'_> {
    /// Every so often, a new reader takes over from the last one's cursor.
    pub async fn scan_by_cursors(&self) -> Result<(), Error> {
        let read = self.begin(Read { name: "scan by cursors", ..Read::FINAL });
        let mut reader = self.open(ReadOptions::default()).await?;
        while self.advance(read, &mut reader).await? {
            if self.cluster.random().one_in(30) {
                reader = self.resume(read, &reader, ReadOptions::default()).await?;
            }
        }
        Ok(())
    }

    /// Reads from the file's start or its middle to its end, and then a few more times from the cursor that the last read
    /// gave. It trims to that cursor, and may go on to follow the file.
    pub async fn poll_by_cursors(&self) -> Result<(), Error> {
        let acknowledged = || self.cluster.wire_state.borrow_mut().file(self.file.id).acknowledged.clone();
        let middle = self.cluster.random().one_in(3).then(|| self.recent_offset());
        let from = ReadStart::Offset(middle.unwrap_or_default());
        let mut read = self.begin(Read { name: "poll by cursors", from, ..Read::FINAL });
        let mut owed = acknowledged();
        let from = middle.map_or(Start::Beginning, Start::Seek);
        let mut reader = self.open(ReadOptions { from, ..ReadOptions::default() }).await?;
        for _ in 0..self.cluster.random().between(1..=4) {
            while self.advance(read, &mut reader).await? {}
            // A reader from the beginning passes over whatever is trimmed before its first record.
            let first = self.cluster.history.borrow().reads[read].deliveries.first().map(|it| it.offset);
            if let Some(from) = middle.or(first) {
                read_once::on_consumer_caught_up(self.cluster, read, from, &owed);
            }
            read = self.go_on_after(read);
            self.trim_to_cursor(&reader).await?;
            self.cluster.sleep_between_ms(10, 1000).await;
            owed = acknowledged();
            reader = self.resume(read, &reader, ReadOptions::default()).await?;
        }
        if self.cluster.random().one_in(2) {
            let options = ReadOptions { follow: true, ..ReadOptions::default() };
            reader = self.resume(read, &reader, options.clone()).await?;
            self.follow_to_closing_record(read, reader, options).await?;
        }
        Ok(())
    }

    /// Trims the file to this reader's cursor, as a queue's consumer does, if it is a file that is being trimmed anyway.
    async fn trim_to_cursor(&self, reader: &Reader) -> Result<(), Error> {
        let released_below = self.cluster.wire_state.borrow_mut().file(self.file.id).released_below;
        if released_below > Offset(0) && !self.cluster.is_liveness_phase.get() {
            let trim = self.client.prepare_trim(&self.file.path, &Stop::Cursor(reader.cursor())).await?;
            let Keep::From(offset) = trim.keep else {
                panic!("a trim to a cursor keeps the file from an offset")
            };
            assert!(offset <= reader.cursor().offset(), "a trim would pass its consumer's cursor");
            self.cluster.release(&self.file, offset);
            if self.client.change(&trim).await.is_ok_and(|start| start > released_below) {
                runtime::cover("a consumer's trim to its cursor drops chunks");
            }
        }
        Ok(())
    }

    /// Passes a cursor from one kind of reader to another, each of which gets a few records, and may have a bound. The
    /// first starts at the file's start, in its middle, or as `tail -f` does.
    pub async fn relay(&self) -> Result<(), Error> {
        let random = self.cluster.random();
        let (read, mut reader) = if random.one_in(3) {
            let options = ReadOptions { follow: true, ..ReadOptions::default() };
            self.open_near_the_end("relay from the last records", self.last_records(), options).await?
        } else {
            let from = if random.one_in(2) { Offset(0) } else { self.recent_offset() };
            let read = self.begin(Read { name: "relay", from: ReadStart::Offset(from), ..Read::FINAL });
            (read, self.open(ReadOptions { from: Start::Seek(from), ..self.any_order() }).await?)
        };
        let has_bounds = random.one_in(2);
        for _ in 0..random.spread(1..=20) {
            self.read_some(read, &mut reader).await?;
            let to = if has_bounds { Some(self.any_bound(&reader).await?) } else { None };
            self.cluster.sleep_between_ms(1, 300).await;
            reader = self.resume(read, &reader, ReadOptions { to, ..self.any_order() }).await?;
        }
        self.scan_on(read, &reader).await
    }

    fn any_order(&self) -> ReadOptions {
        let follow = !self.cluster.random().one_in(3);
        ReadOptions {
            follow,
            offset_order: follow && self.cluster.random().one_in(2),
            ..ReadOptions::default()
        }
    }

    fn last_records(&self) -> Start {
        Start::Last(self.cluster.random().spread(0..=40) as u64)
    }

    /// An offset, a cursor at or near the end, or that of a reader that has gone a little ahead of this one.
    async fn any_bound(&self, reader: &Reader) -> Result<Stop, Error> {
        let (from, records) = match self.cluster.random().below(3) {
            0 => return Ok(Stop::Seek(self.recent_offset())),
            1 => (self.last_records(), 0),
            _ => (Start::Cursor(reader.cursor()), self.cluster.random().spread(1..=50)),
        };
        let resumed_at = self.resumed_at.get();
        let mut other = self.open(ReadOptions { from, ..self.any_order() }).await?;
        for _ in 0..records {
            let Ok(Ok(Some(_))) = runtime::timeout(Duration::from_millis(200), other.next()).await else {
                break;
            };
        }
        // The relay goes on from its own cursor, so its stops are judged by where it began, and not by where the other did.
        self.resumed_at.set(resumed_at);
        Ok(Stop::Cursor(other.cursor()))
    }

    /// Reads from one cursor at the end of the file to the next, as Python's incremental scans do.
    pub async fn scan_between_ends(&self) -> Result<(), Error> {
        let read = self.begin(Read { name: "scan between ends", ..Read::FINAL });
        let mut since = self.open(ReadOptions::default()).await?.cursor();
        for _ in 0..self.cluster.random().spread(1..=8) {
            let end = self.client.cursor_at_end(&self.file.path, &since).await?;
            self.cluster.sleep_between_ms(1, 800).await;
            let (from, to) = (Start::Cursor(since), Some(Stop::Cursor(end.clone())));
            let mut reader = self.open(ReadOptions { from, to, ..ReadOptions::default() }).await?;
            while self.advance(read, &mut reader).await? {}
            since = end;
        }
        Ok(())
    }

    /// Reads a few records, or as many as come at once. It makes no claim to have reached the end.
    async fn read_some(&self, read: usize, reader: &mut Reader) -> Result<(), Error> {
        for _ in 0..self.cluster.random().spread(1..=200) {
            let advanced = runtime::timeout(Duration::from_millis(300), self.advance(read, reader)).await;
            if !advanced.unwrap_or(Ok(false))? {
                break;
            }
        }
        self.cluster.history.borrow_mut().reads[read].reached_end = false;
        Ok(())
    }

    /// Follows the file for a while, and then reads it again up to that follower's cursor.
    pub async fn scan_to_a_cursor(&self) -> Result<(), Error> {
        let giver = self.begin(Read { name: "short tail", ..Read::FINAL });
        let mut follower = self.open(ReadOptions { follow: true, ..ReadOptions::default() }).await?;
        self.read_some(giver, &mut follower).await?;
        let to = Some(Stop::Cursor(self.save_cursor(giver, &follower)));
        drop(follower);

        let read = self.begin(Read { name: "scan to a cursor", ..Read::FINAL });
        let mut reader = self.open(ReadOptions { to, ..ReadOptions::default() }).await?;
        while self.advance(read, &mut reader).await? {}
        self.cluster.history.borrow_mut().reads[read].reached_end = false;
        read_once::on_read_to_cursor(self.cluster, giver, read);
        Ok(())
    }

    /// Follows the file from its start, its middle or its end, with leases side by side or in offset order.
    pub async fn follow(&self) -> Result<(), Error> {
        let random = self.cluster.random();
        let offset = if random.one_in(2) { Offset(0) } else { self.recent_offset() };
        let offset_order = random.one_in(4);
        let options = ReadOptions { follow: true, offset_order, ..ReadOptions::default() };
        if random.one_in(6) {
            return self.follow_from_the_end(options).await;
        }
        let name = if offset_order { "tail in offset order" } else { "tail" };
        let from = ReadStart::Offset(offset);
        let read = self.begin(Read { name, from, in_offset_order: offset_order, ..Read::FINAL });
        let reader = self.open(ReadOptions { from: Start::Seek(offset), ..options.clone() }).await?;
        self.follow_to_closing_record(read, reader, options).await?;
        read_once::on_follower_done(self.cluster, read, offset);
        Ok(())
    }

    /// Takes a cursor at the end of the file, and after `delay` reads what has been appended since.
    pub async fn scan_from_the_end(&self, delay: Duration) -> Result<(), Error> {
        let (read, reader) = self.open_at_the_end("scan from the end", ReadOptions::default()).await?;
        runtime::sleep(delay).await;
        self.scan_on(read, &reader).await
    }

    /// Reads from this reader's cursor to the end of the file.
    pub async fn scan_on(&self, read: usize, reader: &Reader) -> Result<(), Error> {
        let mut reader = self.resume(read, reader, ReadOptions::default()).await?;
        while self.advance(read, &mut reader).await? {}
        Ok(())
    }

    pub async fn open_at_the_end(
        &self,
        name: &'static str,
        options: ReadOptions,
    ) -> Result<(usize, Reader), Error> {
        self.open_near_the_end(name, Start::End, options).await
    }

    /// Opens a reader that is owed whatever is sent from now on.
    async fn open_near_the_end(
        &self,
        name: &'static str,
        from: Start,
        options: ReadOptions,
    ) -> Result<(usize, Reader), Error> {
        let read = self.begin(Read { name, in_offset_order: options.offset_order, ..Read::FINAL });
        let reader = self.open(ReadOptions { from, ..options }).await?;
        let opened = self.cluster.world.now().as_secs_f64();
        self.cluster.history.borrow_mut().reads[read].read.from = ReadStart::End { opened };
        Ok((read, reader))
    }

    async fn follow_from_the_end(&self, options: ReadOptions) -> Result<(), Error> {
        let (read, reader) = self.open_at_the_end("tail from the end", options.clone()).await?;
        if self.cluster.history.borrow().closers.contains_key(&self.file.id) {
            return Ok(());
        }
        self.follow_to_closing_record(read, reader, options).await
    }

    /// Follows the file through everything, until the record that closes it in the liveness phase. New readers take
    /// over now and then, at any point in the last one's work.
    async fn follow_to_closing_record(
        &self,
        read: usize,
        mut reader: Reader,
        options: ReadOptions,
    ) -> Result<(), Error> {
        let random = self.cluster.random();
        let resumes_one_in = *random.pick(&[3, 20, 1_000_000]);
        while !self.has_passed_closing_record(read) {
            let timeout = random.time(Duration::from_millis(1)..=Duration::from_secs(5));
            match runtime::timeout(timeout, self.advance(read, &mut reader)).await {
                Ok(Ok(more)) => assert!(more, "a reader that follows a file came to its end"),
                Ok(Err(error)) if error.is_transient() => {
                    self.cluster.sleep_between_ms(10, 500).await;
                    if random.one_in(2) {
                        reader = self.resume(read, &reader, options.clone()).await?;
                    }
                }
                Ok(Err(error)) => return Err(error),
                Err(runtime::Elapsed) => {}
            }
            if !self.cluster.is_liveness_phase.get() && random.one_in(resumes_one_in) {
                match self.resume(read, &reader, options.clone()).await {
                    Ok(successor) => reader = successor,
                    Err(error) => self.check_error(&error),
                }
            }
        }
        runtime::cover("a tail lasts to the end of the safety phase");
        Ok(())
    }

    /// Opens a reader that takes over from this one.
    pub(super) async fn resume(
        &self,
        read: usize,
        reader: &Reader,
        options: ReadOptions,
    ) -> Result<Reader, Error> {
        let from = Start::Cursor(self.save_cursor(read, reader));
        self.cluster.history.borrow_mut().reads[read].resumed_at =
            Some(self.cluster.world.now().as_secs_f64());
        self.open(ReadOptions { from, ..options }).await
    }

    /// Where a reader has got to. The cursor goes through text, as a saved one would.
    fn save_cursor(&self, read: usize, reader: &Reader) -> Cursor {
        let cursor: Cursor = reader.cursor().to_string().parse().expect("a cursor can be read back");
        tracing::debug!(read, %cursor, "a cursor is saved");
        let recorded = &mut self.cluster.history.borrow_mut().reads[read];
        recorded.cursor_offset = recorded.cursor_offset.max(cursor.offset());
        if recorded.deliveries.iter().any(|delivery| delivery.offset > cursor.offset()) {
            runtime::cover("a cursor has several positions");
        }
        cursor
    }

    /// Leaves a read that has reached its end to be judged as it is, and returns a copy that goes on.
    fn go_on_after(&self, read: usize) -> usize {
        let reads = &mut self.cluster.history.borrow_mut().reads;
        let mut copy = reads[read].clone();
        copy.reached_end = false;
        reads.push(copy);
        reads.len() - 1
    }

    fn has_passed_closing_record(&self, read: usize) -> bool {
        let history = self.cluster.history.borrow();
        history.reads[read]
            .last_writer
            .is_some_and(|writer| history.closers.get(&self.file.id) == Some(&writer))
    }
}
