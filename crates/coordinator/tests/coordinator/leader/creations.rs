//! A creation that finds its file is answered with no entry in the log.

use protocol::messages::changes::GetRevision;
use protocol::messages::namespace::{Creation, Open};
use protocol::{Nonce, Refusal};
use rpc::{CallError, Connection, Identity};

use crate::leader::SECOND;
use crate::leader::cluster::{Cluster, FILE, addr, scripted};

impl Cluster {
    async fn request_to_create_the_file(&self) -> Open {
        let revision = self.with_client(async |client| client.call(&GetRevision { path: None }).await).await;
        let creation = Creation { nonce: Nonce(1), seen: revision.unwrap().position.index };
        Open { path: FILE.parse().unwrap(), create: Some(creation) }
    }

    async fn remove_the_file(&self) {
        self.with_client(async |client| client.remove(FILE, false).await.unwrap()).await;
    }
}

#[test]
fn a_deposed_leader_does_not_answer_a_creation_with_a_file_that_has_been_removed() {
    scripted(6, |cluster| async move {
        let (request, (deposed, _)) = (cluster.request_to_create_the_file().await, cluster.leader().await);
        let (caller, deposed_addr) = (cluster.world.machine("caller"), addr(&deposed));
        let connection = caller.run(async { Connection::open(deposed_addr, Identity::client()) }).await;
        runtime::sleep(SECOND).await;

        deposed.pause();
        let others = cluster.members.iter().filter(|member| member.name() != deposed.name());
        others.for_each(|member| cluster.world.network().cut(member, &deposed));
        cluster.remove_the_file().await;
        let opening = caller.spawn(async move { connection.call(&request, 10 * SECOND).await });
        runtime::sleep(SECOND).await;
        deposed.resume();
        let answer = opening.await.unwrap();
        assert!(
            matches!(answer, Err(CallError::Refused(Refusal::NotLeader { .. } | Refusal::InDoubt))),
            "{answer:?}"
        );
    });
}

#[test]
fn a_late_copy_of_a_creation_that_found_its_file_does_not_undo_a_removal() {
    scripted(6, |cluster| async move {
        let request = cluster.request_to_create_the_file().await;
        let send = async || {
            let request = request.clone();
            cluster.with_client(async move |client| client.call(&request).await).await
        };
        send().await.unwrap();
        assert!(cluster.leader().await.1.answer_to(Nonce(1)).is_none(), "it was logged");
        cluster.remove_the_file().await;
        cluster.restart(&cluster.leader().await.0);
        assert!(matches!(send().await, Err(client::Error::Replaced(_))));
    });
}
