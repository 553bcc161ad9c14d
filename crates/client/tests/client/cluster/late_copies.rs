//! An attempt of a change is held up in the network, and arrives after its retry or a later change has been answered.

use protocol::messages::housekeeping::{
    Forget, GetRepairInfo, GetRetention, Keep, Limits, ListServers, Mode, Retention, SetLimits, SetMode,
    SetRetention, Trim,
};
use protocol::messages::members::{AddMember, FindLeader, ListMembers, RemoveMember};
use protocol::messages::namespace::{Creation, MakeDirectory, Open};
use protocol::messages::quotas::{GetQuotas, Resource, SetQuota};
use protocol::messages::width::SetWidth;
use sim_runtime::Machine;
use tallyfs_client::*;

use crate::cluster::FOREVER;
use crate::cluster::nodes::{Cluster, FILE, SECOND, append, on_cluster};

const LITTLE: Retention = Retention::new(None, Some(20_000));
const EVERYTHING: Retention = Retention::new(None, None);

async fn leader(cluster: &Cluster) -> Machine {
    let addr = cluster.client.call(&FindLeader).await.unwrap();
    cluster.world.machine(addr.trim_end_matches(":1"))
}

fn set_retention(node: FileId, retention: Option<Retention>) -> SetRetention {
    SetRetention { path: FILE.parse().unwrap(), node, retention }
}

/// Sets a rule and takes it back, while the client is or isn't cut off from the leader. A follower relays its calls.
fn take_a_rule_back(is_cut_off: bool) {
    on_cluster(async move |cluster| {
        let appender = cluster.appender(FOREVER).await;
        let (leader, network) = (leader(&cluster).await, cluster.world.network());
        let first = set_retention(appender.file(), Some(LITTLE)).prepare(&cluster.client).await.unwrap();
        if is_cut_off {
            network.cut(&cluster.here, &leader);
        }
        cluster.client.call(&first).await.unwrap();
        cluster.client.change(&set_retention(appender.file(), Some(EVERYTHING))).await.unwrap();
        let rule = async || cluster.client.call(&GetRetention { path: FILE.parse().unwrap() }).await.unwrap();
        assert_eq!(rule().await.unwrap().retention, EVERYTHING);

        append(&appender, 200).await;
        network.heal();
        runtime::sleep(120 * SECOND).await;
        assert_eq!(cluster.read(Start::Beginning).await.len(), 200, "under {:?}", rule().await);
    });
}

#[test]
fn a_retention_rule_that_was_taken_back_does_not_return_when_a_partition_heals() {
    take_a_rule_back(true);
}

#[test]
fn a_retention_rule_that_was_taken_back_does_not_return_without_a_partition() {
    take_a_rule_back(false);
}

#[test]
fn a_trim_that_has_returned_does_not_drop_later_records_when_a_partition_heals() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(FOREVER).await;
        let (leader, network) = (leader(&cluster).await, cluster.world.network());
        let trim = Trim { path: FILE.parse().unwrap(), file: appender.file(), keep: Keep::Within(LITTLE) };
        let trim = trim.prepare(&cluster.client).await.unwrap();
        network.cut(&cluster.here, &leader);
        assert_eq!(cluster.client.call(&trim).await, Ok(Offset(0)));

        append(&appender, 200).await;
        network.heal();
        runtime::sleep(120 * SECOND).await;
        assert_eq!(cluster.read(Start::Beginning).await.len(), 200);
    });
}

#[test]
fn a_trim_that_first_arrives_late_drops_no_record_that_was_appended_meanwhile() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(FOREVER).await;
        append(&appender, 100).await;
        let mut late = Vec::new();
        for keep in [Keep::Within(LITTLE), Keep::From(Offset(u64::MAX))] {
            let trim = Trim { path: FILE.parse().unwrap(), file: appender.file(), keep };
            late.push(trim.prepare(&cluster.client).await.unwrap());
        }
        append(&appender, 200).await;
        runtime::sleep(3 * SECOND).await;
        for trim in &late {
            assert_eq!(cluster.client.call(trim).await, Ok(trim.start));
        }
        assert!((200..220).contains(&cluster.read(Start::Beginning).await.len()));

        cluster.client.rename(FILE, "/renamed", false).await.unwrap();
        assert_eq!(cluster.client.call(&late[1]).await, Ok(late[1].start), "a resend gets its answer");
    });
}

