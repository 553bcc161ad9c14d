//! What a client can make the catalog hold: how long a path, and how many names, leases and answers.

use proptest::prelude::*;
use protocol::messages::housekeeping::Keep;
use protocol::messages::quotas::{Resource, SetQuota};
use protocol::messages::tokens::CreateToken;
use protocol::wire::MAX_MESSAGE_BYTES;
use protocol::{Fingerprint, MAX_PATH_BYTES, Rights, TokenId, Version};
use tallyfs_coordinator::catalog::{Housekeeping, MAX_LEASES_PER_SERVER, MAX_PATH_DEPTH, ROOT};

use super::*;

const HOG: TokenId = TokenId(1);
const OTHER: TokenId = TokenId(2);

impl Log {
    pub fn create_by(&mut self, token: TokenId, name: &str) -> Result<Answer, Refusal> {
        self.apply(Command::Create(Creation::regardless(Nonce(self.entries)), path(name)).by(Some(token)))
    }

    pub fn set_quota(&mut self, resource: Resource, cluster: u64, per_token: u64) {
        let (cluster, per_token) = (Some(cluster), Some(per_token));
        self.apply(Command::SetQuota(SetQuota { resource, cluster, per_token })).unwrap();
    }

    /// The node and all under it.
    pub fn walk(&self, id: FileId) -> Vec<FileId> {
        self.children(id, None).flat_map(|child| self.walk(child)).chain([id]).collect()
    }
}

#[track_caller]
fn refused(answer: Result<Answer, Refusal>, words: &str) {
    assert!(answer.as_ref().is_err_and(|refusal| refusal.to_string().contains(words)), "{answer:?}");
}

fn long_names(count: usize) -> String {
    format!("/{}", "x".repeat(255)).repeat(count)
}

#[test]
fn a_path_that_is_too_deep_makes_no_directories() {
    let mut log = Log::new(0, 1);
    refused(log.try_create(&"/a".repeat(MAX_PATH_DEPTH + 1)), "64 names deep");
    assert_eq!(log.walk(ROOT), [ROOT]);
    log.create(&"/a".repeat(MAX_PATH_DEPTH));
}

#[test]
fn neither_a_move_nor_an_undelete_makes_a_path_too_long() {
    let mut log = Log::new(0, 1);
    let longest = format!("/a{}/{}", long_names(15), "y".repeat(253));
    assert_eq!(longest.len(), MAX_PATH_BYTES);
    let file = log.create(&longest);
    refused(log.rename("/a", "/ab", false), "at most 4096 bytes");
    log.rename("/a", "/b", false).unwrap();

    log.remove("/b", true).unwrap();
    let node = log.find_in_trash(&path("/b")).unwrap();
    let undelete =
        Housekeeping::Undelete { nonce: Nonce(log.entries), seen: UP_TO_DATE, node, to: path("/new/b") };
    refused(log.apply_housekeeping(undelete), "at most 4096 bytes");
    assert_eq!(log.walk(ROOT), [ROOT]);
    log.undelete("/b").unwrap();

    log.remove(&log.path_of(file), false).unwrap();
    log.rename("/b", "/ab", false).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_move_is_refused_exactly_when_a_walk_finds_a_path_over_a_limit(
        steps in prop::collection::vec((0..8_u8, any::<[prop::sample::Index; 2]>(), 1..30_usize, 0..250_usize), 0..80),
    ) {
        let mut log = Log::new(0, 1);
        for (action, places, depth, name_bytes) in steps {
            let nodes = log.walk(ROOT);
            let [from, above] = places.map(|place| *place.get(&nodes));
            let to = format!("{}/{}", log.path_of(above).trim_end_matches('/'), log.entries);
            let Ok(to) = to.parse::<FilePath>() else { continue };
            match action {
                0..4 => {
                    let deeper = format!("{to}{}", format!("/d{}", "x".repeat(name_bytes)).repeat(depth));
                    let make = |path| log.apply(Command::MakeDirectory(Creation::regardless(Nonce(log.entries)), path));
                    let _ = deeper.parse().map(make);
                }
                4 => _ = log.remove(&log.path_of(from), true),
                _ if log.is_within(above, from) => {}
                _ => {
                    let old = log.path_of(from);
                    let fits = |id| {
                        let moved = format!("{to}{}", &log.path_of(id)[old.len()..]);
                        moved.len() <= MAX_PATH_BYTES && moved.matches('/').count() <= MAX_PATH_DEPTH
                    };
                    let all_fit = log.walk(from).into_iter().all(fits);
                    prop_assert_eq!(log.rename(&old, to.as_str(), false).is_ok(), all_fit);
                }
            }
        }
    }
}

