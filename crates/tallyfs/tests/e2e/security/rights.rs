//! What a valid token's rights, path and quotas let its commands do.

use protocol::Version;
use protocol::messages::layout::AwaitLease;

use super::{FILE, Secured};
use crate::harness::eventually;

#[test]
fn a_token_has_its_rights_under_its_path_and_no_others() {
    let secured = Secured::start();
    let [read, append, admin] =
        ["read", "append", "admin"].map(|it| secured.token(&format!("--rights {it} --path /logs")));
    secured.as_operator("mkdir /logs2").ok();
    for (command, allowed) in [
        ("append /logs/new", &[append, admin][..]),
        ("cat /logs/web", &[read, admin]),
        ("tail /logs/web", &[read, admin]),
        ("stat /logs/web", &[read, append, admin]),
        ("ls /logs", &[read, admin]),
        ("mkdir /logs/old", &[append, admin]),
        ("mv /logs/new /logs/old/new", &[admin]),
        ("retention /logs --age 1h --yes", &[admin]),
        ("width /logs/web", &[read, append, admin]),
        ("width /logs --max 4", &[admin]),
        ("width /logs2 --max 4", &[]),
        ("rm /logs/old/new", &[admin]),
        ("undelete /logs/old/new", &[admin]),
        ("append /logs2/new", &[]),
        ("mv /logs/web /logs2/web", &[]),
        ("mv /logs2 /logs/2", &[]),
        ("ls /", &[]),
        ("trash empty --yes", &[]),
        ("status", &[]),
        ("token create --rights read --path /logs", &[]),
    ] {
        for token in [read, append, admin] {
            let ended = secured.run(&token, command).feed("record\n");
            if allowed.contains(&token) { drop(ended.ok()) } else { drop(ended.fails(1, "doesn't allow")) }
        }
    }
}

#[test]
fn a_token_that_reaches_a_quota_is_told_which_and_an_operator_can_raise_it() {
    let secured = Secured::start();
    let (hog, other) = (secured.token("--rights admin --path /hog"), secured.token("--rights append"));
    secured.as_operator("quota --names-per-token 3 --leases-per-token 0").ok();
    secured.run(&hog, "mkdir /hog/a/b").run().ok();
    secured.run(&hog, "mkdir /hog/c").run().fails(1, "quota of 3 names");
    secured.run(&hog, "append /hog/c").feed("x\n").fails(1, "quota of 3 names");
    secured.run(&hog, "quota --names-per-token 4").run().fails(1, "doesn't allow");
    secured.run(&other, "mkdir /other").run().ok();

    let report = secured.as_operator("quota --names-per-token 4 --json").json();
    assert_eq!(report["names"]["top_tokens"][0]["id"], hog.key.id.to_string());
    let client = secured.client(&hog);
    let file = secured.tokio.block_on(client.open("/hog/c", true)).unwrap().file;
    let refusal = secured.tokio.block_on(client.call(&AwaitLease { file, past: Version(0) })).unwrap_err();
    assert!(refusal.to_string().contains("quota of 0 leases"), "{refusal}");
    secured.as_operator("quota --leases-per-token 1").ok();
    secured.run(&hog, "append /hog/c").feed("x\n").ok();
}

#[test]
fn a_file_is_only_as_wide_as_its_writers_token_may_have_leases() {
    let secured = Secured::start();
    let token = secured.token("--rights admin --path /wide");
    secured.as_operator("quota --leases-per-token 2").ok();
    secured.run(&token, "mkdir /wide").run().ok();
    secured.run(&token, "width /wide --min 4").run().ok();
    for _ in 0..8 {
        secured.run(&token, "append /wide/web").feed("x\n").ok();
    }
    assert_eq!(secured.run(&token, "width /wide/web --json").run().json()["width"], 2);
    assert_eq!(secured.run(&token, "cat /wide/web").run().ok(), "x\n".repeat(8));
}

#[test]
fn fsck_reads_the_trash_only_for_a_token_that_may_undelete() {
    let secured = Secured::start();
    secured.as_operator(&format!("rm {FILE}")).ok();
    for (rights, replicas) in [("admin", 3), ("read", 0)] {
        let token = secured.token(&format!("--rights {rights} --path /logs"));
        let check = || Some(secured.run(&token, "fsck /logs --json").run()).filter(|it| it.code == Some(0));
        assert_eq!(eventually("the file is sealed", check).json()["replicas"], replicas);
    }
}

#[test]
fn a_snapshots_file_that_has_left_a_tokens_path_is_refused_to_it() {
    let secured = Secured::start();
    let token = secured.token("--rights read --path /logs");
    secured.as_operator("snapshot create /logs nightly").ok();
    let read = |command| secured.run(&token, &format!("{command} {FILE} --snapshot nightly")).run();
    assert_eq!(read("cat").ok(), "first\n");
    secured.as_operator(&format!("mv {FILE} /elsewhere")).ok();
    for command in ["cat", "cat --order number", "cat --since 1h", "tail"] {
        read(command).fails(1, "doesn't allow");
    }
}

#[test]
fn du_counts_what_was_removed_with_a_directory_above_for_any_token() {
    let secured = Secured::start();
    secured.run(&secured.token("--rights append"), "append /d/sub/file").feed("one\n").ok();
    secured.as_operator("rm -r /d").ok();
    secured.as_operator("mkdir /d/sub").ok();
    let has_trash = |du: crate::harness::Ended| du.json()[0]["trash_bytes"] != 0;
    eventually("it is counted", || has_trash(secured.as_operator("du /d/sub --json")).then_some(()));
    let token = secured.token("--rights read --path /d/sub");
    assert!(has_trash(secured.run(&token, "du /d/sub --json").run()));
}
