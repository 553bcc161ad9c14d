//! The writers and readers that run through a restore, and the operator whose changes it undoes.

use std::time::Duration;

use bytes::Bytes;
use client::{AppendOptions, Client, Compression, Error};
use futures::future::join_all;
use protocol::Offset;
use protocol::messages::coding::CodingRule;
use protocol::messages::housekeeping::{Keep, Rebalance, Trim};

use super::Run;
use super::checks::{Appended, Snapshot};
use crate::QueueFile;
use crate::nemesis::coding::set_rule;

const DIRECTORY: &str = "/queues";

impl Run {
    pub(super) async fn write_and_read(&self, client: &Client) {
        let (cluster, files) = (&self.cluster, self.cluster.files());
        let writers = files.iter().chain(&files).map(async |file| {
            while !cluster.is_liveness_phase.get() {
                _ = self.write(client, file).await;
                cluster.sleep_between_ms(50, 500).await;
            }
        });
        let reading = async {
            while !cluster.is_liveness_phase.get() {
                cluster.sleep_between_ms(2000, 10_000).await;
                _ = self.read_numbers(client, &cluster.any_file()).await;
            }
        };
        futures::join!(join_all(writers), reading);
    }

    async fn write(&self, client: &Client, file: &QueueFile) -> Result<(), Error> {
        let (cluster, random) = (&self.cluster, self.cluster.random());
        let options =
            AppendOptions { create: false, compression: Compression::None, ..AppendOptions::default() };
        let appender = client.appender_with(&file.path, options).await?;
        while !cluster.is_liveness_phase.get() {
            let mut value = random.number().to_le_bytes().to_vec();
            value.resize(random.below(appender.max_record_bytes().min(8192)).max(value.len()), b'.');
            let value = Bytes::from(value);
            let sent = cluster.world.now();
            let offset = appender.append(value.clone()).await?.await?;
            tracing::debug!(file = %file.id, %offset, "a record is acknowledged");
            self.on_acknowledgement(file, offset, Appended { value, time: sent..cluster.world.now() });
            cluster.sleep_between_ms(50, if random.one_in(20) { 8000 } else { 500 }).await;
        }
        Ok(())
    }

    pub(super) async fn keep_changing(&self, client: &Client) {
        while self.is_changing.get() {
            _ = runtime::timeout(Duration::from_secs(5), self.change_something(client)).await;
            self.cluster.sleep_between_ms(100, 2000).await;
        }
    }

    async fn change_something(&self, client: &Client) -> Result<(), Error> {
        let (cluster, random) = (&self.cluster, self.cluster.random());
        let file = cluster.any_file();
        let snapshots = self.snapshots.borrow().len();
        match random.below(8) {
            0 | 1 => {
                let offsets = Vec::from_iter(self.files[&file.id].borrow().appended.keys().copied());
                let Some(&below) = offsets.get(random.below(offsets.len())) else { return Ok(()) };
                self.trim(client, &file, below).await
            }
            2 | 3 if snapshots < 5 => self.take_snapshot(client, &snapshots.to_string()).await,
            4 if snapshots > 0 && random.one_in(2) => {
                self.remove_snapshot(client, &random.below(snapshots).to_string()).await
            }
            5 | 6 if cluster.settings.codes_chunks => {
                let rule = if random.one_in(3) { CodingRule::Off } else { CodingRule::After(Duration::ZERO) };
                set_rule(client, &file.path, Some(rule)).await
            }
            7 => client.change(&Rebalance).await.map(drop),
            _ => Ok(()),
        }
    }

    pub(super) async fn trim(&self, client: &Client, file: &QueueFile, below: Offset) -> Result<(), Error> {
        tracing::info!("trimming file {} to {below}", file.id);
        let released_below = below.max(self.files[&file.id].borrow().released_below);
        self.files[&file.id].borrow_mut().released_below = released_below;
        client
            .change(&Trim { path: file.path.parse()?, file: file.id, keep: Keep::From(below) })
            .await
            .map(drop)
    }

    async fn take_snapshot(&self, client: &Client, name: &str) -> Result<(), Error> {
        tracing::info!("taking snapshot {name}");
        let began = self.cluster.world.now();
        let note = |ended| self.snapshots.borrow_mut().insert(name.to_owned(), Snapshot::new(began..ended));
        note(Duration::MAX);
        client.create_snapshot(DIRECTORY, name).await?;
        note(self.cluster.world.now());
        self.check_snapshot(client, name).await
    }

    pub(super) async fn remove_snapshot(&self, client: &Client, name: &str) -> Result<(), Error> {
        tracing::info!("removing snapshot {name}");
        self.snapshots.borrow_mut().get_mut(name).expect("it was asked for").is_released = true;
        for snapshot in client.list_snapshots(DIRECTORY).await?.iter().filter(|it| it.name == name) {
            client.remove_snapshot_exactly(snapshot).await?;
        }
        Ok(())
    }
}
