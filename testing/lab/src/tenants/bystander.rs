//! The tenant whose appends are timed, and an operator who revokes a token now and then.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::{Appender, Client};
use protocol::Rights;
use protocol::messages::tokens::RevokeToken;
use tokio::task::JoinSet;

use super::Operator;

const OPEN_FILES: usize = 4;
/// One record goes to an open file at each tick.
const TICK: Duration = Duration::from_millis(5);
const TICKS_PER_NEW_FILE: usize = 10;
const TICKS_PER_REVOCATION: usize = 200;

pub struct Bystander {
    operator: Operator,
    client: Client,
    appenders: Vec<Arc<Appender>>,
}

#[derive(Clone, Copy)]
enum Operation {
    OpenFile,
    /// From before the file is created until its first record is acknowledged.
    NewFile,
    /// Creating a token, and revoking it.
    Revocation,
}

/// The latencies of each [`Operation`], counted from when it was due.
#[derive(Default)]
pub struct Times([Vec<Duration>; 3]);

impl Bystander {
    pub(super) async fn new(operator: &Operator) -> Result<Self> {
        let client = operator.client_with(&operator.create_token(Rights::APPEND, "/other").await?);
        let mut appenders = Vec::new();
        for nth in 0..OPEN_FILES {
            let appender = client.appender(&format!("/other/{nth}")).await?;
            appender.append(record()).await?.await?;
            appenders.push(Arc::new(appender));
        }
        Ok(Self { operator: operator.clone(), client, appenders })
    }

    /// Keeps to its schedule for as long as `work` runs, however slow the answers are, and then waits for them all.
    pub async fn time_during<T>(&self, work: impl Future<Output = T>) -> Result<(Times, T)> {
        let (mut work, mut running) = (std::pin::pin!(work), JoinSet::new());
        let (mut due, mut tick) = (runtime::now(), 0);
        let output = loop {
            let schedule = [
                (Operation::OpenFile, 1),
                (Operation::NewFile, TICKS_PER_NEW_FILE),
                (Operation::Revocation, TICKS_PER_REVOCATION),
            ];
            for (operation, _) in schedule.into_iter().filter(|(_, ticks)| tick % ticks == 0) {
                let performing = self.perform(operation, tick);
                running.spawn(async move { performing.await.map(|()| (operation, due.elapsed())) });
            }
            (due, tick) = (due + TICK, tick + 1);
            if let Ok(output) = runtime::timeout_at(due, &mut work).await {
                break output;
            }
        };
        let mut times = Times::default();
        while let Some(done) = running.join_next().await {
            let (operation, took) = done??;
            times.0[operation as usize].push(took);
        }
        Ok((times, output))
    }

    fn perform(&self, operation: Operation, tick: usize) -> impl Future<Output = Result<()>> + use<> {
        let (operator, client) = (self.operator.clone(), self.client.clone());
        let appender = self.appenders[tick % OPEN_FILES].clone();
        async move {
            match operation {
                Operation::OpenFile => _ = appender.append(record()).await?.await?,
                Operation::NewFile => {
                    append_one(client, format!("/other/new/{:x}", runtime::random())).await?
                }
                Operation::Revocation => {
                    let token = operator.create_token(Rights::READ, "/other").await?;
                    operator.client.change(&RevokeToken { id: token.key.id }).await?;
                }
            }
            Ok(())
        }
    }
}

fn record() -> Vec<u8> {
    load::incompressible(1000)
}

pub async fn append_one(client: Client, path: String) -> Result<()> {
    client.appender(&path).await?.append(record()).await?.await?;
    Ok(())
}

impl Times {
    pub fn add(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(times, more)| times.extend(more));
    }

    /// The worse of the p99s of appends to open files and to new ones.
    pub fn p99(&self) -> Duration {
        self.percentile(Operation::OpenFile, 99).max(self.percentile(Operation::NewFile, 99))
    }

    fn percentile(&self, operation: Operation, percent: usize) -> Duration {
        let mut times = self.0[operation as usize].clone();
        times.sort_unstable();
        times.get((times.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
    }
}

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = |operation, percent| self.percentile(operation, percent).as_millis();
        let [p50, p99, most] = [50, 99, 100].map(|percent| ms(Operation::NewFile, percent));
        let (open, revocation) = (ms(Operation::OpenFile, 99), ms(Operation::Revocation, 100));
        write!(
            f,
            "open p99 {open:>4}  new p50 {p50:>4} p99 {p99:>4} max {most:>4}  revoke max {revocation:>4} ms"
        )
    }
}
