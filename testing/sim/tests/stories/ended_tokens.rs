//! A request that was begun while its token was good, and is completed after the token has ended.
//!
//! docs/security.md: the coordinator refuses an ended token at once, and a chunkserver from its next heartbeat.

use std::time::Duration;

use bytes::BytesMut;
use client::{AppendOptions, Error, ReadOptions, Stop};
use futures::future::join_all;
use protocol::frame::Header;
use protocol::messages::data::Append;
use protocol::messages::layout::Watch;
use protocol::messages::tokens::{CreateToken, GetFileToken, ListTokens, RevokeToken};
use protocol::wire::{Envelope, Hello};
use protocol::{Addr, Authorization, Request, Rights, Role, Secret, Sequence, TokenId, TokenKey, WriterId};
use runtime::net::Stream;
use tallyfs_sim::{Cluster, Settings, Story};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SECOND: Duration = Duration::from_secs(1);
const FILE: &str = "/logs/web";
const SPARE: TokenId = TokenId(7);

fn usual() -> Story {
    secured(Settings::plain(1 << 20))
}

fn secured(settings: Settings) -> Story {
    Story::on(Settings { secured: true, ..settings }).after(3 * SECOND)
}

/// A connection with no certificate, in the simulator's stand-in for TLS.
pub(super) async fn connect(addr: &Addr) -> Stream {
    let mut stream = runtime::net::connect(addr).await.unwrap();
    stream.writer.write_all(&[22, Role::ALL.len() as u8, 0, 0]).await.unwrap();
    stream.writer.write_all(&Hello { cluster: None }.encode()).await.unwrap();
    stream.reader.read_exact(&mut [0; 4 + Hello::BYTES]).await.unwrap();
    stream
}

/// Sends all of a request but its payload.
pub(super) async fn begin<R: Request>(
    stream: &mut Stream,
    request: &R,
    by: Authorization,
    payload_bytes: usize,
) {
    let mut bytes = BytesMut::new();
    Envelope::write(&mut bytes, R::METHOD.into(), R::METHOD, &(request, by), payload_bytes);
    stream.writer.write_all(&bytes).await.unwrap();
    runtime::sleep(SECOND / 2).await;
}

fn admin_token(id: TokenId, secret: Secret, scope: &str, lifetime: Option<Duration>) -> CreateToken {
    let (secret, scope) = (secret.fingerprint(), scope.parse().unwrap());
    CreateToken { id, secret, name: "n".repeat(100), rights: Rights::ADMIN, scope, lifetime }
}

fn spare_token() -> CreateToken {
    admin_token(SPARE, Secret::draw(runtime::random), "/", None)
}

async fn has_spare_token(cluster: &Cluster) -> bool {
    cluster.operator_client().call(&ListTokens).await.unwrap().iter().any(|token| token.id == SPARE)
}

async fn revoke(cluster: &Cluster, token: TokenKey) {
    cluster.operator_client().change(&RevokeToken { id: token.id }).await.unwrap();
}

/// Asks for another admin token with a payload of one byte, which is sent eight seconds after `meanwhile`. Gives whether
/// that made a token. None was listed before the byte was sent, unless the payload wasn't waited for.
async fn makes_a_token_late(cluster: &Cluster, token: TokenKey, meanwhile: impl Future<Output = ()>) -> bool {
    let mut stream = connect(&cluster.leader().addr).await;
    begin(&mut stream, &spare_token(), Authorization::Token(token), 1).await;
    meanwhile.await;
    runtime::sleep(8 * SECOND).await;
    let was_listed = has_spare_token(cluster).await;
    _ = stream.writer.write_all(&[0]).await;
    runtime::sleep(SECOND).await;
    !was_listed && has_spare_token(cluster).await
}

#[test]
fn a_revoked_token_makes_no_token_by_withholding_a_payload() {
    usual().run(async |cluster| {
        let token = cluster.create_token(Rights::ADMIN, "/").await;
        let acted = makes_a_token_late(&cluster, token, revoke(&cluster, token)).await;
        assert!(!acted, "a token made an admin token 8 s after it was revoked");
    });
}

#[test]
fn an_expired_token_makes_no_token_by_withholding_a_payload() {
    usual().run(async |cluster| {
        let token = TokenKey { id: TokenId(1), secret: Secret::draw(runtime::random) };
        let request = admin_token(token.id, token.secret, "/", Some(2 * SECOND));
        cluster.operator_client().change(&request).await.unwrap();
        let acted = makes_a_token_late(&cluster, token, async {}).await;
        assert!(!acted, "a token made an admin token 6 s after it had expired");
    });
}

