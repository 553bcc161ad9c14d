//! A slip of the hand destroys no data, and gives away no secret.

use std::fs;

use protocol::{Fingerprint, Secret, Token, TokenId, TokenKey};

use crate::harness::{Cluster, eventually, tallyfs};

/// Makes a file of 45 records: ten in each of four finished chunks, and five in the open one.
fn fill(cluster: &Cluster, path: &str) {
    cluster.tallyfs(&format!("append {path}")).feed(("x".repeat(100_000) + "\n").repeat(45)).ok();
    let stat = || cluster.tallyfs(&format!("stat {path} --json")).run().json();
    eventually("the coordinator knows of every record", || (stat()["records"] == 45).then_some(()));
}

fn record_count(cluster: &Cluster, path: &str) -> usize {
    cluster.tallyfs(&format!("cat {path}")).run().ok().lines().count()
}

#[test]
fn a_time_or_a_size_to_keep_needs_its_unit() {
    for arguments in [
        "retention /logs --age 7",
        "retention /logs --age 0",
        "retention /logs --size 7",
        "trim /log --age 7",
        "trim /log --size 7",
        "repair limit 50",
        "server maintain a:1 --for 2",
        "token create --rights read --expires 30",
        "init --repair-delay 5",
        "status --timeout 1.5",
    ] {
        tallyfs(&format!("{arguments} --cluster 127.0.0.1:1")).run().fails(2, "with its unit");
    }
}

#[test]
fn trim_and_retention_say_what_would_go_and_drop_just_that_once_agreed() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    ["/logs/a", "/logs/b", "/logs/kept"].iter().for_each(|path| fill(&cluster, path));
    run("retention /logs/kept --forever").ok();

    run("trim /logs/a --before 2MiB").fails(2, "drops 20 records (1.9 MiB) of 1 file").fails(2, "--yes");
    run("retention /logs --size 1MB").fails(2, "drops 60 records (5.7 MiB) of 2 files");
    run("retention /logs --age 7d").fails(2, "the last 7days. That drops nothing now");
    assert_eq!(run("retention /logs").ok(), "/logs keeps everything\n");
    assert_eq!(record_count(&cluster, "/logs/a"), 45);

    run("trim /logs/a --before 2MiB --yes").fails(0, "drops 20 records");
    assert_eq!(record_count(&cluster, "/logs/a"), 25);
    run("retention /logs --size 1MB --yes").fails(0, "drops 40 records");
    eventually("the rule is applied", || (run("stat /logs/b --json").json()["start"] != 0).then_some(()));
    assert_eq!(["/logs/a", "/logs/b", "/logs/kept"].map(|path| record_count(&cluster, path)), [15, 15, 45]);
    run("retention /logs/kept --clear").fails(2, "drops 30 records");
}

#[test]
fn a_file_is_not_put_under_a_rule_that_would_cut_it_without_asking() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    fill(&cluster, "/archive/big");
    cluster.tallyfs("append /small").feed("one\n").ok();
    run("mkdir /short").ok();
    run("retention /short --size 1MB --yes").ok();

    run("mv /small /short").ok();
    run("mv /archive/big /short")
        .fails(2, "/short/big would keep the newest 976.6 KiB. That drops 30 records");
    run("mv /archive /short").fails(2, "drops 30 records");
    run("rm /archive/big").ok();
    run("undelete /archive/big --to /short/new/big").fails(2, "drops 30 records");
    run("undelete /archive/big").ok();
    assert_eq!(record_count(&cluster, "/archive/big"), 45);
    run("mv /archive/big /short --yes").ok();
}

#[test]
fn undelete_asks_if_less_would_be_kept_than_before_even_if_nothing_goes_at_once() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    cluster.tallyfs("append /logs/file").feed("one\n").ok();
    run("mkdir /short").ok();
    run("retention /short --age 1h --yes").ok();
    run("retention /logs --age 2h --yes").ok();

    run("rm /logs/file").ok();
    run("undelete /logs/file --to /short/file").fails(2, "would keep only the last 1h");
    run("undelete /logs/file").ok();
    run("rm /logs/file").ok();
    run("retention /logs --age 1h --yes").ok();
    run("undelete /logs/file").fails(2, "would keep only the last 1h");
    run("undelete /logs/file --yes").ok();
}