/// Takes a setting that is as `original` sets it through each order in which copies of `other` can arrive.
async fn expect_the_last_change_to_stand<C: Change>(
    client: &Client,
    [original, other]: [C; 2],
    is_original: impl AsyncFn() -> bool,
) {
    let is_conflict = |outcome| matches!(outcome, Err(Error::Invalid(why)) if why.contains("has been set") || why.contains("have been set"));

    let resent = other.prepare(client).await.unwrap();
    let overtaken = other.prepare(client).await.unwrap();
    client.call(&resent).await.unwrap();
    assert!(!is_original().await);
    client.change(&original).await.unwrap();
    assert!(client.call(&resent).await.is_ok(), "a resend gets its first answer");
    assert!(is_conflict(client.call(&overtaken).await), "the value is the one that it saw, but has been set");
    assert!(is_original().await);

    // An operator who was never answered sets the value that is there already, to be sure of it.
    let unanswered = other.prepare(client).await.unwrap();
    let concurrent = original.prepare(client).await.unwrap();
    client.change(&original).await.unwrap();
    assert!(is_conflict(client.call(&unanswered).await));
    assert!(client.call(&concurrent).await.is_ok(), "two callers may ask for the same at once");
    assert!(is_original().await);
}

#[test]
fn no_late_copy_undoes_a_later_change_to_any_setting() {
    on_cluster(async |cluster| {
        let (client, file) = (&cluster.client, cluster.appender(FOREVER).await.file());
        let path = || FILE.parse().unwrap();

        let rules = [None, Some(LITTLE)].map(|rule| set_retention(file, rule));
        let has_no_rule = async || client.call(&GetRetention { path: path() }).await.unwrap().is_none();
        expect_the_last_change_to_stand(client, rules, has_no_rule).await;

        let widths = [1, 8].map(|max| SetWidth { path: path(), limits: Some(WidthLimits { min: 1, max }) });
        let is_narrow = async || client.width_limits(FILE).await.unwrap().limits.max == 1;
        expect_the_last_change_to_stand(client, widths, is_narrow).await;

        let quotas = [5000, 1].map(|most| SetQuota {
            resource: Resource::Names,
            cluster: Some(most),
            per_token: None,
        });
        let has_room = async || client.call(&GetQuotas).await.unwrap().names.quota.cluster == 5000;
        expect_the_last_change_to_stand(client, quotas, has_room).await;

        let limits = [Limits::default(), Limits { cluster: Some(0), ..Limits::NONE }].map(SetLimits);
        let can_repair = async || client.call(&GetRepairInfo).await.unwrap().limits == Limits::default();
        expect_the_last_change_to_stand(client, limits, can_repair).await;

        let server = async || client.call(&ListServers).await.unwrap().remove(0);
        let addr = server().await.addr;
        let modes = [Mode::Draining, Mode::InService].map(|mode| SetMode { addr: addr.clone(), mode });
        expect_the_last_change_to_stand(client, modes, async || server().await.mode == Mode::Draining).await;
    });
}

#[test]
fn late_limits_on_width_leave_a_file_that_has_taken_the_name_alone() {
    on_cluster(async |cluster| {
        let (client, limits) = (&cluster.client, Some(WidthLimits { min: 8, max: 8 }));
        for path in [FILE, "/other"] {
            client.open(path, true).await.unwrap();
        }
        let late = SetWidth { path: FILE.parse().unwrap(), limits }.prepare(client).await.unwrap();
        client.rename("/other", FILE, true).await.unwrap();
        assert_eq!(client.call(&late).await, Err(Error::Replaced(FILE.parse().unwrap())));
    });
}

