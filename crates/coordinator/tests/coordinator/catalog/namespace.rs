use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::namespace::List;
use tallyfs_coordinator::catalog::Housekeeping;

use super::*;
use protocol::Version;
use tallyfs_coordinator::catalog::Stage;

#[test]
fn creating_a_file_makes_the_directories_above_it_and_is_safe_to_repeat() {
    let mut log = Log::new(0, 1);
    let file = log.create("/queues/web/clicks");
    assert_eq!(log.create("/queues/web/clicks"), file);
    assert_eq!(log.stat(&path("/queues/web")).unwrap().file, None);
    assert_eq!(log.path_of(file), "/queues/web/clicks");

    let mut create = |name| log.try_create(name);
    assert_eq!(create("/queues"), Err(Refusal::IsADirectory(path("/queues"))));
    assert_eq!(create("/"), Err(Refusal::IsADirectory(path("/"))));
    assert_eq!(create("/queues/web/clicks/a/b"), Err(Refusal::NotADirectory(path("/queues/web/clicks"))));
}

#[test]
fn a_late_retry_of_a_creation_does_not_bring_a_removed_file_back() {
    let mut log = Log::new(0, 1);
    let create = Command::Create(Creation::regardless(Nonce(u64::MAX)), path("/file"));
    let first = log.apply(create.clone());
    log.remove("/file", false).unwrap();
    assert_eq!(log.apply(create), first);
    assert_eq!(log.resolve(&path("/file")), Err(Refusal::NotFound(path("/file"))));
}

#[test]
fn a_file_keeps_its_id_and_its_lease_when_its_directory_moves() {
    let mut log = Log::new(3, 3);
    let file = log.create("/old/file");
    let lease = log.grant(file);
    log.rename("/old", "/new", false).unwrap();
    assert_eq!(log.resolve(&path("/new/file")), Ok(file));
    assert_eq!(log.resolve(&path("/old")), Err(Refusal::NotFound(path("/old"))));
    assert!(log.lease(lease).unwrap().stage.is_open());
}

#[test]
fn a_refused_rename_changes_nothing() {
    let mut log = Log::new(0, 1);
    let files = ["/a/file", "/b/file"].map(|name| log.create(name));
    assert!(matches!(log.rename("/a", "/a/under", true), Err(Refusal::Invalid(_))));
    assert!(matches!(log.rename("/", "/root", true), Err(Refusal::Invalid(_))));
    assert_eq!(log.rename("/a/file", "/b/file", false), Err(Refusal::Exists(path("/b/file"))));
    assert_eq!(log.rename("/a/file", "/b", true), Err(Refusal::IsADirectory(path("/b"))));
    assert_eq!(log.rename("/a", "/b/file", true), Err(Refusal::NotADirectory(path("/b/file"))));
    assert_eq!(log.rename("/a/file", "/c/file", true), Err(Refusal::NotFound(path("/c"))));
    assert_eq!(files.map(|file| log.path_of(file)), ["/a/file", "/b/file"]);
    assert_eq!(log.trash().count(), 0);
}

#[test]
fn a_replaced_file_goes_to_the_trash_and_the_rename_waits_for_its_lease_to_end() {
    let mut log = Log::new(3, 3);
    let (old, new) = (log.create("/live"), log.create("/staged"));
    let lease = log.grant(old);
    assert_eq!(log.rename("/staged", "/live", true), Ok(Answer::Done));
    assert_eq!(log.leased_file_removed_from(&path("/live")), Some(old));
    assert_eq!(log.resolve(&path("/live")), Ok(new));
    assert_eq!(log.trash().map(|(_, id)| id).collect::<Vec<_>>(), [old]);
    assert!(!log.lease(lease).unwrap().stage.is_open());
}

#[test]
fn removing_a_directory_ends_the_leases_under_it_and_no_others() {
    let mut log = Log::new(3, 3);
    let [under, beside, unleased] =
        ["/dir/deep/file", "/dir2/file", "/dir/idle"].map(|name| log.create(name));
    let [ended, spared] = [under, beside].map(|file| log.grant(file));
    assert_eq!(log.remove("/dir", false), Err(Refusal::NotEmpty(path("/dir"))));
    assert_eq!(log.remove("/dir", true), Ok(Answer::Done));
    assert!(!log.lease(ended).unwrap().stage.is_open());
    let awaited = ["/", "/dir", "/dir/deep/file", "/dir/idle", "/di", "/dir2"];
    let expected = [Some(under), Some(under), Some(under), None, None, None];
    assert_eq!(awaited.map(|name| log.leased_file_removed_from(&path(name))), expected);
    assert!(log.lease(spared).unwrap().stage.is_open());
    assert_eq!(
        log.apply(Command::Grant { file: unleased, past: Version(0), terms: vec![terms([0, 1, 2])] }),
        Err(Refusal::Removed)
    );
    assert_ne!(log.create("/dir/deep/file"), under, "a file id was reused");
}

