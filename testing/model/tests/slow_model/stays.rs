use tallyfs_model::stays::Breach::*;
use tallyfs_model::stays::Renewer::*;
use tallyfs_model::stays::Scope;

#[test]
fn no_leader_goes_on_past_a_live_lease() {
    for renewer in [Stays, EarlierLeader] {
        println!("{renewer:?}: {} states", Scope { renewer, stay_ticks: 1, breach: None }.explore().unwrap());
    }
}

#[test]
fn every_breach_leaves_a_lease_live() {
    let of_both = [TakeOneStay, AskOneMember, ForgetAtARestart];
    let of_stays =
        [ReviveALapsedLease, RecallAtOnce, RecallFromOneMember, TakeALateRound, TakeEachAnswerAsOfItsOwnTime];
    let of_stays = of_stays.into_iter().chain(of_both).map(|breach| (Stays, breach));
    for (renewer, breach) in of_stays.chain(of_both.map(|breach| (EarlierLeader, breach))) {
        // A lease of three ticks is too short for a round to be any later than one tick, and still renew it.
        let stay_ticks = u8::from(breach != TakeALateRound);
        let scope = Scope { renewer, stay_ticks, breach: Some(breach) };
        assert_eq!(scope.explore(), Err("no lease is live once a leader has gone on past it"), "{scope:?}");
    }
}