#[test]
fn a_token_gets_only_its_share_of_names_and_the_trash_counts_until_it_is_emptied() {
    let mut log = Log::new(0, 1);
    log.set_quota(Resource::Names, 5, 3);
    log.create_by(HOG, "/hog/a").unwrap();
    refused(log.create_by(HOG, "/hog/b/c"), "quota of 3 names");
    log.create_by(HOG, "/hog/b").unwrap();
    log.create_by(HOG, "/hog/b").expect("it exists already");
    log.create_by(OTHER, "/other/a").unwrap();
    refused(log.create_by(OTHER, "/other/b"), "the cluster has reached its quota of 5 names");

    log.remove("/hog/a", false).unwrap();
    refused(log.create_by(HOG, "/hog/c"), "--names-per-token");
    log.purge(100);
    log.create_by(HOG, "/hog/c").unwrap();
    assert_eq!(log.quota_report().names.top_tokens, [(HOG, 3), (OTHER, 2)]);
}

#[test]
fn a_long_path_in_the_trash_counts_for_its_length() {
    let mut log = Log::new(0, 1);
    let [first, second] = ["a", "b"].map(|name| format!("{}/{name}", long_names(10)));
    log.create_by(HOG, &first).and(log.create_by(HOG, &second)).unwrap();
    log.set_quota(Resource::Names, 100, 25);
    let mut remove = |name: &str| {
        let node = log.resolve(&path(name)).ok();
        let remove = Remove {
            nonce: Nonce(log.entries),
            seen: UP_TO_DATE,
            path: path(name),
            node,
            recursive: false,
            ends_topics: false.into(),
        };
        log.apply(Command::Remove(remove).by(Some(HOG)))
    };
    remove(&first).unwrap();
    refused(remove(&second), "quota of 25 names");
    log.purge(100);
    assert_eq!(log.quota_report().names.used, 11);
}

#[test]
fn a_token_gets_only_its_share_of_leases_and_keeps_them_through_hand_overs() {
    let mut log = Log::new(3, 3);
    log.set_quota(Resource::Leases, 10, 1);
    let [a, b, c] = ["/a", "/b", "/c"].map(|name| log.create(name));
    let grant = |file, token| {
        Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2])] }.by(Some(token))
    };
    let release = |log: &mut Log, next| {
        let progress = progress(log.current_leases(a).next().unwrap().lease.id, 0, 0);
        log.apply(Command::Release { progress, next }).unwrap();
    };
    log.apply(grant(a, HOG)).unwrap();
    release(&mut log, vec![terms([0, 1, 2])]);
    refused(log.apply(grant(b, HOG)), "quota of 1 leases");
    log.apply(grant(c, OTHER)).unwrap();
    release(&mut log, Vec::new());
    log.apply(grant(b, HOG)).unwrap();
}

#[test]
fn a_server_gets_no_more_leases_than_fit_in_a_heartbeats_reply() {
    let mut log = Log::new(6, 3);
    let mut terms_at_length = terms([0, 1, 2]);
    terms_at_length.replicas.iter_mut().for_each(|replica| replica.addr = "h".repeat(80).into());
    for nth in 0..MAX_LEASES_PER_SERVER {
        let file = log.create(&format!("/{nth}"));
        log.apply(Command::Grant { file, past: Version(0), terms: vec![terms_at_length.clone()] }).unwrap();
    }
    assert!(postcard::to_stdvec(&log.assignments(Incarnation(0))).unwrap().len() < MAX_MESSAGE_BYTES);
    let file = log.create("/another");
    refused(
        log.apply(Command::Grant { file, past: Version(0), terms: vec![terms([3, 4, 0])] }),
        "limit of 50000 leases",
    );
    log.apply(Command::Grant { file, past: Version(0), terms: vec![terms([3, 4, 5])] }).unwrap();
}