#[test]
fn a_big_directorys_leases_end_a_few_at_a_time_and_none_is_left_out() {
    let mut log = Log::new(3, 3);
    for name in (0..300).map(|nth| format!("/dir/{}/{nth}", nth / 100)) {
        let file = log.create(&name);
        log.grant(file);
    }
    log.remove("/dir", true).unwrap();
    assert_eq!(log.lease_counts().unsealed, 64);

    // This takes all the leases that were being ended out of the trash, and the rest mustn't wait for them.
    log.undelete("/dir/0").unwrap();
    log.purge(1000);
    while let Some(file) = log.leased_file_removed_from(&path("/dir")) {
        assert!(log.current_leases(file).count() == 1 && log.lease_counts().unsealed > 64);
        assert!(log.leases().filter(|grant| matches!(grant.stage, Stage::Ending { .. })).count() <= 2 * 64);
        log.apply(Command::Skip(log.current(file)[0])).expect("it is ending");
    }
    assert!(
        log.leases().all(|grant| grant.stage == Stage::Skipped || log.live_file(grant.lease.id.file).is_ok())
    );
    assert_eq!(log.lease_counts().open, 100 - 64);
}

#[test]
fn a_retried_removal_spares_the_file_that_has_since_taken_the_name() {
    let mut log = Log::new(0, 1);
    let node = Some(log.create("/file"));
    let remove = Command::Remove(Remove {
        nonce: Nonce(77),
        seen: UP_TO_DATE,
        path: path("/file"),
        node,
        recursive: false,
        ends_topics: false.into(),
    });
    let first_answer = log.apply(remove.clone());
    let new_file = log.create("/file");
    assert_eq!(log.apply(remove), first_answer);
    assert_eq!(log.resolve(&path("/file")), Ok(new_file));
}

#[test]
fn pages_list_each_entry_once_and_in_order() {
    let mut log = Log::new(0, 1);
    let names: Vec<_> = (0..250).map(|nth| format!("{nth:03}")).collect();
    names.iter().rev().for_each(|name| _ = log.create(&format!("/dir/{name}/inner")));
    let (mut listed, mut more) = (Vec::<String>::new(), true);
    while more {
        let page = log.list(&List { path: path("/dir"), after: listed.last().cloned() }, 50).unwrap();
        assert_eq!(page.entries.len(), 50);
        listed.extend(page.entries.into_iter().map(|entry| entry.name));
        more = page.more;
    }
    assert_eq!(listed, names);
}

#[test]
fn a_change_that_commits_after_a_rotation_spares_the_file_that_has_taken_the_name() {
    let mut log = Log::new(0, 1);
    let (node, staged) = (log.create("/file"), log.create("/staged"));
    log.rename("/file", "/file.1", false).unwrap();
    let new_file = log.create("/file");
    let (file, retention) = (path("/file"), Some(Retention::new(None, Some(1))));
    for late in [
        Command::Remove(Remove {
            nonce: Nonce(77),
            seen: UP_TO_DATE,
            path: file.clone(),
            node: Some(node),
            recursive: false,
            ends_topics: false.into(),
        }),
        Command::Rename(Rename {
            nonce: Nonce(78),
            seen: UP_TO_DATE,
            from: file.clone(),
            node,
            to: path("/to"),
            replace: None,
            ends_topics: false.into(),
        }),
        Command::Rename(Rename {
            nonce: Nonce(79),
            seen: UP_TO_DATE,
            from: path("/staged"),
            node: staged,
            to: file.clone(),
            replace: Some(node),
            ends_topics: false.into(),
        }),
        Command::Housekeeping(Housekeeping::SetRetention(SetRetention {
            path: file.clone(),
            node,
            retention,
        })),
    ] {
        assert_eq!(log.apply(late), Err(Refusal::Replaced(file.clone())));
        assert_eq!((log.resolve(&file), log.retention_of(new_file)), (Ok(new_file), None));
    }
}

#[test]
fn renames_between_the_pages_of_a_trees_files_hide_none_of_them() {
    let mut log = Log::new(3, 1);
    log.create("/outside");
    let files = ["/top/z/1", "/top/z/2", "/top/z/3"].map(|name| log.create(name));
    log.create("/top/removed");
    log.remove("/top/removed", false).unwrap();
    let node = log.resolve(&path("/top")).unwrap();
    let (mut names, mut listed, mut next) = (["/top/z", "/top/a"], Vec::new(), Some(FileId(0)));
    while let Some(from) = next {
        let list = protocol::messages::namespace::ListFiles { path: path("/top"), node, from };
        let page = log.list_files(&list, 1).unwrap();
        assert!(page.files.iter().all(|(id, path)| log.resolve(path) == Ok(*id)));
        listed.extend(page.files.iter().map(|(id, _)| *id));
        next = page.next;
        log.rename(names[0], names[1], false).unwrap();
        names.reverse();
    }
    assert_eq!(listed, files);
}
