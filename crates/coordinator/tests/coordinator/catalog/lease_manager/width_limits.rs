//! Widening a file to its minimum, and the rate at which a token's limits take effect.

use protocol::TokenId;
use protocol::messages::heartbeat::LeaseReport;

use super::*;

#[test]
fn a_file_below_its_minimum_is_widened_once_it_has_the_writers_for_that() {
    let (mut leader, [lease]) = Leader::with_leases();
    leader.servers.refresh_lease_rates(&leader.log, leader.file);
    leader.set_width(4, 64);
    for (writers, expected) in [(1, None), (3, None), (4, Some("hand 1 over to 4"))] {
        let report = LeaseReport {
            lease,
            bytes_per_second: 1,
            divisible_into: writers,
            is_backlogged: false,
            batches: 0,
            delays: Default::default(),
            senders: Default::default(),
        };
        leader.heartbeat(&Heartbeat { leases: vec![report], ..heartbeat(0) });
        leader.advance(250);
        assert_eq!(leader.transcript(), Vec::from_iter(expected));
    }
}

impl Leader {
    fn open_file(&mut self, name: &str, token: u64) -> FileId {
        let file = self.log.create(name);
        self.commit(
            Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2])] }.by(Some(TokenId(token))),
        );
        file
    }

    /// Does what a request to set a directory's width does, and carries out every hand-over that is proposed.
    fn fit(&mut self, directory: &str, width: u32, files: &[FileId]) {
        self.log.set_width(directory, width, width).unwrap();
        files.iter().for_each(|file| self.step(|manager, cx| manager.fit_width(*file, cx)));
        self.carry_out_hand_overs();
    }

    fn carry_out_hand_overs(&mut self) {
        self.transcript();
        for action in std::mem::take(&mut self.actions) {
            if let Action::Propose(command @ Command::HandOver { file, .. }) = action {
                self.commit(command);
                self.log.current(file).into_iter().for_each(|lease| drop(self.release(lease, 16)));
            }
        }
    }
}

#[test]
fn flipping_a_width_moves_a_tokens_leases_at_a_bounded_rate_and_delays_no_other_token() {
    let mut leader = Leader::new();
    let files: Vec<_> = (0..200).map(|nth| leader.open_file(&format!("/hog/{nth}"), 1)).collect();
    let other = leader.open_file("/other/file", 2);
    for width in [16, 1].repeat(10) {
        leader.fit("/hog", width, &files);
        leader.now = leader.now + Duration::from_secs(1);
    }
    assert!(leader.log.lease_move_count() <= 256 + 10 * 20, "{} moves", leader.log.lease_move_count());
    assert!(files.iter().all(|file| leader.log.width(*file) == 1), "a maximum had to wait");

    leader.fit("/hog", 16, &files);
    leader.fit("/other", 16, &[other]);
    assert_eq!(leader.log.width(other), 16);
}

#[test]
fn a_token_that_has_used_its_allowance_is_granted_only_the_leases_that_it_needs() {
    let Leader { mut manager, now, .. } = Leader::new();
    let mut grant = |token, now| manager.leases_to_grant(token, 1, 16, now);
    let counts: Vec<_> = (0..100).map(|_| grant(Some(TokenId(1)), now)).collect();
    assert_eq!(counts, [[16].repeat(17), [1].repeat(83)].concat());
    assert_eq!([grant(Some(TokenId(2)), now), grant(None, now)], [16, 16]);
    assert_eq!(grant(Some(TokenId(1)), now + Duration::from_millis(1500)), 16);
}