#[test]
fn a_late_forget_spares_a_server_that_has_been_back_since() {
    on_cluster(async |cluster| {
        let (client, server) = (&cluster.client, &cluster.servers[0]);
        let forget = Forget { addr: format!("{}:1", server.name()).into(), disk: None };
        let count = async || client.call(&ListServers).await.unwrap().len();

        let refused = forget.prepare(client).await.unwrap();
        assert!(matches!(client.call(&refused).await, Err(Error::Invalid(_))), "the server is running");
        server.crash();
        runtime::sleep(10 * SECOND).await;
        assert!(matches!(client.call(&refused).await, Err(Error::Invalid(_))), "a refusal is remembered");

        let [resent, overtaken] =
            [forget.prepare(client).await.unwrap(), forget.prepare(client).await.unwrap()];
        client.call(&resent).await.unwrap();
        assert_eq!((client.call(&resent).await, count().await), (Ok(()), 5));
        cluster.start_server(server);
        runtime::sleep(10 * SECOND).await;
        server.crash();
        runtime::sleep(10 * SECOND).await;
        assert_eq!(client.call(&resent).await, Ok(()));
        assert!(matches!(client.call(&overtaken).await, Err(Error::Invalid(_))));
        assert_eq!(count().await, 6);
    });
}

#[test]
fn a_late_copy_of_a_removal_spares_a_coordinator_that_has_been_added_again() {
    on_cluster(async |cluster| {
        let (client, leader) = (&cluster.client, leader(&cluster).await);
        let follower = cluster.coordinators.iter().find(|it| it.name() != leader.name()).unwrap();
        let addr: Addr = format!("{}:1", follower.name()).into();
        let removal = RemoveMember { addr: addr.clone() }.prepare(client).await.unwrap();
        client.call(&removal).await.unwrap();
        client.change(&AddMember { addr }).await.unwrap();
        runtime::sleep(10 * SECOND).await;
        let _ = client.call(&removal).await;
        assert_eq!(client.call(&ListMembers).await.unwrap().len(), 3, "the late copy has removed it again");
    });
}

#[test]
fn a_late_forget_spares_a_server_that_was_only_cut_off_and_has_been_heard_from_since() {
    for is_leader_replaced in [false, true] {
        on_cluster(async move |cluster| {
            let (client, server, network) = (&cluster.client, &cluster.servers[0], cluster.world.network());
            let forget = Forget { addr: format!("{}:1", server.name()).into(), disk: None };
            let cut_off = async || {
                network.partition(std::slice::from_ref(server), &cluster.coordinators);
                runtime::sleep(10 * SECOND).await;
            };
            cut_off().await;
            let late = forget.prepare(client).await.unwrap();
            network.heal();
            runtime::sleep(10 * SECOND).await;
            cut_off().await;
            if is_leader_replaced {
                leader(&cluster).await.crash();
            }
            assert!(matches!(client.call(&late).await, Err(Error::Invalid(_))), "the server was forgotten");
            client.change(&forget).await.unwrap();
        });
    }
}

#[test]
fn a_creation_that_first_arrives_late_does_not_bring_back_a_name_that_has_been_removed() {
    on_cluster(async |cluster| {
        let client = &cluster.client;
        let look = async || {
            let seen = client.revision(None).await.unwrap().position.index;
            Creation { nonce: protocol::Nonce(runtime::random()), seen }
        };
        let open = |path: &str, creation| Open { path: path.parse().unwrap(), create: Some(creation) };
        let make = |path: &str, creation| MakeDirectory { creation, path: path.parse().unwrap() };
        let files = ["/removed", "/renamed", "/tree/file", "/remade/file"];
        let mut late = Vec::new();
        for path in files {
            late.push((open(path, look().await), make(path, look().await)));
        }
        let innocent = [open("/other", look().await), open("/kept", look().await)];
        for path in files {
            client.open(path, true).await.unwrap();
        }
        client.rename("/renamed", "/kept", false).await.unwrap();
        for path in ["/removed", "/tree", "/remade"] {
            client.remove(path, true).await.unwrap();
        }
        client.make_directory("/remade").await.unwrap();

        for (open, make) in &late {
            assert_eq!(client.call(open).await, Err(Error::Replaced(open.path.clone())));
            assert_eq!(client.call(make).await, Err(Error::Replaced(make.path.clone())));
        }
        for open in &innocent {
            client.call(open).await.unwrap();
        }
        client.open("/removed", true).await.unwrap();
    });
}
