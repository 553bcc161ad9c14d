//! A writer goes on after a failover, though retention has passed its bound (V5).

use super::*;
use crate::witnesses::set_retention;

fn with_one_client() -> Story {
    Story::on(Settings { clients: 1, ..Settings::plain(CHUNK_BYTES) }).damaging_disks()
}

async fn start(client: &Client) -> Offset {
    client.stat(PATH).await.unwrap().file.unwrap().start
}

/// The letters that a follower gets from now on.
async fn follow(client: &Client) -> (Rc<std::cell::RefCell<String>>, impl Future<Output = ()> + use<>) {
    let mut reader =
        client.reader(PATH, ReadOptions { follow: true, ..ReadOptions::default() }).await.unwrap();
    let letters = Rc::new(std::cell::RefCell::new(String::new()));
    (letters.clone(), async move {
        while let Some(record) = reader.next().await.unwrap() {
            letters.borrow_mut().push(record.data[0].into());
        }
    })
}

#[test]
fn a_writer_that_was_paused_through_a_failover_and_retention_stores_each_record_once() {
    pause_a_writer(false);
}

#[test]
#[should_panic(expected = "Untraceable")] // Known bug H1324
fn a_writer_that_was_paused_through_a_failover_retention_and_an_election_goes_on() {
    pause_a_writer(true);
}

/// "b" is stored and "c" never arrives. Other writers go on while theirs is paused, and retention drops their chunks too.
fn pause_a_writer(has_election: bool) {
    with_one_client().tell(async move |cluster, client| {
        set_retention(&client, PATH, Some(5)).await;
        let (letters, following) = follow(&client).await;
        let (writer, on_writer) = (&cluster.clients[0].machine, cluster.clone());
        let writing = writer.spawn(async move {
            let (appender, primary) = warm_appender(&on_writer, &on_writer.client()).await;
            let (network, machine) = (on_writer.world.network(), &on_writer.clients[0].machine);
            network.cut(&primary.machine, machine);
            let later = async {
                sleep(SECOND / 50).await;
                network.cut(machine, &primary.machine);
                send(&on_writer, &appender, "c").await
            };
            let (stored, lost) = tokio::join!(send(&on_writer, &appender, "b"), later);
            assert!(stored[0].is_ok(), "{stored:?}");
            [stored, lost, send(&on_writer, &appender, "d").await].concat()
        });
        let story = async {
            while *letters.borrow() != "ab" {
                sleep(SECOND / 500).await;
            }
            sleep(SECOND / 25).await;
            writer.pause();
            let (lease, [primary, ..]) = lease_of(cluster);
            primary.stop(Stop::Crash);
            primary.restart();
            append(cluster, &client, "vwxyz").await;
            sleep(35 * SECOND).await;
            assert!(start(&client).await >= Offset(2 * u64::from(CHUNK_BYTES)), "retention has stopped");
            if has_election {
                cluster.leader().stop(Stop::Crash);
                sleep(5 * SECOND).await;
            }
            cluster.world.network().heal();
            writer.resume();
            let outcomes = writing.await.unwrap();
            assert!(matches!(outcomes[..], [Ok(Offset(1000)), Ok(_), Ok(_)]), "{outcomes:?}");
            sleep(SECOND).await;
            assert_eq!(*letters.borrow(), "abvwxyzcd");

            let handle = lease.id.handle(lease.first);
            let holders = || cluster.servers.iter().filter(|it| it.stored_replica(handle).is_some()).count();
            assert!(holders() > 0);
            sleep(35 * SECOND).await;
            assert_eq!(holders(), 0);
        };
        tokio::select! { biased; () = following => unreachable!(), () = story => {} }
    });
}

/// The writer hears nothing of its lease's end, and its next record meets a former primary that is paused.
#[test]
fn a_quiet_writer_sends_no_record_with_a_mark_that_retention_may_have_passed() {
    usual().tell(async |cluster, client| {
        set_retention(&client, PATH, Some(5)).await;
        let (appender, primary) = warm_appender(cluster, &client).await;
        sleep(6 * SECOND).await;
        assert_eq!(send(cluster, &appender, "b").await, [Ok(Offset(1000))]);
        let secondary = lease_of(cluster).1[1].clone();
        secondary.machine.pause();
        append(cluster, &cluster.client(), "x").await;
        secondary.machine.resume();
        while start(&client).await == Offset(0) {
            sleep(SECOND).await;
        }
        let leader = cluster.leader().clone();
        leader.stop(Stop::Crash);
        leader.restart();
        sleep(5 * SECOND).await;
        primary.machine.pause();
        let outcomes = send(cluster, &appender, "c").await;
        assert!(outcomes[0].is_ok(), "{outcomes:?}");
        primary.machine.resume();
    });
}
