//! A search by time in a large partition, some of whose records are ahead of the cluster's clock (K8).

use std::rc::Rc;
use std::time::SystemTime;

use client::Client;
use protocol::RecordNumber;
use protocol::level::Added;
use protocol::messages::places::SetTimeBack;
use protocol::messages::time_leads::LeadPermit;
use protocol::pack::{KafkaFields, NewRecord};
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, Settings, Stop, Story};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_produce::{Gateway, tell_as};
use crate::wrong_clocks::step_every_clock;

/// The partition begins with this many records, which make it too large to be searched from its start.
const FILLERS: u64 = 36;

fn tell(story: impl AsyncFnOnce(&Rc<Cluster>, Client, [Gateway; 2]) + Send + 'static) {
    let start = Story::on(Settings { clients: 2, ..Settings::plain(4 << 20) });
    tell_as(start, async |cluster, client, mut gateways| {
        for _ in 0..FILLERS {
            gateways[0]
                .produce(KafkaClaim::NONE.batch_at(now_ms(), [vec![b'.'; 600_000].into()]))
                .await
                .unwrap();
        }
        sleep(10 * SECOND).await;
        assert!(client.stat(PATH).await.unwrap().file.unwrap().stored_bytes() > 16 << 20);
        assert_eq!(cluster.leaders_catalog().time_leads(cluster.files()[0].id), []);
        story(cluster, client, gateways).await;
    });
}

fn now_ms() -> i64 {
    runtime::wall_time().duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as i64
}

async fn produce_at(gateway: &mut Gateway, time_ms: i64) -> RecordNumber {
    gateway.produce(KafkaClaim::NONE.batch_at(time_ms, ["x".into()])).await.unwrap().unwrap()
}

#[test]
fn a_search_finds_the_first_record_from_its_time_on_however_far_ahead_that_was() {
    tell(async |cluster, _, [mut producer, mut searcher]| {
        // The gateway's clock is as fast as a producer's.
        cluster.clients[0].machine.step_wall_time(10);
        let mut records = Vec::new();
        for lead_s in [0, 10, 0, 2, 45, 10, 0, 3600, 0, i64::MAX / 2000, 0] {
            let time_ms = now_ms() + lead_s * 1000;
            records.push((produce_at(&mut producer, time_ms).await, time_ms));
            sleep(5 * SECOND).await;
        }
        cluster.leader().stop(Stop::Crash);
        sleep(100 * SECOND).await;
        for time_ms in records.iter().flat_map(|(_, time_ms)| [time_ms - 1, *time_ms, time_ms + 1]) {
            let first =
                records.iter().find(|(_, its)| *its >= time_ms).map_or(RecordNumber(u64::MAX), |it| it.0);
            assert_eq!(searcher.0.list_offset(time_ms).await.unwrap(), Ok(first), "{time_ms}");
        }
    });
}

#[test]
fn a_search_finds_a_native_copy_whose_time_was_ahead() {
    tell(async |_, client, [mut searcher, _]| {
        let time_ms = now_ms() + 20_000;
        let appender = client.appender(PATH).await.unwrap();
        let fields = KafkaFields { time_ms: Some(time_ms), ..KafkaFields::default() };
        appender.append_copy(NewRecord::of(b"x"), fields).await.unwrap().await.unwrap();
        sleep(30 * SECOND).await;
        produce_at(&mut searcher, now_ms()).await;
        assert_eq!(searcher.0.list_offset(time_ms).await.unwrap(), Ok(RecordNumber(FILLERS)));
    });
}

/// Trims every record that there is.
async fn trim_to_here(cluster: &Cluster, client: &Client) {
    let lease = crate::verdicts::open_lease(cluster, client).await;
    crate::verdicts::end_lease(cluster, client, &lease).await;
    let start = cluster.chunk_size().start_of(crate::verdicts::open_lease(cluster, client).await.first);
    cluster.force_trim(&cluster.files()[0], start).await;
}

async fn fill(gateway: &mut Gateway) {
    for _ in 0..FILLERS {
        gateway.produce(KafkaClaim::NONE.batch_at(now_ms(), [vec![b'.'; 600_000].into()])).await.unwrap();
    }
    sleep(10 * SECOND).await;
}

