//! Changes that are held up or sent again act at most once, and only on what their callers saw, whatever becomes of the
//! coordinators meanwhile (S22).

use std::collections::BTreeMap;
use std::time::Duration;

use client::{Change, Client, Error};
use protocol::messages::changes::Once;
use protocol::messages::housekeeping::{GetRetention, Retention, SetRetention};
use protocol::messages::namespace::{Creation, MakeDirectory, Open, Remove, Rename};
use protocol::{FileId, FilePath, Nonce};
use runtime::{random_below, sleep};
use tallyfs_sim::{Cluster, Settings, Stop, Story};

const DIRECTORY: &str = "/changes";

#[derive(Debug)]
enum Request {
    Create(Open),
    MakeDirectory(MakeDirectory),
    Rename(Rename),
    Remove(Remove),
    SetRetention(Once<SetRetention>),
}

#[derive(Debug, PartialEq)]
struct State {
    names: BTreeMap<String, FileId>,
    retention: Option<Retention>,
}

fn path_of(name: &str) -> FilePath {
    format!("{DIRECTORY}/{name}").parse().unwrap()
}

async fn look(client: &Client) -> State {
    let names = client.list(DIRECTORY).await.unwrap().into_iter().map(|it| (it.name, it.id)).collect();
    let retention = client.call(&GetRetention { path: DIRECTORY.parse().unwrap() }).await.unwrap();
    State { names, retention: retention.map(|it| it.retention) }
}

/// A request, and the name that it is about. A change of the directory's retention has none.
async fn prepare(client: &Client, state: &State, step: u64) -> (Request, Option<String>) {
    let [name, other] = [(); 2].map(|()| random_below(3).to_string());
    let (path, nonce) = (path_of(&name), Nonce(runtime::random()));
    let seen = client.revision(Some(&path)).await.unwrap().position.index;
    let creation = Creation { nonce, seen };
    let request = match (state.names.get(&name).copied(), random_below(3)) {
        (None, 0) => Request::Create(Open { path, create: Some(creation) }),
        (None, 1) => Request::MakeDirectory(MakeDirectory { creation, path }),
        (node @ Some(_), 0) => {
            Request::Remove(Remove { nonce, seen, path, node, recursive: true, ends_topics: false.into() })
        }
        (Some(node), 1) => {
            let (to, replace) = (path_of(&other), state.names.get(&other).copied());
            Request::Rename(Rename { nonce, seen, from: path, node, to, replace, ends_topics: false.into() })
        }
        _ => {
            let retention = Some(Retention::new(None, Some((1 << 30) + step)));
            let node = client.stat(DIRECTORY).await.unwrap().id;
            let change = SetRetention { path: DIRECTORY.parse().unwrap(), node, retention };
            return (Request::SetRetention(change.prepare(client).await.unwrap()), None);
        }
    };
    (request, Some(name))
}

async fn send(client: &Client, request: &Request) -> Result<(), Error> {
    match request {
        Request::Create(it) => client.call(it).await.map(drop),
        Request::MakeDirectory(it) => client.call(it).await,
        Request::Rename(it) => client.call(it).await,
        Request::Remove(it) => client.call(it).await,
        Request::SetRetention(it) => client.call(it).await.map(drop),
    }
}

/// Crashes the leader, or cuts every coordinator's power, a moment from now.
async fn disturb(cluster: &Cluster) {
    sleep(Duration::from_micros(random_below(20_000))).await;
    let nodes = match random_below(8) {
        0 => &cluster.coordinators[..],
        1 => std::slice::from_ref(cluster.leader()),
        _ => return,
    };
    nodes.iter().for_each(|node| node.stop(Stop::PowerCut));
    nodes.iter().for_each(|node| node.restart());
    sleep(Duration::from_secs(5)).await;
}

async fn send_late_and_again(cluster: &Cluster) {
    let client = cluster.operator_client();
    client.make_directory(DIRECTORY).await.unwrap();
    let mut states = vec![look(&client).await];
    let (mut held, mut sent, mut change_count) = (Vec::new(), Vec::new(), 0);
    for step in 0..100 {
        held.push((prepare(&client, states.last().unwrap(), step).await, states.len() - 1));
        if held.len() < 3 {
            continue;
        }
        let ((request, name), prepared_at) = held.swap_remove(random_below(3) as usize);
        let (outcome, ()) = futures::join!(send(&client, &request), disturb(cluster));
        let after = look(&client).await;
        if states.last() != Some(&after) {
            let is_current = states[prepared_at..].windows(2).all(|pair| match &name {
                Some(name) => pair[0].names.get(name) == pair[1].names.get(name),
                None => pair[0].retention == pair[1].retention,
            });
            assert!(
                is_current,
                "{request:?} acted on what its caller hadn't seen: {:?}",
                &states[prepared_at..]
            );
            assert_eq!(outcome, Ok(()), "{request:?} was refused, and made");
            change_count += 1;
        }
        sent.push(request);
        let again = &sent[random_below(sent.len() as u64) as usize];
        drop(send(&client, again).await);
        assert_eq!(look(&client).await, after, "{again:?} acted when it was sent again");
        states.push(after);
    }
    assert!(change_count > 20, "only {change_count} changes were made");
}

#[test]
fn late_and_repeated_changes_act_once_through_snapshots_elections_and_power_cuts() {
    for seed in 0..5 {
        let mut settings = Settings::plain(1 << 20);
        settings.coordinator.consensus.snapshot_after_bytes = 500;
        Story::on(settings).seed(seed).run(async move |cluster| send_late_and_again(&cluster).await);
    }
}

/// A gateway replaces its appender in this way after a batch has got 503. The control shows that the request does come late.
#[test]
fn a_record_that_was_held_up_is_not_stored_behind_those_of_its_appenders_successor() {
    use crate::hidden_losses::story;

    for (succeeds, letters) in [(false, "acb"), (true, "ac")] {
        let settings = Settings { clients: 1, ..Settings::plain(1 << 20) };
        Story::on(settings).tell_each(0..8, async move |cluster, client| {
            let bucket = Some(client::Bucket::of(b"till"));
            let options = move || client::AppendOptions { bucket, ..Default::default() };
            let (machine, held) = (cluster.clients[0].machine.clone(), cluster.clone());
            let closed = machine.spawn(async move {
                let appender = held.client().appender_with(story::PATH, options()).await.unwrap();
                appender.append("a").await.unwrap().await.unwrap();
                // Even the least delay, an eighth of this, outlasts the appender's next look at its deadlines.
                held.world.network().set_delay(&held.clients[0].machine, 2 * story::SECOND);
                let record = client::NewRecord::of(b"b");
                let (room, deadline) =
                    (appender.reserve(record).await.unwrap(), runtime::now() + story::SECOND / 100);
                appender
                    .submit(room, record, None, Some(&client::RelayedRequest::until(deadline)))
                    .unwrap()
                    .await
                    .unwrap_err();
                appender
            });
            let closed = closed.await.unwrap();
            let mut successor = client.appender_with(story::PATH, options()).await.unwrap();
            if succeeds {
                successor.succeed(&closed);
            }
            successor.append("c").await.unwrap().await.unwrap();
            runtime::sleep(3 * story::SECOND).await;
            assert_eq!(story::read(&client).await, (letters.to_owned(), None));
        });
    }
}
