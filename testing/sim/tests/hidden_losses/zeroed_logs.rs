//! One disk's log that reads as zeros from its last commit group on, beside two sound replicas (S10).

use runtime::disk::BLOCK_BYTES;

use crate::story::*;

#[test]
#[should_panic(expected = "and no other disk can give it")] // Known bug H76
fn zeros_at_the_end_of_one_log_need_no_operator_while_the_other_two_are_sound() {
    zero_one_log_from_its_last_group(usize::MAX);
}

/// The control: the filler after that group is spared.
#[test]
fn zeros_in_the_last_group_of_one_log_need_no_operator() {
    zero_one_log_from_its_last_group(BLOCK_BYTES);
}

fn zero_one_log_from_its_last_group(bytes: usize) {
    tell(async move |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abc").await;
        while_down(&servers, || {
            let replica = servers[2].stored_replica(lease.id.handle(lease.first)).unwrap();
            let (segment, position) = replica.places(2 * FRAME_BYTES).remove(0);
            let sectors = (position / BLOCK_BYTES * BLOCK_BYTES..).take(bytes).step_by(512);
            assert!(sectors.take_while(|at| replica.disk.zero_sector(&segment, *at)).count() >= 8);
        });
        expect_a_healthy_file(&client, "abc").await;
    });
}