/// This needs no payload, and no timeout ends it. The request waits for room in its connection's window, behind a long
/// reply that is read slowly.
#[test]
fn a_revoked_token_makes_no_token_by_reading_an_earlier_reply_slowly() {
    usual().run(async |cluster| {
        let (operator, long_path) = (cluster.operator_client(), format!("/{}", "d".repeat(255)).repeat(4));
        for hundreds in 1..=90_u64 {
            let create = async |nth: u64| {
                let id = TokenId(100 * hundreds + nth);
                operator.change(&admin_token(id, Secret::draw(runtime::random), &long_path, None)).await
            };
            join_all((0..100).map(create)).await.into_iter().for_each(Result::unwrap);
        }
        let token = cluster.create_token(Rights::ADMIN, "/").await;
        let mut stream = connect(&cluster.leader().addr).await;
        begin(&mut stream, &ListTokens, Authorization::Token(token), 0).await;
        begin(&mut stream, &spare_token(), Authorization::Token(token), 0).await;

        revoke(&cluster, token).await;
        let mut buffer = vec![0; 128 << 10];
        for _ in 0..30 {
            runtime::sleep(20 * SECOND).await;
            _ = stream.reader.read_exact(&mut buffer).await;
        }
        let was_listed = has_spare_token(&cluster).await;
        _ = runtime::timeout(5 * SECOND, stream.reader.read_to_end(&mut buffer)).await;
        let acted = !was_listed && has_spare_token(&cluster).await;
        assert!(!acted, "a token made an admin token 10 minutes after it was revoked");
    });
}

/// Begins an append, and sends its record eight seconds later. Gives whether the record is then in the file.
async fn appends_late(cluster: &Cluster, is_revoked: bool) -> bool {
    let token = cluster.create_token(Rights::APPEND, "/").await;
    let client = cluster.client_of(token);
    let appender = client.appender(FILE).await.unwrap();
    appender.append("first").await.unwrap().await.unwrap();
    let (file, writer) = (appender.file(), WriterId(1));
    let file_token = client.call(&GetFileToken { token, file }).await.unwrap().file_token;
    let lease = cluster.lease(file).unwrap();
    let frame = [&Header::record(writer, Sequence(0), b"late").encode()[..], b"late"].concat();
    let request = Append { lease: lease.id, writer, oldest_outstanding: Sequence(0), fence: None.into() };

    let mut stream = connect(&lease.primary().addr).await;
    begin(&mut stream, &request, Authorization::FileToken(file_token), frame.len()).await;
    if is_revoked {
        revoke(cluster, token).await;
    }
    runtime::sleep(8 * SECOND).await;
    _ = stream.writer.write_all(&frame).await;
    runtime::sleep(SECOND).await;
    let mut reader = cluster.operator_client().reader(FILE, ReadOptions::default()).await.unwrap();
    assert_eq!(reader.next().await.unwrap().unwrap().data, "first");
    reader.next().await.unwrap().is_some()
}

#[test]
fn a_revoked_token_appends_nothing_by_withholding_its_records() {
    usual().run(async |cluster| {
        assert!(!appends_late(&cluster, true).await, "a token appended 8 heartbeats after it was revoked");
    });
}

#[test]
fn a_good_token_may_be_slow_to_send_its_records() {
    usual().run(async |cluster| assert!(appends_late(&cluster, false).await));
}

/// The second request arrives while the revocation is being committed, so only their order in the log can decide.
#[test]
fn a_change_that_is_behind_its_tokens_revocation_in_the_log_is_refused() {
    usual().run(async |cluster| {
        for gap in 1..=20 {
            let token = cluster.create_token(Rights::ADMIN, "/").await;
            let (by, mut bytes) = (Authorization::Token(token), BytesMut::new());
            let create = CreateToken { id: TokenId(gap.into()), ..spare_token() };
            let mut stream = connect(&cluster.leader().addr).await;
            Envelope::write(&mut bytes, 1, RevokeToken::METHOD, &(RevokeToken { id: token.id }, &by), 0);
            stream.writer.write_all(&bytes.split()).await.unwrap();
            runtime::sleep(gap * Duration::from_micros(100)).await;
            Envelope::write(&mut bytes, 2, CreateToken::METHOD, &(&create, &by), 0);
            stream.writer.write_all(&bytes).await.unwrap();
            runtime::sleep(SECOND).await;

            let tokens = cluster.operator_client().call(&ListTokens).await.unwrap();
            let find = |id| tokens.iter().find(|it| it.id == id);
            let revoked = find(token.id).unwrap().revoked.unwrap();
            let acted = find(create.id).is_some_and(|made| made.created > revoked);
            assert!(!acted, "a token made an admin token after its revocation");
        }
    });
}

