//! An operator whose changes arrive again, or for the first time, after later ones have been made (S22).

use std::rc::Rc;

use client::{Change, Client, Error, ErrorKind};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use protocol::messages::housekeeping::{
    GetRepairInfo, GetRetention, Limits, Retention, SetLimits, SetRetention, Undelete,
};
use protocol::messages::namespace::{Creation, MakeDirectory, Open, Remove, Rename};
use protocol::messages::quotas::{GetQuotas, Resource, SetQuota};
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::{FileId, FilePath, LogIndex, Nonce};

use super::{Nemesis, late_first_copies};
use crate::Cluster;
use crate::promises::one_history::on_answer;

/// The cluster's quota and its limit on repair are set to this or a little more, which no run comes near.
const PLENTY: u64 = 1 << 40;

impl Nemesis {
    pub(super) async fn deliver_late_copies(&self) {
        if !self.random().one_in(3) {
            return;
        }
        let (cluster, time) = (self.cluster.clone(), self.ends - self.cluster.world.now());
        let operators = futures::future::join(run(cluster.clone()), late_first_copies::run(cluster));
        self.cluster.operator.run(async move { _ = runtime::timeout(time, operators).await }).await;
    }
}

async fn run(cluster: Rc<Cluster>) {
    loop {
        if let Err(error) = Operator::work(&cluster).await {
            assert!(error.kind() != ErrorKind::Failed, "a sound change failed: {error}");
        }
        cluster.sleep_between_ms(50, 500).await;
    }
}

/// What the last changes have left. `None` is a setting that this operator has yet to set.
#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    /// The file's name, or `None` while it is in the trash.
    name: Option<String>,
    retention: Option<u64>,
    width: Option<u32>,
    quota: Option<u64>,
    repair_limit: Option<u64>,
}

struct Operator {
    client: Client,
    dir: FilePath,
    file: FileId,
    /// Where the file is, or was removed from.
    path: FilePath,
    expected: State,
    /// Each of these sends a request that a later one has overtaken, or that has been answered already.
    held: Vec<LocalBoxFuture<'static, ()>>,
}

impl Operator {
    /// Works on a new file, until that has left the trash for good.
    async fn work(cluster: &Cluster) -> Result<(), Error> {
        let (client, random) = (cluster.operator_client(), cluster.random());
        let dir: FilePath = format!("/late/{:x}", random.number()).parse()?;
        let path = dir.join("0")?;
        let file = client.open(path.as_str(), true).await?.file;
        let expected = State { name: Some("0".to_owned()), ..State::default() };
        let mut operator = Self { client, dir, file, path, expected, held: Vec::new() };
        loop {
            cluster.sleep_between_ms(100, 1000).await;
            // With so few values, a setting is often back at the one that a late copy's caller saw.
            match operator.change(random.below(6), [0; 2].map(|_| random.between(1..=2) as u64)).await {
                Err(Error::Invalid(_)) if operator.expected.name.is_none() => return Ok(()),
                changed => changed?,
            }
            while !operator.held.is_empty() && random.one_in(2) {
                operator.held.swap_remove(random.below(operator.held.len())).await;
                runtime::cover("a late copy of a change arrives");
                operator.check().await?;
            }
        }
    }

