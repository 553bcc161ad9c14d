//! How many leases a file may have at once.

use protocol::messages::width::{GetWidth, SetWidth, WidthInfo, WidthLimits};

use crate::{Client, Error, ReadOptions, Start};

impl Client {
    /// A warning for whoever reads a file that is or was wide, unless they go on from a cursor. It is `None` for any other
    /// file, and also if no coordinator answers promptly, so that it never holds up a read for long.
    pub async fn order_warning(&self, path: &str, from: &Start) -> Option<&'static str> {
        if matches!(from, Start::Cursor(_)) {
            return None;
        }
        let entry = runtime::timeout(self.config().ping_interval, self.stat(path)).await.ok()?.ok()?;
        entry.file?.was_wide.then_some(
            "the file is or was wide, so its offsets aren't in order of time: newer records may have lower \
             offsets. To get what is new, keep a cursor, and never compare offsets",
        )
    }

    /// The same for a read with these options. One in the order of numbers needs no warning.
    pub async fn order_warning_for(&self, path: &str, options: &ReadOptions) -> Option<&'static str> {
        let is_by_time =
            matches!(options.from, Start::Time(_)) || matches!(options.to, Some(crate::Stop::Time(_)));
        if options.is_numbered() || is_by_time { None } else { self.order_warning(path, &options.from).await }
    }

    /// The limits on the width of a file, or of the files beneath a directory, and where they were set. A file's
    /// present width is in [`FileInfo::width`](crate::FileInfo::width).
    pub async fn width_limits(&self, path: &str) -> Result<WidthInfo, Error> {
        self.call(&GetWidth { path: path.parse()? }).await
    }

    /// Sets the limits of a file, or of each file beneath a directory that has none nearer. `None` goes back to those
    /// of the directories above. It needs the right to administer `path`.
    ///
    /// It succeeds only once every such file is within the new maximum. With a maximum of 1, the records that are
    /// appended from then on are in the order of their acknowledgements, whoever writes them.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] for limits that are out of range, and [`Error::Unknown`] if they may be set but aren't known
    /// to be in force. It is safe to call again.
    pub async fn set_width_limits(&self, path: &str, limits: Option<WidthLimits>) -> Result<(), Error> {
        self.change(&SetWidth { path: path.parse()?, limits }).await
    }
}