#[test]
fn a_long_poll_tells_nothing_to_a_token_that_was_revoked_while_it_waited() {
    usual().run(async |cluster| {
        let token = cluster.create_token(Rights::READ, "/").await;
        let (operator, client) = (cluster.operator_client(), cluster.client_of(token));
        let file = operator.appender(FILE).await.unwrap().file();
        client.stat(FILE).await.unwrap();
        let revoking = async {
            runtime::sleep(SECOND / 4).await;
            revoke(&cluster, token).await;
        };
        let watch = Watch { file, past: protocol::Version(u32::MAX) };
        let (answer, ()) = futures::join!(client.call(&watch), revoking);
        assert!(matches!(answer, Err(Error::Unauthenticated(_))), "{answer:?}");
    });
}

/// Each chunk that is dropped, and each entry of the trash, takes an entry of the log.
fn with_short_entries() -> Settings {
    let mut settings = Settings::plain(1000);
    settings.coordinator.repair.chunks_per_entry = 1;
    settings
}

#[test]
fn a_trim_that_a_revocation_cuts_short_is_not_reported_as_refused() {
    secured(with_short_entries()).run(async |cluster| {
        let (operator, token) = (cluster.operator_client(), cluster.create_token(Rights::ADMIN, "/").await);
        let file = &cluster.files()[0];
        let (appender, mut last) = (operator.appender(&file.path).await.unwrap(), protocol::Offset(0));
        for _ in 0..100 {
            last = appender.append(vec![1; 800]).await.unwrap().await.unwrap();
        }
        runtime::sleep(10 * SECOND).await;
        cluster.release(file, last);
        let start = async || operator.stat(&file.path).await.unwrap().file.unwrap().start;
        let revoking = async {
            while start().await.0 == 0 {}
            revoke(&cluster, token).await;
        };
        let (client, stop) = (cluster.client_of(token), Stop::Offset(last));
        let (outcome, ()) = futures::join!(client.trim(&file.path, &stop), revoking);
        assert!(start().await < last, "the revoked token went on trimming");
        assert!(matches!(outcome, Err(Error::Unknown(_))), "records were dropped, and it said {outcome:?}");
    });
}

#[test]
fn a_purge_that_a_revocation_cuts_short_is_not_reported_as_refused() {
    secured(with_short_entries()).run(async |cluster| {
        let (operator, token) = (cluster.operator_client(), cluster.create_token(Rights::ADMIN, "/").await);
        for path in (0..100).map(|nth| format!("/logs/{nth}")) {
            operator.appender(&path).await.unwrap();
            operator.remove(&path, false).await.unwrap();
        }
        let trash = async || operator.list_trash("/").await.unwrap();
        let (client, entries) = (cluster.client_of(token), trash().await);
        let revoking = async {
            while trash().await.len() == entries.len() {}
            revoke(&cluster, token).await;
        };
        let (outcome, ()) = futures::join!(client.empty_trash("/", &entries), revoking);
        assert!(!trash().await.is_empty(), "the revoked token went on purging");
        assert!(matches!(outcome, Err(Error::Unknown(_))), "files were purged, and it said {outcome:?}");
    });
}

#[test]
fn one_token_leaves_room_on_the_disks_for_another() {
    secured(Settings::plain(16 << 10)).run(async |cluster| {
        cluster.servers.iter().flat_map(|it| it.volumes()).for_each(|disk| disk.set_capacity(Some(1 << 20)));
        runtime::sleep(10 * SECOND).await;
        let appender_in = async |directory: &str| {
            let client = cluster.client_of(cluster.create_token(Rights::APPEND, directory).await);
            let options = AppendOptions { give_up_after: 20 * SECOND, ..AppendOptions::default() };
            client.appender_with(&format!("{directory}/file"), options).await.unwrap()
        };
        let (greedy, modest) = (appender_in("/greedy").await, appender_in("/modest").await);
        modest.append("before").await.unwrap().await.unwrap();
        for _ in 0..5000 {
            if greedy.append(vec![1; 1000]).await.unwrap().await.is_err() {
                break;
            }
            runtime::sleep(SECOND / 50).await;
        }
        let outcome = modest.append("after").await.unwrap().await;
        assert!(outcome.is_ok(), "one token left no room for another: {outcome:?}");
    });
}
