//! How the followers of a run hold retention back while one of them is behind.
//!
//! Each makes an empty file whenever it finds itself caught up, and the first watches for those. So one that has frozen counts as
//! behind too.

use std::time::Duration;

use client::{Client, Error};
use runtime::Instant;

use crate::clients::Share;

pub struct RollCall {
    directory: String,
    share: Share,
    answers: u32,
    /// How many files each follower has been seen to make, and when the last was first seen.
    heard: Vec<(usize, Option<Instant>)>,
}

impl RollCall {
    pub fn new(root: &str, share: Share) -> Self {
        let heard = vec![(0, None); share.count];
        Self { directory: format!("{root}/caught-up"), share, answers: 0, heard }
    }

    pub async fn answer(&mut self, client: &Client) -> Result<(), Error> {
        self.answers += 1;
        let path = format!("{}/{}.{}", self.directory, self.share.index, self.answers);
        client.open(&path, true).await.map(drop)
    }

    pub async fn have_all_answered(&mut self, client: &Client, within: Duration) -> bool {
        // If the listing fails, nobody has been heard.
        let files = client.list(&self.directory).await.unwrap_or_default();
        for (index, heard) in self.heard.iter_mut().enumerate() {
            let prefix = format!("{index}.");
            let answers = files.iter().filter(|file| file.name.starts_with(&prefix)).count();
            if answers > heard.0 {
                *heard = (answers, Some(runtime::now()));
            }
        }
        self.heard.iter().all(|(_, at)| at.is_some_and(|at| at.elapsed() <= within))
    }
}
