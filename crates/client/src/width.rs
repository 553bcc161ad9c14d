//! How many leases a file may have at once.

use protocol::messages::width::{GetWidth, SetWidth, WidthInfo, WidthLimits};

use crate::{Client, Error};

impl Client {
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
