//! A set's limits on width, its coding rule and its retention. They are set on the set's directory, so that later generations have them too.

use std::time::Duration;

use anyhow::{Context, Result};
use client::{Client, Error};
use protocol::level::Added;
use protocol::messages::coding::{CodingRule, SetCoding};
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::width::{SetWidth, WidthLimits};

use crate::clients::{Clock, FileNames};

const RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
enum Rule {
    Width(WidthLimits),
    Coding(CodingRule),
}

impl Rule {
    fn coding(after_s: Option<f64>) -> Self {
        Self::Coding(after_s.map(Duration::from_secs_f64).map_or(CodingRule::Off, CodingRule::After))
    }

    async fn set(self, names: &FileNames, client: &Client) -> Result<(), Error> {
        let path = names.dir.parse()?;
        match self {
            Self::Width(limits) => client.change(&SetWidth { path, limits: Some(limits) }).await,
            Self::Coding(rule) => client.change(&SetCoding { added: Added, path, rule: Some(rule) }).await,
        }
    }
}

pub async fn set_retention(names: &FileNames, age: Option<Duration>, client: &Client) -> Result<()> {
    let node = client.look_up(&names.dir).await?.context("`load` has made no files")?;
    let retention = Some(Retention::new(age, None));
    Ok(client.change(&SetRetention { path: names.dir.parse()?, node, retention }).await?)
}

/// Sets the rules that the load starts with.
pub async fn set_initial(sets: &[FileNames], client: &Client) -> Result<()> {
    for names in sets {
        if let Some(age_s) = names.set.retain_s {
            client.open(&names.path(0, 0), true).await?;
            set_retention(names, Some(Duration::from_secs_f64(age_s)), client).await?;
        }
        let coding = names.set.code_after_s.map(Some).map(Rule::coding);
        for rule in names.set.width_limits().map(Rule::Width).into_iter().chain(coding) {
            // The directory comes with its first file.
            client.open(&names.path(0, 0), true).await?;
            rule.set(names, client).await.with_context(|| format!("can't set {rule:?} on {}", names.dir))?;
        }
    }
    Ok(())
}

/// Takes each set's steps on time, retrying each until the next is due. Gives a line for each list whose last step was
/// never taken.
pub async fn take_steps(sets: &[FileNames], client: &Client, clock: Clock, end_s: f64) -> Vec<String> {
    let take = async |names: &FileNames, key: &str, steps: Vec<(f64, Rule)>| {
        let mut is_taken = true;
        for (index, &(at_s, rule)) in steps.iter().enumerate() {
            clock.sleep_until(at_s).await;
            let attempts = async {
                while rule.set(names, client).await.is_err() {
                    runtime::sleep(RETRY_DELAY).await;
                }
            };
            let until_s = steps.get(index + 1).map_or(end_s, |next| next.0);
            is_taken = runtime::timeout_at(clock.instant(until_s), attempts).await.is_ok();
        }
        (!is_taken).then(|| format!("the last of the `{key}` of {:?} never took effect", names.set.name))
    };
    let taking = sets.iter().flat_map(|names @ FileNames { set, .. }| {
        let width = |&(at_s, min, max): &_| (at_s, Rule::Width(WidthLimits { min, max }));
        let coding = |&(at_s, is_on): &_| (at_s, Rule::coding(set.code_after_s.filter(|_| is_on)));
        [
            take(names, "width_steps", set.width_steps.iter().map(width).collect()),
            take(names, "coding_steps", set.coding_steps.iter().map(coding).collect()),
        ]
    });
    futures::future::join_all(taking).await.into_iter().flatten().collect()
}
