//! Finding the coordinators' leader.

use protocol::Refusal;
use tallyfs_rpc::{CallError, Coordinators, Identity};

use crate::node::{A_WHILE, Echo, Node, TIMEOUT};

on_both_networks! {
    async fn one_live_follower_is_enough_to_find_the_leader(leader) {
        let follower = Node::start(leader.listen).await;
        for (hint, members) in [(Some(leader.addr.clone()), vec![]), (None, vec![leader.addr.clone()])] {
            *follower.service.refusal.lock() = Some(Refusal::NotLeader { leader: hint, members });
            let coordinators = Coordinators::new(vec![leader.dead_addr(), follower.addr.clone()], Identity::client());
            assert_eq!(coordinators.call(&Echo(1), TIMEOUT).await, Ok(1));
            assert_eq!(coordinators.likely_leader(), leader.addr);
        }
    }

    async fn a_member_that_answered_is_more_telling_than_one_out_of_reach(node) {
        let refusal = Refusal::NotLeader { leader: None, members: vec![node.dead_addr()] };
        *node.service.refusal.lock() = Some(refusal.clone());
        let coordinators = Coordinators::new(vec![node.addr.clone()], Identity::client());
        assert_eq!(coordinators.call(&Echo(1), A_WHILE).await, Err(CallError::Refused(refusal)));
    }
}
