//! What a change to the namespace is reported as, when its attempts get different answers.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::changes::{GetRevision, Revision};
use protocol::messages::namespace::{Open, Remove};
use protocol::{LeaderEpoch, LogIndex, LogPosition, Refusal};
use rpc::{Identity, Router};
use tallyfs_client::{ErrorKind, FileId};

use super::*;

/// Removes a file at a coordinator that gives these answers in turn, and then the last one for good.
fn kind_of_removal(answers: Vec<Refusal>) -> ErrorKind {
    sim_runtime::run(0, |world| async move {
        let (answers, mut router) = (Arc::new(Mutex::new(VecDeque::from(answers))), Router::default());
        router.call(&answers, |answers, _: Remove| async move {
            let mut answers = answers.lock();
            Err(if answers.len() > 1 { answers.pop_front().unwrap() } else { answers[0].clone() })
        });
        router.call(&answers, |_, _: GetRevision| async move {
            let position = LogPosition { index: LogIndex(1), epoch: LeaderEpoch(1), servers: 0.into() };
            Ok(Revision { position, node: Some(FileId(1)), uptime: Default::default() })
        });
        world.machine("coordinator").spawn(async move {
            rpc::serve(runtime::net::listen("coordinator:1").await.unwrap(), Identity::default(), router)
                .await;
        });
        let client = Client::new(["coordinator:1".into()], Config::default());
        client.remove_exactly("/file", Some(FileId(1)), false).await.unwrap_err().kind()
    })
}

/// A leader answers `InDoubt` to a removal that it has committed, for as long as the file's lease lasts. The other
/// refusals are given before a request's nonce is looked up, so they say nothing of an earlier attempt.
#[test]
fn a_change_that_may_have_been_made_is_unknown_though_its_retry_is_turned_away() {
    let too_many = Refusal::Unavailable("this node has 65536 connections already".to_owned());
    let expired = Refusal::Unauthenticated("the token has expired".to_owned());
    assert_eq!(kind_of_removal(vec![too_many.clone()]), ErrorKind::Unhealthy);
    assert_eq!(kind_of_removal(vec![Refusal::InDoubt]), ErrorKind::Unknown);
    let kinds = [too_many, expired].map(|refusal| kind_of_removal(vec![Refusal::InDoubt, refusal]));
    assert_eq!(kinds, [ErrorKind::Unknown; 2]);
}

#[test]
fn an_open_that_may_have_made_its_file_is_unknown() {
    sim_runtime::run(0, |world| async move {
        let mut router = Router::default();
        router.call(&Arc::new(()), |_, Open { path, create }| async move {
            Err(match create {
                None => Refusal::NoFile { path, seen: LogIndex(1) },
                Some(_) => Refusal::InDoubt,
            })
        });
        world.machine("coordinator").spawn(async move {
            rpc::serve(runtime::net::listen("coordinator:1").await.unwrap(), Identity::default(), router)
                .await;
        });
        let client = Client::new(["coordinator:1".into()], Config::default());
        assert_eq!(client.open("/file", true).await.unwrap_err().kind(), ErrorKind::Unknown);
    })
}
