//! The part of a pool's batch that is too large to hold in memory.
//!
//! A range is sized by an estimate, and keeps its bounds for good (T12). So whoever gets it must be able to read it piecemeal.

use futures::{Stream, stream};

use super::manage::NamedConsumer;
use crate::{Error, ReadOptions, Record};

/// The records of a batch that it doesn't hold.
#[doc(hidden)]
pub struct BatchRest {
    pub(super) named: NamedConsumer,
    pub(super) options: ReadOptions,
}

impl BatchRest {
    /// Reads them from their start. The stream goes on after an [`Error::Undecodable`].
    pub async fn read(&self) -> Result<impl Stream<Item = Result<Record, Error>> + Send + use<>, Error> {
        let reader = self.named.reader(self.options.clone()).await?;
        Ok(stream::unfold((reader, self.named.clone()), |(mut reader, named)| async move {
            let next = reader.next().await.map_err(|error| named.explain(error)).transpose()?;
            Some((next, (reader, named)))
        }))
    }
}