#[test]
fn one_token_cannot_fill_a_server_with_leases() {
    let mut log = Log::new(3, 3);
    log.set_width("/", 16, 16).unwrap();
    let mut grant = |token, name: &str| {
        let file = log.create(name);
        log.apply(
            Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2]); 16] }.by(Some(token)),
        )
    };
    let refusal = (0..).map(|nth| grant(HOG, &format!("/{nth}"))).find(Result::is_err).unwrap();
    refused(refusal, "limit of 50000 leases");
    (0..500).for_each(|nth| _ = grant(OTHER, &format!("/other/{nth}")).unwrap());
}

#[test]
fn a_token_gets_only_its_share_of_chunks_until_it_frees_some() {
    let mut log = Log::new(3, 3);
    log.set_quota(Resource::Chunks, 100, 3);
    let [hog, other] = [(HOG, "/hog"), (OTHER, "/other")].map(|(token, name)| {
        log.create_by(token, name).unwrap();
        log.resolve(&path(name)).unwrap()
    });
    let lease = log.grant(hog);
    log.apply(Command::Release { progress: progress(lease, 0, 3 * CHUNK), next: vec![terms([0, 1, 2])] })
        .unwrap();
    let grant = Command::Grant { file: hog, past: lease.version, terms: vec![terms([0, 1, 2])] };
    assert_eq!(log.width(hog), 0);
    refused(log.apply(grant.clone()), "--chunks-per-token");
    log.grant(other);
    assert_eq!(log.quota_report().chunks.top_tokens, [(HOG, 3)]);

    log.apply_housekeeping(Housekeeping::Trim { file: hog, keep: Keep::From(Offset(CHUNK)), chunks_max: 9 })
        .unwrap();
    log.apply(grant).unwrap();
}

#[test]
fn thousands_of_failovers_are_a_storm_however_many_leases_are_open() {
    let mut log = Log::new(3, 3);
    for nth in 0..10_000 {
        let file = log.create(&format!("/{nth}"));
        log.grant(file);
    }
    let (now, leases) = (log.uptime(), Vec::from_iter(log.leases().map(|grant| grant.lease.id)));
    for (index, &lease) in (log.entries + 1..).zip(&leases[..2000]) {
        let end = Command::End { lease, reason: Reason::LeaseUnacknowledged, suspect: None };
        log.catalog.apply(LogIndex(index), Proposal::new(SystemTime::UNIX_EPOCH, now, end)).answer.unwrap();
    }
    assert_eq!(log.excess_failovers(now), Some(2000));
    assert_eq!(log.excess_failovers(now + Duration::from_secs(31)), None);
}

#[test]
fn a_flood_of_long_answers_is_forgotten_before_another_tokens_answer() {
    let mut log = Log::new(0, 1);
    let (other, first_of_hog) = (Nonce(log.entries), Nonce(log.entries + 1));
    log.create_by(OTHER, "/file").unwrap();
    let missing = path(&long_names(16));
    for _ in 0..6000 {
        let remove = Remove {
            nonce: Nonce(log.entries),
            seen: UP_TO_DATE,
            path: missing.clone(),
            node: None,
            recursive: false,
            ends_topics: false.into(),
        };
        log.apply(Command::Remove(remove).by(Some(HOG))).unwrap_err();
    }
    assert!(log.answer_to(first_of_hog).is_none());
    assert!(log.answer_to(other).is_some());
}

/// Fills the table of answers with refusals, which these tokens ask for in turn.
fn fill_answers(log: &mut Log, tokens: std::ops::Range<u64>, count: usize, missing: &str) {
    for token in tokens.cycle().take(count) {
        let (nonce, path) = (Nonce(log.entries), path(missing));
        let remove =
            Remove { nonce, seen: UP_TO_DATE, path, node: None, recursive: false, ends_topics: false.into() };
        log.apply(Command::Remove(remove).by(Some(TokenId(token)))).unwrap_err();
    }
}