#[test]
fn a_move_asks_about_records_that_a_rule_drops_only_when_the_lease_ends() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    run("mkdir /short").ok();
    run("retention /short --size 400KB --yes").ok();
    cluster.tallyfs("append /log").feed(("x".repeat(100_000) + "\n").repeat(15)).ok();
    run("mv /log /short").fails(2, " 10 records");
}

#[test]
fn a_move_under_a_rule_on_size_asks_if_the_latest_appends_cannot_be_counted() {
    let mut cluster = Cluster::small();
    cluster.tallyfs("mkdir /short").run().ok();
    cluster.tallyfs("retention /short --size 1MB --yes").run().ok();
    cluster.tallyfs("append /log").feed("one\n").ok();
    // Node 0 is the coordinator.
    cluster.kill_together(&[1, 2, 3]);
    cluster.tallyfs("mv /log /short").run().fails(2, "couldn't be counted");
}

#[test]
fn a_path_that_ends_with_a_slash_is_never_taken_for_a_file() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    for path in ["/a", "/b", "/dir/c"] {
        cluster.tallyfs(&format!("append {path}")).feed(format!("{path}\n")).ok();
    }
    run("mv /a /missing/").fails(1, "there is no directory /missing");
    run("mv /a /b/").fails(1, "/b is not a directory");
    run("mv /dir /renamed/").ok();
    run("mv /a /renamed/").ok();
    run("rm /b").ok();
    run("undelete /b --to /saved/").ok();
    assert_eq!(
        ["cat /renamed/a", "cat /saved/b", "cat /renamed/c"].map(|it| run(it).ok()),
        ["/a\n", "/b\n", "/dir/c\n"]
    );
}

#[test]
fn nothing_leaves_the_trash_for_good_without_asking() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    cluster.tallyfs("append /replaced").feed("old\n").ok();
    cluster.tallyfs("append /new").feed("new\n").ok();
    run("mv /new /replaced").ok();
    run("trash empty").fails(2, "/replaced");
    run("rm --purge --force /replaced").fails(2, "--yes");
    run("undelete /replaced --to /old").ok();
    assert_eq!([run("cat /old").ok(), run("cat /replaced").ok()], ["old\n", "new\n"]);
}

/// Runs a command, and rotates another file into the name `/queue` while it asks. Neither file may lose anything.
fn assert_rotation_is_noticed(cluster: &Cluster, command: &str) {
    let run = |arguments| cluster.tallyfs(arguments).run();
    let rotate = || {
        run("mv /queue /queue.1").ok();
        fill(cluster, "/queue");
    };
    cluster.tallyfs(command).agree_after(rotate).fails(1, "/queue has been replaced");
    assert_eq!(["/queue", "/queue.1"].map(|path| record_count(cluster, path)), [45, 45]);
    assert_eq!(run("retention /queue").ok(), "/queue keeps everything\n");
}

#[test]
fn a_trim_spares_a_file_that_takes_the_name_while_it_asks() {
    let cluster = Cluster::small();
    let cursor = format!("--cursor {}/cursor", cluster.dir.path().display());
    fill(&cluster, "/queue");
    cluster.tallyfs(&format!("cat /queue {cursor}")).run().ok();
    for keep in [&cursor, "--before 2MiB", "--size 1MB"] {
        assert_rotation_is_noticed(&cluster, &format!("trim /queue {keep}"));
    }
}

#[test]
fn a_retention_rule_spares_a_file_that_takes_the_name_while_it_asks() {
    let cluster = Cluster::small();
    fill(&cluster, "/queue");
    assert_rotation_is_noticed(&cluster, "retention /queue --size 1MB");
}

#[test]
fn a_purge_spares_a_file_that_takes_the_name_while_it_asks() {
    let cluster = Cluster::small();
    fill(&cluster, "/queue");
    assert_rotation_is_noticed(&cluster, "rm --purge /queue");
}

