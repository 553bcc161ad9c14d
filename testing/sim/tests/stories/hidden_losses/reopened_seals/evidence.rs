//! Nothing that may show a seal to be short is dropped in silence.

use protocol::messages::housekeeping::GetRepairInfo;

use super::*;

#[test]
fn a_late_disk_that_cannot_read_its_last_frames_keeps_them_until_it_can_or_is_given_up_on() {
    for does_error_pass in [true, false] {
        eager().tell(async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, "ab").await;
            let old = replicas.each_ref().map(|replica| replica.images());
            replicas.iter().for_each(|replica| stop_reports(cluster, replica));
            append(cluster, &client, "cd").await;
            let late = &replicas[2];
            late.stop(Stop::PowerCut);
            while_down(&replicas[..2], || (0..2).for_each(|slot| replicas[slot].restore(&old[slot])));
            heal_and_lose_heartbeats(cluster);
            sleep(30 * SECOND).await;
            forget(&client, &replicas[2..]).await;
            expect_a_healthy_file(&client, "ab").await;

            late.stored_replica(lease.id.handle(lease.first)).unwrap().make_bad_sector(2 * FRAME_BYTES + 600);
            late.restart();
            sleep(120 * SECOND).await;
            let frames = client.call(&GetRepairInfo).await.unwrap().unreadable_frames;
            assert_eq!(frames.len(), 1, "no alarm names the frame");
            match does_error_pass {
                true => late.disks[0].1.clear_bad_sectors(),
                false => client.change(&frames[0].give_up()).await.unwrap(),
            }
            sleep(120 * SECOND).await;
            expect_a_healthy_file(&client, if does_error_pass { "abcd" } else { "ab" }).await;
        });
    }
}

#[test]
fn a_cursor_is_told_of_an_acknowledged_last_batch_that_was_put_back_and_then_trimmed() {
    // No trim takes the late record until it has a number, which it gets when the later lease ends (W8).
    let mut settings = eager_settings();
    settings.coordinator.lease_age_max = 60 * SECOND;
    at_level_2(settings).trusting_restarts().tell(async |cluster, client| {
        let (late, _) = lose_acknowledged(cluster, &client, "c").await;
        let (later, _) = append(cluster, &client, "vwxyz").await;
        let cursor = expect(&client, ReadOptions::default(), "abvwxyz").await;
        late.mount().await;
        cluster.force_trim(&cluster.files()[0], cluster.chunk_size().start_of(later.first)).await;
        let (letters, error) = read_with(&client, resuming(&cursor)).await;
        assert!(matches!(error, Some(Error::Missed { .. })), "a reader gets {letters}, and {error:?}");
        expect(&client, ReadOptions { allow_gaps: true, ..resuming(&cursor) }, "").await;
    });
}

#[test]
fn a_disk_that_cannot_save_its_stamp_takes_no_appends_until_it_can() {
    usual().tell(async |cluster, client| {
        let (_, [server, ..]) = append(cluster, &client, "a").await;
        sleep(2 * SECOND).await;
        let stamp = server.disks[0].0.join(store::STAMP);
        let in_the_way = stamp.clone();
        let blocking = async move {
            runtime::disk::remove(&in_the_way).await.unwrap();
            runtime::disk::create_dir_all(&in_the_way).await.unwrap();
        };
        server.machine.run(blocking).await;
        sleep(30 * SECOND).await;
        let (_, replicas) = append(cluster, &client, "b").await;
        assert!(replicas.iter().all(|it| it.addr != server.addr), "the disk still takes appends");
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert!(alarms.iter().any(|alarm| alarm.contains("is out of use")), "{alarms:?}");
        server.disks[0].1.remove_tree(&stamp);
        expect_a_healthy_file(&client, "ab").await;
    });
}
