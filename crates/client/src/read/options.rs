//! What a caller asks of a reader: where to start, where to stop, and how to wait.

use std::time::Duration;

use protocol::{Offset, RecordNumber};

use super::{Cursor, Moment, OnGap};

/// Where a [`Reader`](crate::Reader) starts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Start {
    /// The oldest record that hasn't been trimmed when the reader is opened. Any later trim is a gap.
    #[default]
    Beginning,
    /// The first record at or after this offset, which may be any number.
    ///
    /// Another reader may have delivered all that is before it. So a resent record whose first copy may have been there, and
    /// is gone, gives [`Error::MayRepeat`](crate::Error::MayRepeat).
    ///
    /// Where the file was wide, the last offset that a reader gave is no place to resume from, since a lower lease
    /// may hold records that it had yet to give. There this is refused with
    /// [`Error::AmbiguousOffset`](crate::Error::AmbiguousOffset) (W7).
    Offset(Offset),
    /// Like [`Offset`](Self::Offset), but never refused, and it follows no other reader: the caller wants no record at a
    /// lower offset, whenever it was appended.
    /// Use it to look into a file. A follower in [`offset_order`](ReadOptions::offset_order) resumes with it, and so may
    /// follow another after all.
    Seek(Offset),
    /// Just after the last record that an earlier reader of the same file returned. See
    /// [`Reader::cursor`](crate::Reader::cursor).
    Cursor(Cursor),
    /// The records that the cluster took at or after this time, as far as they haven't been trimmed. A read that
    /// [stops](Stop::Time) at the same time gives all the others (T10). If this read stops at a time too, a trim that may
    /// have taken some of its records gives [`Error::WindowTrimmed`](crate::Error::WindowTrimmed).
    ///
    /// Opening the reader waits until the time is 2 s in the past. A time more than a minute ahead is refused.
    Time(std::time::SystemTime),
    /// After every record that has been acknowledged when the reader is asked for, and before all that are appended while it
    /// is being opened.
    End,
    /// That many records before the end, or before the stop if there is one. Where the file was wide, and some of them may be older than a record that is
    /// left out, this is refused with [`Error::AmbiguousLast`](crate::Error::AmbiguousLast) (W7).
    Last(u64),
    /// The first record with this number or a higher one. It implies [`number_order`](ReadOptions::number_order), and may
    /// follow another reader as [`Offset`](Self::Offset) does.
    Number(RecordNumber),
}

/// Where a [`Reader`](crate::Reader) stops, or a trim does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Before the first record at or after this offset. It is refused where [`Start::Offset`] is.
    Offset(Offset),
    /// Like [`Offset`](Self::Offset), but never refused: the caller means every lower offset, and no other.
    Seek(Offset),
    /// Where [`Start::Time`] starts, with the same wait.
    Time(std::time::SystemTime),
    /// Where the reader that gave this cursor had got to.
    Cursor(Cursor),
    /// Before the first record with this number or a higher one. It implies [`number_order`](ReadOptions::number_order), and
    /// a trim refuses it.
    Number(RecordNumber),
}

/// The settings of one [`Reader`](crate::Reader), for [`Client::reader`](crate::Client::reader). The default reads the
/// whole file, and stops at its end.
#[derive(Clone, Debug)]
pub struct ReadOptions {
    /// Where to start.
    pub from: Start,
    /// Where to stop, if that is before the end.
    pub to: Option<Stop>,
    /// At the end of the file, wait for more records. A follower also retries any transient failure without limit.
    pub follow: bool,
    /// Follow a wide file one lease at a time, so that offsets only rise and [`Start::Seek`] can resume from any of
    /// them. Such a follower passes no unsealed lease, and so lags by up to a lease's life (W7). It needs `follow`.
    pub offset_order: bool,
    /// Return duplicates and padding too. [`Record::kind`](crate::Record::kind) tells them apart.
    pub frames: bool,
    /// How long to retry without progress before returning an error, unless `follow` is set. The default is 30 s.
    pub give_up_after: Duration,
    /// Prefer a possible repeat to [`Error::Unfinalized`](crate::Error::Unfinalized) and
    /// [`Error::MayRepeat`](crate::Error::MayRepeat), and a late record to [`Error::OutOfOrder`](crate::Error::OutOfOrder).
    ///
    /// The reader then gives records that a seal could still cut, and waits only
    /// [`Config::finalize_timeout`](crate::Config::finalize_timeout) for a verdict. It still leaves out a duplicate, unless that
    /// one's earlier copy is gone.
    ///
    /// It also goes back for the records of [`Error::Missed`](crate::Error::Missed), which no start implies. It never goes on
    /// without a record.
    pub allow_repeats: bool,
    /// Go on past records that have been lost or trimmed, where the read would otherwise stop with an error. Each such
    /// [`Gap`](crate::Gap) is given to [`on_gap`](Self::on_gap). It implies [`allow_repeats`](Self::allow_repeats), since a
    /// resent record's first copy may have been in the gap.
    pub allow_gaps: bool,
    /// What to call with each gap that the read passes.
    pub on_gap: OnGap,
    /// Read in the order of the records' [numbers](crate::Record::number), which all readers share however wide the file is.
    /// A follower of a wide file then lags by about a second. Offsets can't bound such a read.
    pub number_order: bool,
    /// Give a record where a read would stop with [`Error::OutOfOrder`](crate::Error::OutOfOrder), as a pool does.
    #[doc(hidden)]
    pub ignores_order: bool,
    /// A numbered read passes trimmed numbers in silence, as long as none has been trimmed from this one on.
    #[doc(hidden)]
    pub skip_trimmed_below: RecordNumber,
    /// The read is one of a consumer's, which between them come to every leap. So it stops only at leaps (T5).
    #[doc(hidden)]
    pub meets_every_leap: bool,
    /// A read from a number may follow others. None of those delivered a record below this offset.
    #[doc(hidden)]
    pub delivered_from: Offset,
    /// Without this, a numbered read fetches nothing until its caller is waiting for that.
    #[doc(hidden)]
    pub reads_ahead: bool,
    /// When a start at the end was asked for, if that was before the reader is opened.
    #[doc(hidden)]
    pub asked: Option<Moment>,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self {
            from: Start::Beginning,
            to: None,
            follow: false,
            offset_order: false,
            frames: false,
            give_up_after: Duration::from_secs(30),
            allow_repeats: false,
            allow_gaps: false,
            on_gap: OnGap::default(),
            number_order: false,
            ignores_order: false,
            skip_trimmed_below: RecordNumber(0),
            meets_every_leap: false,
            delivered_from: Offset(0),
            reads_ahead: true,
            asked: None,
        }
    }
}