    async fn change(&mut self, kind: usize, values @ [_, last]: [u64; 2]) -> Result<(), Error> {
        let (path, node, nonce) = (self.path.clone(), self.file, || Nonce(runtime::random()));
        let seen = self.client.revision(Some(&path)).await?.position.index;
        if self.expected.name.is_some() {
            self.hold_creations(seen);
        }
        match kind {
            _ if self.expected.name.is_none() => {
                let undelete =
                    |_| Undelete { nonce: nonce(), seen, path: path.clone(), node, to: path.clone() };
                self.overtake(values.map(undelete)).await?;
                self.expected.name = path.names().next_back().map(str::to_owned);
            }
            0 => {
                let remove = |_| Remove {
                    nonce: nonce(),
                    seen,
                    path: path.clone(),
                    node: Some(node),
                    recursive: false,
                    ends_topics: false.into(),
                };
                self.overtake(values.map(remove)).await?;
                self.expected.name = None;
            }
            1 => {
                let name = if self.expected.name.as_deref() == Some("0") { "1" } else { "0" };
                let to = self.dir.join(name)?;
                let rename = |_| Rename {
                    nonce: nonce(),
                    seen,
                    from: path.clone(),
                    node,
                    to: to.clone(),
                    replace: None,
                    ends_topics: false.into(),
                };
                self.overtake(values.map(rename)).await?;
                (self.path, self.expected.name) = (to, Some(name.to_owned()));
            }
            2 => {
                let rule = |bytes| Some(Retention::new(None, Some(bytes)));
                self.overtake(values.map(|it| SetRetention {
                    path: path.clone(),
                    node,
                    retention: rule(it),
                }))
                .await?;
                self.expected.retention = Some(last);
            }
            3 => {
                let limits = |max| Some(WidthLimits { min: 1, max: max as u32 });
                self.overtake(values.map(|it| SetWidth { path: path.clone(), limits: limits(it) })).await?;
                self.expected.width = Some(last as u32);
            }
            4 => {
                let quota =
                    |it| SetQuota { resource: Resource::Chunks, cluster: Some(PLENTY + it), per_token: None };
                self.overtake(values.map(quota)).await?;
                self.expected.quota = Some(PLENTY + last);
            }
            _ => {
                let limits = self.client.call(&GetRepairInfo).await?.limits;
                self.overtake(values.map(|it| SetLimits(Limits { cluster: Some(PLENTY + it), ..limits })))
                    .await?;
                self.expected.repair_limit = Some(PLENTY + last);
            }
        }
        Ok(())
    }

    /// Holds back a creation of each kind for the file's present path, which it may have left by the time they arrive.
    fn hold_creations(&mut self, seen: LogIndex) {
        let (client, path) = (self.client.clone(), self.path.clone());
        let creation = move || Creation { nonce: Nonce(runtime::random()), seen };
        let creating = async move {
            _ = client.call(&Open { path: path.clone(), create: Some(creation()) }).await;
            _ = client.call(&MakeDirectory { creation: creation(), path }).await;
        };
        self.held.push(creating.boxed_local());
    }

    /// Makes the second change, and holds back both the first and a copy of the second.
    async fn overtake<C: Change>(&mut self, [first, second]: [C; 2]) -> Result<(), Error> {
        let requests = [first.prepare(&self.client).await?, second.prepare(&self.client).await?];
        // A change whose outcome isn't known could yet take effect, so it is sent until there is an answer.
        while let Err(error) = self.client.call(&requests[1]).await {
            if error.kind() == ErrorKind::Failed {
                return Err(error);
            }
            runtime::sleep(std::time::Duration::from_millis(100)).await;
        }
        for request in requests {
            let client = self.client.clone();
            self.held.push(async move { _ = client.call(&request).await }.boxed_local());
        }
        Ok(())
    }

    async fn check(&self) -> Result<(), Error> {
        let mut found = self.expected.clone();
        let mut entries = self.client.list(self.dir.as_str()).await?;
        found.name = entries.pop().map(|entry| entry.name);
        on_answer("what else is in a directory after a late copy", entries, Vec::new());
        on_answer("where a file is after a late copy", &found.name, &self.expected.name);
        if found.name.is_some() {
            let rule = self.client.call(&GetRetention { path: self.path.clone() }).await?;
            found.retention = rule.and_then(|rule| rule.retention.bytes);
            let width = self.client.width_limits(self.path.as_str()).await?;
            found.width = width.set_on.map(|_| width.limits.max);
        }
        if found.quota.is_some() {
            found.quota = Some(self.client.call(&GetQuotas).await?.chunks.quota.cluster);
        }
        if found.repair_limit.is_some() {
            found.repair_limit = self.client.call(&GetRepairInfo).await?.limits.cluster;
        }
        on_answer("the settings after a late copy", &found, &self.expected);
        Ok(())
    }
}
