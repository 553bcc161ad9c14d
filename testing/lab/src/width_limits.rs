//! `min_width`, `max_width` and `width_steps`: the limits are set on a set's directory, so that later generations have
//! them too.

use std::time::Duration;

use anyhow::{Context, Result};
use client::{Client, Error};
use protocol::messages::width::{SetWidth, WidthLimits};

use crate::clients::{Clock, FileNames};

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Sets the limits that the load starts with.
pub async fn set_initial(sets: &[FileNames], client: &Client) -> Result<()> {
    for names in sets {
        let Some(limits) = names.set.width_limits() else { continue };
        // The directory comes with its first file.
        client.open(&names.path(0, 0), true).await?;
        set(names, limits, client)
            .await
            .with_context(|| format!("can't limit the width of {}", names.dir))?;
    }
    Ok(())
}

/// Takes each set's steps on time, retrying each until the next is due. Gives a line for each set whose last step was
/// never taken.
pub async fn take_steps(sets: &[FileNames], client: &Client, clock: Clock, end_s: f64) -> Vec<String> {
    let of_set = async |names: &FileNames| {
        let steps = &names.set.width_steps;
        let mut is_taken = true;
        for (index, &(at_s, min, max)) in steps.iter().enumerate() {
            clock.sleep_until(at_s).await;
            let attempts = async {
                while set(names, WidthLimits { min, max }, client).await.is_err() {
                    runtime::sleep(RETRY_DELAY).await;
                }
            };
            let until_s = steps.get(index + 1).map_or(end_s, |next| next.0);
            is_taken = runtime::timeout_at(clock.instant(until_s), attempts).await.is_ok();
        }
        (!is_taken)
            .then(|| format!("the last of the `width_steps` of {:?} never took effect", names.set.name))
    };
    futures::future::join_all(sets.iter().map(of_set)).await.into_iter().flatten().collect()
}

async fn set(names: &FileNames, limits: WidthLimits, client: &Client) -> Result<(), Error> {
    client.change(&SetWidth { path: names.dir.parse()?, limits: Some(limits) }).await
}