/// To a writer whose machine was suspended, it looks as if every other clock has jumped.
#[test]
fn a_search_finds_a_record_that_is_stored_days_after_its_lead_was_declared_and_forgets_a_trimmed_one() {
    tell(async |cluster, client, [mut producer, mut searcher]| {
        let time_ms = now_ms() + 365 * 86_400_000;
        produce_at(&mut producer, time_ms).await;
        step_every_clock(cluster, 3 * 86_400);
        cluster.clients.iter().for_each(|it| it.machine.step_wall_time(3 * 86_400));
        cluster.operator.step_wall_time(3 * 86_400);
        sleep(30 * SECOND).await;
        trim_to_here(cluster, &client).await;
        let late = produce_at(&mut producer, time_ms).await;
        sleep(10 * SECOND).await;
        fill(&mut searcher).await;
        assert_eq!(searcher.0.list_offset(time_ms).await.unwrap(), Ok(late));

        trim_to_here(cluster, &client).await;
        let leads = cluster.leaders_catalog().time_leads(cluster.files()[0].id);
        assert!(leads.iter().all(|it| it.lead < 365 * 86_400 * SECOND), "{leads:?}");
    });
}

#[test]
fn a_search_finds_a_record_that_is_ahead_only_because_the_clusters_time_went_back() {
    for is_by_operator in [false, true] {
        tell(async move |cluster, client, [_, mut searcher]| {
            step_every_clock(cluster, 3600);
            sleep(30 * SECOND).await;
            // Once a reader has been answered for a time, only an operator can go back over it.
            if is_by_operator {
                let opened = client.open(PATH, false).await.unwrap();
                client.number_at_time_of(opened, runtime::wall_time() + 3590 * SECOND).await.unwrap();
            }
            let other = client.appender("/other").await.unwrap();
            let copy = async |appender: &client::Appender, time_ms| {
                let fields = KafkaFields { time_ms: Some(time_ms), ..KafkaFields::default() };
                appender.append_copy(NewRecord::of(b"x"), fields).await.unwrap().await.unwrap();
            };
            copy(&other, now_ms()).await;
            step_every_clock(cluster, -3600);
            sleep(30 * SECOND).await;
            if is_by_operator {
                client.change(&SetTimeBack { added: Added, to: runtime::wall_time().into() }).await.unwrap();
                sleep(10 * SECOND).await;
            }
            let time_ms = now_ms() + 1_800_000;
            copy(&client.appender(PATH).await.unwrap(), time_ms).await;
            sleep(30 * SECOND).await;
            assert_eq!(searcher.0.list_offset(time_ms).await.unwrap(), Ok(RecordNumber(FILLERS)));
        });
    }
}

#[test]
fn a_busy_producer_needs_no_coordinator_when_its_first_permit_ends() {
    crate::kafka_produce::tell(async |cluster, _, [mut producer, _]| {
        let ends = runtime::now() + LeadPermit::LIFETIME;
        while runtime::now() < ends + SECOND {
            if runtime::now() + 2 * SECOND > ends {
                cluster.coordinators.iter().for_each(|it| it.machine.pause());
            }
            runtime::timeout(2 * SECOND, produce_at(&mut producer, now_ms())).await.unwrap();
            sleep(SECOND).await;
        }
        cluster.coordinators.iter().for_each(|it| it.machine.resume());
    });
}

#[test]
fn a_search_finds_a_record_from_before_level_3_whose_time_was_ahead() {
    let mut settings = Settings { clients: 2, ..Settings::plain(4 << 20) };
    settings.cluster.level = protocol::level::Level(2).into();
    tell_as(Story::on(settings), async |cluster, _, [mut producer, mut searcher]| {
        let time_ms = now_ms() + 60_000;
        let ahead = produce_at(&mut producer, time_ms).await;
        for _ in 0..FILLERS {
            producer
                .produce(KafkaClaim::NONE.batch_at(now_ms(), [vec![b'.'; 600_000].into()]))
                .await
                .unwrap();
        }
        sleep(70 * SECOND).await;
        assert_eq!(producer.0.list_offset(time_ms).await.unwrap(), Ok(ahead));
        cluster.finalize().await.unwrap();
        sleep(10 * SECOND).await;
        let later = produce_at(&mut producer, now_ms()).await;
        assert_eq!(searcher.0.list_offset(time_ms).await.unwrap(), Ok(ahead));
        assert_eq!(searcher.0.list_offset(time_ms + 1).await.unwrap(), Ok(later));
    });
}
