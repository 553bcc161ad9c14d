use tallyfs_model::damaged_ends::Disk::*;
use tallyfs_model::damaged_ends::{Shortcut, ends_without_the_frame, hiding_histories};

#[test]
fn a_denial_beside_lasting_damage_hides_no_frame_after_two_harms() {
    assert_eq!(hiding_histories(None), Vec::<[_; 3]>::new());
}

#[test]
fn an_unreadable_or_late_disk_that_counted_would_hide_a_frame() {
    assert!(
        hiding_histories(Some(Shortcut::CountUnreadable)).contains(&[FreshImage, FreshImage, Unreadable])
    );
    assert!(hiding_histories(Some(Shortcut::CountLateAsDestroyed)).contains(&[FreshImage, Erased, Late]));
}

#[test]
fn one_sound_denial_ends_a_chunk_beside_any_lasting_damage_and_a_known_image_does_not() {
    let harms = [Rotten, Erased, KnownImage];
    for (one, other) in harms.into_iter().flat_map(|one| harms.map(|other| (one, other))) {
        assert!(ends_without_the_frame([NeverHadIt, one, other], None), "{one:?}, {other:?}");
        assert!(!ends_without_the_frame([KnownImage, one, other], None), "{one:?}, {other:?}");
    }
}
