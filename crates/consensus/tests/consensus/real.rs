//! Members on real sockets and disks.

use std::path::Path;

use crate::test_machine::{Put, TestMachine};
use futures::future::select_all;
use protocol::Addr;
use rpc::{Identity, Router};
use runtime::Task;
use tallyfs_consensus::{Config, Consensus, StartError, StartOptions};

struct Member {
    addr: Addr,
    consensus: Consensus<TestMachine>,
    _serving: Task,
}

async fn start(dir: &Path) -> Result<Member, StartError> {
    let listener = runtime::net::listen("127.0.0.1:0").await.unwrap();
    let (addr, identity, mut router) = (Addr::from(listener.addr()), Identity::default(), Router::default());
    let config = Config { snapshot_after_bytes: 10_000, ..Config::default() };
    let options = StartOptions {
        addr: addr.clone(),
        dir: dir.to_owned(),
        peers: Vec::new(),
        identity: identity.clone(),
        config,
    };
    let consensus = Consensus::start(options, &mut router).await?;
    Ok(Member { addr, consensus, _serving: Task::spawn(rpc::serve(listener, identity, router)) })
}

async fn commit(members: &[Member], put: Put) -> u64 {
    loop {
        let (leadership, ..) =
            select_all(members.iter().map(|member| Box::pin(member.consensus.lead()))).await;
        if let Ok(position) = leadership.propose(put).await {
            return position;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_others_go_on_when_a_member_is_dropped() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let mut members = Vec::new();
    for dir in &dirs {
        members.push(start(dir.path()).await.unwrap());
    }
    let addrs: Vec<_> = members.iter().map(|member| member.addr.clone()).collect();
    tallyfs_consensus::init::<TestMachine>(&addrs, Put::default(), None).await.unwrap();
    let position = commit(&members, Put { nonce: 7, slot: 0, bytes: Some(20_000) }).await;

    let (_, leader, _) = select_all(members.iter().map(|member| Box::pin(member.consensus.lead()))).await;
    members.remove(leader);
    assert!(commit(&members, Put::default()).await > position);
    for Member { consensus, .. } in &members {
        let has_it = |_: &_| consensus.read(|state| state.history(position).next() == Some(7));
        consensus.applied().wait_for(has_it).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_directory_is_locked_while_its_member_runs() {
    let dir = tempfile::tempdir().unwrap();
    let first = start(dir.path()).await.unwrap();
    assert!(matches!(start(dir.path()).await, Err(StartError::Locked { .. })));
    drop(first);
    start(dir.path()).await.unwrap();
}