#[test]
fn a_move_spares_a_file_that_takes_either_name_while_it_asks() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    fill(&cluster, "/queue");
    cluster.tallyfs("append /short/queue").feed("old\n").ok();
    run("retention /short --size 1MB --yes").ok();
    assert_rotation_is_noticed(&cluster, "mv /queue /short");

    let rotate = || {
        run("mv /short/queue /short/queue.1").ok();
        cluster.tallyfs("append /short/queue").feed("new\n").ok();
    };
    cluster.tallyfs("mv /queue /short").agree_after(rotate).fails(1, "/short/queue has been replaced");
    assert_eq!(run("cat /short/queue").ok(), "new\n");
}

#[test]
fn the_trash_keeps_what_is_removed_while_a_command_asks() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    let make_and_remove = || {
        fill(&cluster, "/queue");
        run("rm /queue").ok();
    };
    make_and_remove();
    for command in ["trash empty", "rm --purge --force /queue"] {
        cluster.tallyfs(command).agree_after(make_and_remove).ok();
        assert_eq!(run("trash list --json").json().as_array().unwrap().len(), 1);
    }
    run("mkdir /short").ok();
    run("retention /short --size 1MB --yes").ok();
    let undelete = cluster.tallyfs("undelete /queue --to /short/queue");
    undelete.agree_after(make_and_remove).fails(1, "/queue has been replaced");
    run("undelete /queue").ok();
    assert_eq!(record_count(&cluster, "/queue"), 45);
}

#[test]
fn a_local_file_that_holds_something_else_is_not_replaced() {
    let (cluster, dir) = (Cluster::small(), tempfile::tempdir().unwrap());
    let precious = dir.path().join("cluster.json");
    fs::write(&precious, "precious").unwrap();
    cluster.tallyfs(&format!("backup {}", precious.display())).run().fails(1, "isn't a backup");
    tallyfs(&format!("dev --dir {}", dir.path().display())).run().fails(1, "would be replaced");
    assert_eq!(fs::read(&precious).unwrap(), b"precious");

    let backup = format!("backup {}/nightly", dir.path().display());
    cluster.tallyfs(&backup).run().ok();
    cluster.tallyfs(&backup).run().ok();
}

#[test]
fn a_secret_in_the_wrong_place_is_not_quoted_back() {
    let key = TokenKey { id: TokenId(7), secret: Secret::draw(runtime::random) };
    let token = Token { key, authority: Fingerprint::of(b"any") }.reveal();
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("file").display().to_string();
    fs::write(&file, &token).unwrap();
    let pem = tls::Authority::generate().unwrap().to_pem();
    let secrets = [&token[15..45], pem.lines().nth(1).unwrap()];
    for invocation in [
        tallyfs(&format!("ls --token-file {token}")),
        tallyfs(&format!("ls --credentials {token}")),
        tallyfs(&format!("ls --cluster {token}")),
        tallyfs(&format!("ls {token}")),
        tallyfs(&format!("tail /log --cursor {file}")),
        tallyfs(&format!("gateway --config {file}")),
        tallyfs(&format!("gateway --log-format json --credentials {token}")),
        tallyfs("ls").env("TALLYFS_TOKEN_FILE", &token),
        tallyfs("ls").env("TALLYFS_CREDENTIALS", &pem),
        tallyfs("--help").env("TALLYFS_TOKEN_FILE", &token).env("TALLYFS_CREDENTIALS", &pem),
    ] {
        let ended = invocation.run();
        let said = String::from_utf8(ended.stdout).unwrap() + &ended.stderr;
        assert!(!said.is_empty() && !secrets.iter().any(|secret| said.contains(secret)), "{said}");
    }
}

#[test]
fn a_disk_that_is_not_mounted_is_not_taken_for_a_new_one() {
    let root = tempfile::tempdir().unwrap();
    let (fstab, mount_point) = (root.path().join("fstab"), root.path().join("disk1"));
    fs::create_dir(&mount_point).unwrap();
    fs::write(&fstab, format!("# Disks\nLABEL=one {}/ ext4 nofail 0 2\n", mount_point.display())).unwrap();
    for dir in [mount_point.clone(), mount_point.join("data")] {
        let arguments =
            format!("chunkserver --listen 127.0.0.1:0 --cluster 127.0.0.1:1 --dir {}", dir.display());
        let server = tallyfs(&arguments).env("LIBMOUNT_FSTAB", fstab.to_str().unwrap());
        server.run().fails(1, "nothing is mounted at");
        assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0);
    }
}
