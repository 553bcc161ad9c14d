//! The trash counts as stored data in every command.

use crate::harness::{Cluster, eventually};

#[test]
fn a_purge_reaches_a_file_that_was_removed_with_its_directory() {
    let cluster = Cluster::small();
    for name in ["a", "b", "kept"] {
        cluster.tallyfs(&format!("append /users/{name}")).feed("one\n").ok();
    }
    cluster.tallyfs("rm -r /users").run().ok();
    for (purge, path) in [("rm -f --purge", "/users/a"), ("trash empty", "/users/b")] {
        cluster.tallyfs(&format!("{purge} {path} --yes")).run().ok();
        cluster.tallyfs(&format!("undelete {path}")).run().fails(1, "isn't in the trash");
    }
    cluster.tallyfs("undelete /users").run().ok();
    assert_eq!(cluster.tallyfs("cat /users/kept").run().ok(), "one\n");
}

#[test]
fn du_counts_what_was_removed_with_a_directory_above() {
    let cluster = Cluster::small();
    cluster.tallyfs("append /d/sub/old/file").feed("one\n").ok();
    for command in ["rm -r /d", "mkdir /d/sub/old", "mkdir /d/sub/other"] {
        cluster.tallyfs(command).run().ok();
    }
    let has_trash = |path: &str| {
        let rows = cluster.tallyfs(&format!("du {path} --json")).run().json();
        Vec::from_iter(rows.as_array().unwrap().iter().map(|row| row["trash_bytes"] != 0))
    };
    eventually("the record is counted", || has_trash("/d")[0].then_some(()));
    assert_eq!(has_trash("/d/sub"), [true, true, false]);
    assert_eq!(has_trash("/d"), [true, true]);
}

#[test]
fn fsck_finds_no_problem_just_after_an_open_file_is_removed() {
    let cluster = Cluster::small();
    for _ in 0..5 {
        cluster.tallyfs("append /open").feed("one\n").ok();
        cluster.tallyfs("rm /open").run().ok();
        cluster.tallyfs("fsck").run().ok();
    }
}

#[test]
fn fsck_names_a_file_in_the_trash_whose_chunks_are_out_of_reach() {
    let mut cluster = Cluster::small();
    cluster.tallyfs("append /logs/old").feed("one\n").ok();
    cluster.tallyfs("rm -r /logs").run().ok();
    eventually("the trash is whole", || (cluster.tallyfs("fsck").run().code == Some(0)).then_some(()));
    cluster.kill_together(&[1, 2, 3]);
    let checked =
        eventually("fsck fails", || Some(cluster.tallyfs("fsck").run()).filter(|it| it.code == Some(3)));
    assert!(String::from_utf8_lossy(&checked.stdout).contains("/logs/old"));
}

#[test]
fn fsck_reads_the_files_in_the_trash_until_they_are_purged() {
    let cluster = Cluster::small();
    for path in ["/logs/old", "/other/old"] {
        cluster.tallyfs(&format!("append {path}")).feed("one\n").ok();
    }
    for command in ["rm -r /logs", "rm /other/old"] {
        cluster.tallyfs(command).run().ok();
    }
    let clean = eventually("it is whole", || {
        Some(cluster.tallyfs("fsck --json").run()).filter(|it| it.code == Some(0))
    });
    assert_eq!(clean.json()["replicas"], 6);
    assert_eq!(cluster.tallyfs("fsck /other --json").run().json()["replicas"], 3);
    cluster.tallyfs("trash empty /logs --yes").run().ok();
    assert_eq!(cluster.tallyfs("fsck --json").run().json()["replicas"], 3);
}

#[test]
fn what_a_snapshot_keeps_of_a_purged_file_is_not_called_trash() {
    let cluster = Cluster::small();
    cluster.tallyfs("append /logs/old").feed("one\n").ok();
    for command in ["snapshot create /logs nightly", "rm --purge --yes /logs/old"] {
        cluster.tallyfs(command).run().ok();
    }
    eventually("the bytes are the snapshot's", || {
        let usage = &cluster.tallyfs("du -s /logs --json").run().json()[0];
        (usage["trash_bytes"] == 0 && usage["held_bytes"].as_u64().unwrap() > 0).then_some(())
    });
}
