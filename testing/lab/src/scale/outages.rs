//! How long real clients wait when members with a full table are killed.

use std::time::Duration;

use anyhow::{Result, ensure};
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::GetRepairInfo;
use protocol::messages::members::{Condition, ListMembers, Role};
use protocol::{Offset, Version};
use runtime::Instant;

use super::background_load::{BackgroundLoad, next_lease};
use super::full_table::FullTable;
use super::latency::LatencyRecorder;
use super::{TestCluster, append_one, new_client, show, until};
use crate::faults::disks;

/// Longer than a new leader's wait for servers plus the repair delay, so that needless repair would have begun.
const REPAIR_WATCH_DURATION: Duration = Duration::from_secs(20);

fn new_path() -> String {
    format!("/real/{:x}", runtime::random())
}

impl FullTable<'_> {
    pub async fn kill_leader(&self) -> Result<()> {
        let TestCluster { rig, client, .. } = self.bench;
        let (leader, file) = (self.leader().await?, client.open(&new_path(), true).await?.file);
        let (load, appends) = self.begin_appending().await?;
        let killed = runtime::now();
        rig.signal(&[leader], local::process::Signal::KILL);
        next_lease(client, file, Version(0)).await?;
        show("next lease", format!("{:.2?}", killed.elapsed()));
        self.await_servers(killed).await?;
        load.stop().await?;
        show("appends", appends.all());
        rig.restart(leader)?;
        self.await_members(runtime::now()).await.map(drop)
    }

    pub async fn kill_all(&self, is_cold: bool) -> Result<()> {
        let TestCluster { rig, client, .. } = self.bench;
        let (members, written) = (Vec::from_iter(rig.coordinators.clone()), new_path());
        let offset = append_one(client, &written, 1024).await?;
        let (load, appends) = self.begin_appending().await?;
        let before = client.call(&Status).await?;
        members.iter().filter(|_| is_cold).for_each(|&member| disks::drop_cache(&rig.nodes[member].dir));
        let killed = runtime::now();
        rig.kill(&members);
        show("restarted", format!("{:.2?} after the kill", killed.elapsed()));
        members.iter().try_for_each(|&member| rig.restart(member))?;
        let (appended, read) =
            tokio::try_join!(self.append_afresh(killed), self.read_afresh(killed, &written, offset))?;
        show("new clients", format!("append after {appended:.2?}, and read after {read:.2?}"));
        self.await_servers(killed).await?;
        runtime::sleep(REPAIR_WATCH_DURATION).await;
        load.stop().await?;
        show("appends", appends.all());
        let after = client.call(&Status).await?;
        let failovers = after.failover_count - before.failover_count;
        show(
            "leases",
            format!("{} before, {} after, {failovers} failed over", before.open_leases, after.open_leases),
        );
        let totals = client.call(&GetRepairInfo).await?.totals;
        show("copies ordered", totals.copies + totals.failed_copies);
        Ok(())
    }

    async fn begin_appending(&self) -> Result<(BackgroundLoad, LatencyRecorder)> {
        let mut load = BackgroundLoad::default();
        let appends = load.append(&self.bench.client, &[(); 4].map(|()| new_path())).await?;
        runtime::sleep(Duration::from_secs(1)).await;
        Ok((load, appends))
    }

    async fn append_afresh(&self, since: Instant) -> Result<Duration> {
        append_one(&new_client(&self.bench.rig), &new_path(), 1024).await?;
        Ok(since.elapsed())
    }

    async fn read_afresh(&self, since: Instant, path: &str, offset: Offset) -> Result<Duration> {
        let client = new_client(&self.bench.rig);
        client.open(path, false).await?;
        ensure!(client.read_at(path, offset).await?.data.len() == 1024, "the record has changed");
        Ok(since.elapsed())
    }

    async fn await_servers(&self, since: Instant) -> Result<()> {
        let all_up =
            async || Ok(self.bench.client.call(&Status).await.map(|it| it.servers_up == it.servers)?);
        show("every server heard", format!("{:.2?}", until(since, "every server is up", all_up).await?));
        Ok(())
    }

    pub async fn await_members(&self, since: Instant) -> Result<Duration> {
        let TestCluster { rig, client, .. } = self.bench;
        let all_vote = async || {
            let members = client.call(&ListMembers).await?;
            let voting =
                members.iter().filter(|it| it.condition == Condition::Up && it.role != Role::Learner);
            Ok(voting.count() == rig.coordinators.len())
        };
        until(since, "every member votes", all_vote).await
    }
}
