use tallyfs_model::absences::Rule::*;

#[test]
fn with_one_old_image_four_members_lose_nothing_by_going_on() {
    assert_eq!(HearThePanel.losses(1, 2), []);
}

#[test]
fn each_rule_loses_an_entry_that_the_wait_keeps_once_there_are_enough_old_images() {
    for (rule, safe, too_many) in [
        (HearThePanel, (1, 1), (2, 0)),
        (WitnessWhatThreeHold, (2, 1), (3, 0)),
        (WitnessEverything, (4, 1), (2, 2)),
    ] {
        assert_eq!(rule.losses(safe.0, safe.1), [], "{rule:?}");
        assert_ne!(rule.losses(too_many.0, too_many.1), [], "{rule:?}");
    }
}
