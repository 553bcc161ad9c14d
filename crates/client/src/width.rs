//! How many leases a file may have at once.

use protocol::messages::layout::AwaitBarrier;
use protocol::messages::namespace::Stat;
use protocol::messages::width::{GetWidth, SetWidth, WidthInfo, WidthLimits};
use protocol::{FileId, Version};

use crate::{Client, Error, Start};

/// How far [`Client::order_new_appenders`] has got for one file.
#[derive(Debug, Default)]
pub struct Barrier {
    /// The file's version when it was first asked for.
    through: Option<Version>,
    is_passed: bool,
}

impl Client {
    /// A warning for whoever reads a file that is or was wide, unless they go on from a cursor. It is `None` for any other
    /// file, and also if no coordinator answers promptly, so that it never holds up a read for long.
    pub async fn order_warning(&self, path: &str, from: &Start) -> Option<&'static str> {
        if matches!(from, Start::Cursor(_)) {
            return None;
        }
        let entry =
            self.call_within(&Stat { path: path.parse().ok()? }, self.config().ping_interval).await.ok()?;
        entry.file?.was_wide.then_some(
            "the file is or was wide, so its offsets aren't in order of time: newer records may have lower \
             offsets. To get what is new, keep a cursor, and never compare offsets",
        )
    }

    /// Waits until the records of any appender that has yet to append will be read after every record that the
    /// file had acknowledged when `barrier` was first used. A wide file has its leases handed over for that, and any
    /// other needs nothing.
    ///
    /// After a failure or a cancellation, call it again with the same `barrier`. The file's ordinary hand-overs then
    /// count too, so the wait ends however many other files are using up the caller's limit on moving leases.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if that takes longer than [`Config::timeout`](crate::Config::timeout).
    pub async fn order_new_appenders(&self, file: FileId, barrier: &mut Barrier) -> Result<(), Error> {
        let deadline = runtime::now() + self.config().timeout;
        while !barrier.is_passed {
            let through = barrier.through.unwrap_or(Version(u32::MAX));
            let pending = self.call(&AwaitBarrier { file, through }).await?;
            *barrier = Barrier { through: pending, is_passed: pending.is_none() };
            if pending.is_some() && runtime::now() >= deadline {
                return Err(Error::Unavailable("the file's leases have yet to be handed over".to_owned()));
            }
        }
        Ok(())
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