#[test]
fn a_retry_gets_its_answer_though_many_tokens_have_filled_the_table_over_the_years() {
    let mut log = Log::new(0, 1);
    fill_answers(&mut log, 10..10_010, 100_000, "/missing");
    let rotate = |number| {
        let (from, to) = (format!("/{number}"), path(&format!("/{number}.old")));
        let node = log.create(&from);
        let (nonce, seen) = (Nonce(log.entries), log.log_position().index);
        let rename =
            Rename { nonce, seen, from: path(&from), node, to, replace: None, ends_topics: false.into() };
        let rename = Command::Rename(rename).by(Some(OTHER));
        log.apply(rename.clone()).unwrap();
        rename
    };
    for retry in Vec::from_iter((0..300).map(rotate)) {
        assert_eq!(log.apply(retry), Ok(Answer::Done));
    }
}

#[test]
fn neither_short_answers_nor_many_tokens_long_ones_displace_a_light_users() {
    for (tokens, count, missing) in [(10..11, 150_000, "/missing"), (10..210, 10_000, &long_names(16))] {
        let mut log = Log::new(0, 1);
        let other = Nonce(log.entries);
        log.create_by(OTHER, "/file").unwrap();
        fill_answers(&mut log, tokens, count, missing);
        assert!(log.answer_to(other).is_some() && log.answer_to(Nonce(other.0 + 1)).is_none());
    }
}

#[test]
fn a_file_gets_no_lease_past_its_last_chunk_index() {
    let mut log = Log::new(3, 3);
    let file = log.create("/f");
    for chunk_allowance in [u32::MAX - (1 << 20), 1] {
        log.apply(Command::Grant {
            file,
            past: Version(0),
            terms: vec![LeaseTerms { chunk_allowance, ..terms([0, 1, 2]) }],
        })
        .unwrap();
        let lease = log.current_leases(file).next().unwrap().lease.id;
        log.end(lease).unwrap();
        log.apply(Command::Skip(lease)).unwrap();
    }
    refused(
        log.apply(Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2])] }),
        "append to a new file",
    );
}

#[test]
fn no_token_is_made_while_ten_thousand_revocations_are_in_every_heartbeats_reply() {
    // All in one instant, since `Log::apply` takes a second over each entry.
    fn apply_at(log: &mut Log, seconds: u64, command: Command) -> Result<Answer, Refusal> {
        let uptime = Uptime(Duration::from_secs(seconds));
        log.entries += 1;
        let proposal = Proposal::new(SystemTime::UNIX_EPOCH + uptime.0, uptime, command);
        log.catalog.apply(LogIndex(log.entries), proposal).answer
    }
    let create = |id| {
        let (id, secret, rights) = (TokenId(id), Fingerprint::of(b"any"), Rights::READ);
        Command::CreateToken(CreateToken {
            id,
            secret,
            name: String::new(),
            rights,
            scope: path("/"),
            lifetime: None,
        })
    };
    let mut log = Log::new(0, 1);
    for id in 0..10_000 {
        apply_at(&mut log, 100, create(id)).unwrap();
        apply_at(&mut log, 100, Command::RevokeToken(TokenId(id))).unwrap();
    }
    refused(apply_at(&mut log, 100 + 15 * 60 - 1, create(10_000)), "revoked in the last 15 minutes");
    apply_at(&mut log, 100 + 15 * 60, create(10_000)).unwrap();
}

/// One token has a wide file's lease moved again and again, and stores nothing. The ranges are longer than a leader's, which
/// makes this take 256 moves and not half a million.
#[test]
fn a_token_that_keeps_moving_a_files_lease_leaves_the_file_to_other_tokens() {
    let (mut log, file, [_, mut lease]) = super::width::wide_file();
    let terms = LeaseTerms { chunk_allowance: 1 << 24, ..terms([0, 1, 2]) };
    for _ in 0..=256 {
        log.end(lease).unwrap();
        log.seal_empty(lease, Some(terms.clone()));
        lease = *log.current(file).last().unwrap();
    }
    for lease in log.current(file) {
        log.end(lease).unwrap();
        log.seal_empty(lease, None);
    }
    log.apply(Command::Grant { file, past: Version(0), terms: vec![terms] }.by(Some(OTHER))).unwrap();
}
