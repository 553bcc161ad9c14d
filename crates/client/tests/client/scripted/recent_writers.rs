//! A cursor judges a resend whose first copy is gone by its own list of writers, if that writer is on it.

use super::repeats::{frame, poll, saved, trim_first_chunk};
use super::*;

fn list_writers(cluster: &mut FakeCluster, cursor_writers: usize) {
    let config = Config { cursor_writers, ..cluster.client.config().clone() };
    cluster.client = Client::new(["coordinator:1".into()], config);
}

/// Writer 1 had two records stored and one lost on the way. Writer 3 had none stored, and is known to be new only while
/// the list is complete.
#[test]
fn a_cursor_judges_the_resends_of_the_writers_that_it_lists_and_of_no_other() {
    let may_repeat = |frame| Err(Error::MayRepeat { offset: offset_of(1, frame) });
    for listed in 1..=3 {
        on_fake_cluster(async move |mut cluster| {
            list_writers(&mut cluster, listed);
            cluster.add_frames(0, |_| {
                vec![frame(9, first(0)), frame(1, first(0)), frame(1, first(1)), frame(2, first(0))]
            });
            let (_, from) = poll(&cluster, Start::Beginning).await;
            trim_first_chunk(&cluster);
            cluster.add_frames(1, |_| {
                (0..3).map(|n| frame(1, resent(n))).chain([frame(3, resent(7))]).collect()
            });
            let expected = match listed {
                1 => (vec![], may_repeat(0)),
                2 => (vec![2], may_repeat(3)),
                _ => (vec![2, 7], Ok(())),
            };
            assert_eq!(drain(&mut cluster.reader(from).await).await, expected);
        });
    }
}

#[test]
fn a_repeat_that_was_allowed_is_not_taken_for_its_writers_newest_record() {
    on_fake_cluster(async |mut cluster| {
        list_writers(&mut cluster, 1);
        cluster.add_frames(0, |_| vec![frame(1, first(0)), frame(1, first(1)), frame(2, first(0))]);
        let (_, from) = poll(&cluster, Start::Beginning).await;
        trim_first_chunk(&cluster);
        cluster.add_chunk(1, (0..2).map(resent));
        let options = ReadOptions { from, allow_repeats: true, ..Default::default() };
        let mut reader = cluster.client.reader("/file", options).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().sequence.0, 0);
        let may_repeat = Err(Error::MayRepeat { offset: offset_of(1, 1) });
        assert_eq!(drain(&mut cluster.reader(saved(&reader)).await).await, (vec![], may_repeat));
    });
}

#[test]
fn a_cursor_drops_no_record_from_before_its_start_or_from_a_gap_in_its_writers_numbers() {
    on_fake_cluster(async |mut cluster| {
        list_writers(&mut cluster, 32);
        cluster.add_chunk(0, [0, 1, 3].map(first));
        let (_, from_start) = poll(&cluster, Start::Beginning).await;
        let (_, from_middle) = poll(&cluster, Start::Offset(offset_of(0, 2))).await;
        trim_first_chunk(&cluster);
        cluster.add_chunk(1, (2..5).map(resent));
        for from in [from_start, from_middle] {
            let may_repeat = Err(Error::MayRepeat { offset: offset_of(1, 0) });
            assert_eq!(drain(&mut cluster.reader(from).await).await, (vec![], may_repeat));
        }
    });
}
