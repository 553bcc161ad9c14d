//! A secured cluster, from the side of those whom it must keep out. `testing/interop/test_security.py` has the gateway's port.

mod access_matrix;
mod impostor;
mod rights;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use client::{AppendError, Client, Config, Error, ReadOptions};
use local::{Role as Kind, Shape};
use protocol::frame::Header;
use protocol::messages::chunkserver_control::NotifyLease;
use protocol::messages::data::{Append, Read, Tail};
use protocol::messages::heartbeat::Register;
use protocol::messages::layout::AwaitLease;
use protocol::messages::members::ListMembers;
use protocol::messages::namespace::Stat;
use protocol::messages::replication::Confirm;
use protocol::messages::tokens::{GetFileToken, ListTokens};
use protocol::{
    Access, Addr, Authorization, FileToken, Incarnation, Lease, Offset, Refusal, Request, Rights, Role,
    Secret, Sequence, Token, Version, WriterId,
};
use rpc::{CallError, Connection, Credentials, Identity};
use serde::{Deserialize, Serialize};
use tls::{Authority, Certificate};
use tokio::runtime::Runtime;

use crate::harness::{Cluster, TIMEOUT, eventually, tallyfs};

const FILE: &str = "/logs/web";

/// Every chunkserver has a replica in every lease.
struct Secured {
    cluster: Cluster,
    tokio: Runtime,
}

/// A request with whatever authorization an attacker chooses to put after it.
#[derive(Clone, Serialize, Deserialize)]
struct Shown<R>(R, Authorization);

impl<R: Request> Request for Shown<R> {
    type Reply = R::Reply;
    const METHOD: u16 = R::METHOD;

    fn access(&self) -> Access<'_> {
        Access::Anyone
    }
}

/// A `Stat` whose path hasn't been checked.
#[derive(Clone, Serialize, Deserialize)]
struct RawStat(String);

impl Request for RawStat {
    type Reply = <Stat as Request>::Reply;
    const METHOD: u16 = Stat::METHOD;

    fn access(&self) -> Access<'_> {
        Access::Anyone
    }
}

impl Secured {
    fn start() -> Self {
        Self::based_on(Shape::default())
    }

    fn based_on(shape: Shape) -> Self {
        let shape = Shape { servers: 3, coordinators: 3, chunk_bytes: 1 << 20, secure: true, ..shape };
        let secured = Self { cluster: Cluster::new(shape), tokio: Runtime::new().unwrap() };
        secured.run(&secured.token("--rights append"), &format!("append {FILE}")).feed("first\n").ok();
        secured
    }

    fn pem(&self, role: Role) -> PathBuf {
        self.cluster.plan().credentials_dir().join(format!("{role}.pem"))
    }

    fn as_operator(&self, arguments: &str) -> crate::harness::Ended {
        self.cluster
            .tallyfs(&format!("{arguments} --credentials {}", self.pem(Role::Operator).display()))
            .run()
    }

    fn token(&self, options: &str) -> Token {
        self.as_operator(&format!("token create {options}")).ok().parse().unwrap()
    }

    fn revoke(&self, token: &Token) {
        self.as_operator(&format!("token revoke {}", token.key.id)).ok();
    }

    fn run(&self, token: &Token, arguments: &str) -> crate::harness::Invocation {
        self.cluster.tallyfs(arguments).env("TALLYFS_TOKEN", &token.reveal())
    }

    fn client(&self, token: &Token) -> Client {
        let config = Config { timeout: TIMEOUT, ..Config::default() };
        Client::with_token(self.addrs(Kind::Coordinator), config, token)
    }

    fn addrs(&self, kind: Kind) -> Vec<Addr> {
        let nodes = self.cluster.plan().nodes.iter().filter(|node| node.role == kind);
        nodes.map(|node| node.addr.as_str().into()).collect()
    }

    /// What each node of a kind says to a request.
    fn ask_all<R: Request>(
        &self,
        kind: Kind,
        who: Option<Credentials>,
        request: &R,
    ) -> Vec<Result<(), CallError>> {
        let identity = Identity::client().with(who);
        let identity = if kind == Kind::Coordinator { identity.to_coordinators() } else { identity };
        let ask =
            async |addr| Connection::open(addr, identity.clone()).call(request, TIMEOUT).await.map(drop);
        self.addrs(kind).into_iter().map(|addr| self.tokio.block_on(ask(addr))).collect()
    }

    fn lease(&self, token: &Token) -> Lease {
        let client = self.client(token);
        eventually("the file has a lease", || {
            let file = self.tokio.block_on(client.open(FILE, false)).unwrap().file;
            self.tokio
                .block_on(client.call(&AwaitLease { file, past: Version(0) }))
                .unwrap()
                .pop()
                .map(|offer| offer.lease)
        })
    }

    fn file_token(&self, token: &Token, path: &str) -> FileToken {
        let client = self.client(token);
        let file = self.tokio.block_on(client.open(path, false)).unwrap().file;
        self.tokio.block_on(client.call(&GetFileToken { token: token.key, file })).unwrap().file_token
    }
}

fn holder_of(pem: &Path) -> Option<Credentials> {
    Some(Certificate::from_pem(&std::fs::read_to_string(pem).unwrap()).unwrap().credentials)
}

fn bearer_of(token: &Token) -> Option<Credentials> {
    Some(tls::for_token(token))
}

/// Speaks TLS to the token's cluster, and shows nothing.
fn nobody(token: &Token) -> Option<Credentials> {
    Some(Credentials { token: None, ..tls::for_token(token) })
}

fn stat(path: &str) -> Stat {
    Stat { path: path.parse().unwrap() }
}

fn says(answer: &Result<(), CallError>, words: &str) -> bool {
    answer.as_ref().is_err_and(|error| error.to_string().contains(words))
}

#[track_caller]
fn all_say(answers: Vec<Result<(), CallError>>, words: &str) {
    assert!(
        answers.len() == 3 && answers.iter().all(|answer| says(answer, words)),
        "not {words:?}: {answers:?}"
    );
}

/// The leader says why, and the others point to it.
#[track_caller]
fn none_answers(answers: Vec<Result<(), CallError>>, words: &str) {
    let defers = |answer: &_| matches!(answer, Err(CallError::Refused(Refusal::NotLeader { .. })));
    assert!(answers.iter().all(|answer| says(answer, words) || defers(answer)), "not {words:?}: {answers:?}");
}

#[test]
fn every_coordinator_refuses_a_missing_expired_revoked_forged_or_wrongly_scoped_token() {
    let secured = Secured::start();
    let (expiring, revoked) = (secured.token("--rights admin --expires 1s"), secured.token("--rights admin"));
    let (scoped, good) = (secured.token("--rights admin --path /log"), secured.token("--rights read"));
    let mut forged = good;
    forged.key.secret = Secret::draw(runtime::random);
    secured.revoke(&revoked);
    // Any member answers this one, so a follower that let a bad token through would show.
    let ask = |who| secured.ask_all(Kind::Coordinator, who, &ListMembers);
    eventually("all know the newest token", || ask(bearer_of(&good)).iter().all(Result::is_ok).then_some(()));
    eventually("a token expires", || ask(bearer_of(&expiring)).iter().all(Result::is_err).then_some(()));

    all_say(ask(None), "the cluster is secured");
    all_say(ask(nobody(&good)), "has no token");
    secured.cluster.tallyfs(&format!("cat {FILE}")).run().fails(1, "TALLYFS_TOKEN");
    for (token, why) in
        [(expiring, "has expired"), (revoked, "revoked"), (forged, "not one of"), (scoped, "doesn't allow")]
    {
        none_answers(ask(bearer_of(&token)), why);
        secured.run(&token, &format!("cat {FILE}")).run().fails(1, why);
        secured.run(&token, &format!("append {FILE}")).feed("intruder\n").fails(1, why);
    }
    let climbing = RawStat("/log/../logs/web".to_owned());
    all_say(secured.ask_all(Kind::Coordinator, bearer_of(&scoped), &climbing), "connection was closed");
    secured.run(&scoped, "cat /log/../logs/web").run().fails(2, "'..'");
    assert_eq!(secured.run(&good, &format!("cat {FILE}")).run().ok(), "first\n");
}

#[test]
fn every_chunkserver_refuses_a_missing_expired_revoked_forged_or_wrongly_scoped_file_token() {
    let secured = Secured::start();
    let good = secured.token("--rights read,append");
    secured.run(&good, "append /other").feed("other\n").ok();
    let chunk = secured.tokio.block_on(secured.client(&good).locate(FILE)).unwrap().remove(0);
    let (file, handle, version) = (chunk.handle.lease.file, chunk.handle, chunk.version);
    let read = Read { disk: chunk.holders[0].disk, handle, version, position: 0, length: 100 };
    let lease = secured.lease(&good).id;
    let tail = Tail { lease, from: Offset(0), max_bytes: 0, wait: false };
    let append = Append { lease, writer: WriterId(1), oldest_outstanding: Sequence(0), fence: None.into() };
    let ask = |authorization: &Authorization| {
        let (kind, who) = (Kind::Chunkserver, || nobody(&good));
        [
            secured.ask_all(kind, who(), &Shown(read.clone(), authorization.clone())),
            secured.ask_all(kind, who(), &Shown(tail.clone(), authorization.clone())),
            secured.ask_all(kind, who(), &Shown(append.clone(), authorization.clone())),
        ]
    };
    let all_refuse = |file_token, why| {
        ask(&Authorization::FileToken(file_token)).iter().flatten().all(|answer| says(answer, why))
    };
    let is_let_in = |answer: &_| {
        use Refusal::{NoDisk, NoLease, NoReplica};
        matches!(answer, Ok(()) | Err(CallError::Refused(NoDisk | NoLease | NoReplica)))
    };
    let file_token = secured.file_token(&good, FILE);
    assert!(ask(&Authorization::FileToken(file_token)).iter().flatten().all(is_let_in));

    all_say(secured.ask_all(Kind::Chunkserver, None, &read), "the cluster is secured");
    all_say(secured.ask_all(Kind::Chunkserver, nobody(&good), &read), "has no token");
    ask(&Authorization::Token(good.key))
        .into_iter()
        .for_each(|answers| all_say(answers, "takes file tokens"));

    let (mut altered, other_file) =
        (secured.file_token(&good, "/other"), secured.file_token(&good, "/other"));
    altered.file = file;
    let forged = FileToken::new(
        &Secret::draw(runtime::random),
        file_token.token,
        0,
        file,
        Rights::ADMIN,
        file_token.until,
    );
    assert!(all_refuse(altered, "isn't the coordinator's") && all_refuse(forged, "isn't the coordinator's"));
    assert!(all_refuse(other_file, "may not"));
    let [_, _, appends] =
        ask(&Authorization::FileToken(secured.file_token(&secured.token("--rights read"), FILE)));
    let [reads, tails, _] =
        ask(&Authorization::FileToken(secured.file_token(&secured.token("--rights append"), FILE)));
    [appends, reads, tails].into_iter().for_each(|answers| all_say(answers, "may not"));

    let expiring = secured.file_token(&secured.token("--rights admin --expires 8s"), FILE);
    secured.revoke(&good);
    eventually("the revocation arrives", || all_refuse(file_token, "revoked").then_some(()));
    let began = std::time::Instant::now();
    eventually("the file token runs out", || all_refuse(expiring, "run out").then_some(()));
    assert!(
        began.elapsed() < Duration::from_secs(45),
        "it lasted as long as any file token, and not as its token"
    );
}

#[test]
fn nobody_can_act_above_their_role() {
    let secured = Secured::start();
    let admin = secured.token("--rights admin");
    let (lease, file_token) =
        (secured.lease(&admin).id, Authorization::FileToken(secured.file_token(&admin, FILE)));
    let (addr, rack) = ("127.0.0.1:1".into(), "rack".to_owned());
    let register = Register {
        addr,
        rack,
        incarnation: Incarnation(1),
        disks: Vec::new(),
        failed: Vec::new(),
        details: Default::default(),
        listener: None.into(),
        log_position: None,
    };
    let (order, confirm) = (NotifyLease { lease }, Confirm { lease, commit: Offset(0) });
    let (coordinators, servers) = (Kind::Coordinator, Kind::Chunkserver);

    none_answers(secured.ask_all(coordinators, bearer_of(&admin), &register), "no token allows");
    all_say(
        secured.ask_all(servers, nobody(&admin), &Shown(order.clone(), file_token.clone())),
        "no file token allows",
    );
    all_say(
        secured.ask_all(servers, nobody(&admin), &Shown(confirm.clone(), file_token)),
        "no file token allows",
    );
    for role in [Role::Chunkserver, Role::Gateway, Role::Monitor, Role::Backup, Role::Operator] {
        let who = || holder_of(&secured.pem(role));
        all_say(secured.ask_all(servers, who(), &order), "don't allow");
        if role != Role::Chunkserver {
            all_say(secured.ask_all(servers, who(), &confirm), "don't allow");
            all_say(secured.ask_all(coordinators, who(), &register), "don't allow");
        }
        if role != Role::Operator {
            all_say(secured.ask_all(coordinators, who(), &stat("/")), "don't allow");
            all_say(secured.ask_all(coordinators, who(), &ListTokens), "don't allow");
        }
    }

    // No client gives its token to a chunkserver that poses as a coordinator.
    let posing = format!("ls / --timeout 200ms --cluster {}", secured.addrs(servers)[0]);
    secured.run(&admin, &posing).run().fails(4, "isn't a coordinator's");
    let pem = secured.pem(Role::Chunkserver);
    let coordinator = format!("coordinator --dir /nonexistent --credentials {}", pem.display());
    tallyfs(&coordinator).run().fails(2, "not a coordinator's");
}

#[test]
fn every_node_refuses_a_node_from_another_cluster() {
    let secured = Secured::start();
    let ours = std::fs::read_to_string(secured.cluster.plan().credentials_dir().join("ca.pem")).unwrap();
    // With one of our certificates the same caller is let in, so it is the certificate that is refused below.
    let insider =
        impostor::credentials(&std::fs::read_to_string(secured.pem(Role::Operator)).unwrap(), &ours);
    let answers = secured.ask_all(Kind::Coordinator, Some(insider), &stat("/"));
    assert!(answers.iter().any(|it| matches!(it, Ok(_) | Err(CallError::Refused(_)))), "{answers:?}");
    let theirs = Authority::generate().unwrap();
    for role in [Role::Coordinator, Role::Chunkserver, Role::Operator] {
        let pem = theirs.issue(role, &[]).unwrap();
        // An honest outsider hangs up first. This one trusts us, and it is for us to hang up.
        let pushy = impostor::credentials(&pem, &ours);
        let honest = Certificate::from_pem(&pem).unwrap().credentials;
        for kind in [Kind::Coordinator, Kind::Chunkserver] {
            all_say(secured.ask_all(kind, Some(honest.clone()), &stat("/")), "different clusters");
            let answers = secured.ask_all(kind, Some(pushy.clone()), &stat("/"));
            assert!(answers.iter().all(|it| matches!(it, Err(CallError::Unreachable { .. }))), "{answers:?}");
        }
    }

    let dir = secured.cluster.dir.path();
    std::fs::write(dir.join("theirs.pem"), theirs.issue(Role::Chunkserver, &[]).unwrap()).unwrap();
    for flag in [format!("--credentials {}/theirs.pem", dir.display()), String::new()] {
        let node = format!("chunkserver --listen 127.0.0.1:0 --dir {}/theirs {flag}", dir.display());
        let why = if flag.is_empty() { "the cluster is secured" } else { "different clusters" };
        secured.cluster.tallyfs(&node).start().await_stderr(why);
    }
    assert_eq!(secured.as_operator("status --json").json()["servers"], 3);
}

#[test]
fn a_backup_lacks_the_key_that_signs_file_tokens() {
    let secured = Secured::start();
    let (file, pem) = (secured.cluster.dir.path().join("catalog"), secured.pem(Role::Backup));
    secured.cluster.tallyfs(&format!("backup {} --credentials {}", file.display(), pem.display())).run().ok();
    let backup = secured.tokio.block_on(coordinator::Backup::read(&file)).unwrap();
    assert_ne!(backup.machine.tokens().count(), 0);
    assert!(backup.machine.file_token_rules(std::time::SystemTime::now()).is_none());
}

#[test]
fn only_the_trusted_roles_of_one_cluster_share_its_node_key() {
    let key_of = |authority: &Authority, role| {
        Certificate::from_pem(&authority.issue(role, &[]).unwrap()).unwrap().credentials.transport.node_key()
    };
    let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let key = key_of(&ours, Role::Coordinator);
    assert!(key.is_some() && key != key_of(&theirs, Role::Coordinator));
    let reloaded = Authority::from_pem(&ours.to_pem()).unwrap();
    assert_eq!([Role::Chunkserver, Role::Operator].map(|role| key_of(&reloaded, role)), [key; 2]);
    assert_eq!([Role::Gateway, Role::Monitor, Role::Backup].map(|role| key_of(&ours, role)), [None; 3]);
}

#[test]
fn appending_and_following_outlast_an_election_and_end_with_the_token() {
    let mut secured = Secured::start();
    let token = secured.token("--rights read,append --path /logs");
    let (client, follow) = (secured.client(&token), ReadOptions { follow: true, ..ReadOptions::default() });
    let appender = secured.tokio.block_on(client.appender(FILE)).unwrap();
    let mut reader = secured.tokio.block_on(client.reader(FILE, follow)).unwrap();
    let append = async || appender.append("more").await.map_err(AppendError::Refused)?.await;

    secured.tokio.block_on(append()).unwrap();
    let leader = secured.as_operator("status --json").json()["leader"].as_str().unwrap().to_owned();
    let leader = secured.cluster.index_of(&leader).unwrap();
    secured.cluster.kill(leader);
    let offset = secured.tokio.block_on(append()).unwrap();
    while secured.tokio.block_on(reader.next()).unwrap().unwrap().offset != offset {}

    secured.revoke(&token);
    let refusal = eventually("appends are refused", || secured.tokio.block_on(append()).err());
    assert!(matches!(refusal, AppendError::Refused(Error::Unauthenticated(_))), "{refusal:?}");
    let end = eventually("the reader is stopped", || secured.tokio.block_on(reader.next()).err());
    assert!(matches!(end, Error::Unauthenticated(_)), "{end:?}");
}

#[test]
fn no_secret_is_in_a_log_an_argument_or_a_listing() {
    let mut secured = Secured::start();
    let token = std::fs::read_to_string(secured.cluster.plan().token_file()).unwrap().parse().unwrap();
    let mut seen = secured.run(&token, &format!("cat {FILE}")).env("TALLYFS_LOG", "trace").run().stderr;
    seen +=
        &(secured.run(&token, "--help").run().ok() + &secured.run(&token, "token list --json").run().ok());
    seen +=
        &tallyfs(&format!("ls / --token {}x", token.reveal())).run().fails(2, "not a Tallyfs token").stderr;
    let dir = secured.cluster.dir.path().to_owned();
    seen += &std::fs::read_to_string(dir.join("cluster.json")).unwrap();
    let key = std::fs::read_to_string(secured.pem(Role::Coordinator)).unwrap();
    secured.cluster.stop();
    for log in std::fs::read_dir(dir.join("logs")).unwrap() {
        seen += &std::fs::read_to_string(log.unwrap().path()).unwrap();
    }
    assert!(!seen.contains(&token.reveal()[20..50]) && !seen.contains(key.lines().nth(2).unwrap()));
    for file in std::fs::read_dir(dir.join("credentials")).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().mode() & 0o077, 0);
    }
}

/// A coordinator's files hold the key that signs file tokens, and a chunkserver's hold the records.
#[test]
fn only_a_nodes_own_user_can_read_its_files() {
    let mut secured = Secured::start();
    let stores = secured.cluster.plan().nodes.iter().filter(|node| node.role != Kind::Gateway);
    let mut paths: Vec<_> = stores.map(|node| node.dir.clone()).collect();
    secured.cluster.stop();
    let mut files = 0;
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(std::fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{}", path.display());
            files += 1;
        }
    }
    assert!(files >= 6);
}

#[test]
fn rotating_the_key_ends_every_file_token_and_interrupts_no_client() {
    let secured = Secured::start();
    let token = secured.token("--rights read,append");
    let (client, follow) = (secured.client(&token), ReadOptions { follow: true, ..ReadOptions::default() });
    let appender = secured.tokio.block_on(client.appender(FILE)).unwrap();
    let mut reader = secured.tokio.block_on(client.reader(FILE, follow)).unwrap();
    let append = async || appender.append("more").await.map_err(AppendError::Refused)?.await;
    secured.tokio.block_on(append()).unwrap();
    let tail = Tail { lease: secured.lease(&token).id, from: Offset(0), max_bytes: 0, wait: false };
    let old = Shown(tail, Authorization::FileToken(secured.file_token(&token, FILE)));
    let ask = || secured.ask_all(Kind::Chunkserver, nobody(&token), &old);
    assert!(!ask().iter().any(|answer| says(answer, "isn't the coordinator's")));

    secured.run(&token, "token rotate-key").run().fails(1, "doesn't allow");
    secured.as_operator("token rotate-key").ok();
    let began = std::time::Instant::now();
    eventually("the old file token is refused", || {
        ask().iter().all(|answer| says(answer, "isn't the coordinator's")).then_some(())
    });
    assert!(began.elapsed() < Duration::from_secs(45), "it lasted as long as any file token");
    let offset = secured.tokio.block_on(append()).unwrap();
    while secured.tokio.block_on(reader.next()).unwrap().unwrap().offset != offset {}
}

#[test]
fn a_node_without_credentials_keeps_to_loopback_unless_it_is_told_otherwise() {
    let dir = tempfile::tempdir().unwrap();
    let stores = format!("--dir {} --advertise 127.0.0.1:1", dir.path().display());
    for node in [format!("coordinator {stores}"), format!("chunkserver {stores}"), "gateway".to_owned()] {
        tallyfs(&format!("{node} --listen 0.0.0.0:0 --cluster 127.0.0.1:1")).run().fails(2, "--insecure");
    }
    tallyfs("gateway --listen 0.0.0.0:0 --cluster 127.0.0.1:1 --insecure").start().await_stderr("listening");
}

#[test]
fn a_token_is_never_sent_to_an_open_cluster() {
    let open = Cluster::small();
    open.tallyfs("token create --rights read").run().fails(1, "without credentials");
    let key = protocol::TokenKey { id: protocol::TokenId(1), secret: Secret::draw(runtime::random) };
    let token = Token { key, authority: protocol::Fingerprint::of(b"any") }.reveal();
    open.tallyfs("ls / --timeout 200ms").env("TALLYFS_TOKEN", &token).run().fails(4, "without credentials");
}

#[test]
fn an_open_cluster_keeps_its_data_when_it_is_secured_and_takes_a_server_certified_later() {
    let mut cluster = Cluster::small();
    cluster.tallyfs(&format!("append {FILE}")).feed("before\n").ok();
    let (shape, dir) = (*cluster.plan().shape(), cluster.dir.path().to_owned());
    cluster.stop();
    let plan = std::fs::read_to_string(dir.join("plan.json")).unwrap();
    std::fs::write(dir.join("plan.json"), plan.replace("\"secure\": false", "\"secure\": true")).unwrap();
    cluster.start(Shape { secure: true, ..shape });
    let run = |command: &str| {
        cluster.tallyfs(&format!("{command} --token-file {}", cluster.plan().token_file().display()))
    };
    cluster.tallyfs(&format!("cat {FILE}")).run().fails(1, "secured");
    run(&format!("append {FILE}")).feed("after\n").ok();
    assert_eq!(run(&format!("cat {FILE}")).run().ok(), "before\nafter\n");

    let dir = dir.display();
    tallyfs(&format!("certify chunkserver --authority {dir}/credentials/authority.pem --out {dir}/new.pem"))
        .run()
        .ok();
    let _new =
        run(&format!("chunkserver --listen 127.0.0.1:0 --dir {dir}/new --credentials {dir}/new.pem")).start();
    eventually("it joins", || {
        let status: serde_json::Value = serde_json::from_slice(&run("status --json").run().stdout).ok()?;
        (status["servers_up"] == 4).then_some(())
    });
}

#[test]
fn a_token_that_sends_another_writers_id_hides_none_of_its_records() {
    let secured = Secured::start();
    let (victim, forger) = (secured.token("--rights append"), secured.token("--rights read,append"));
    let appender = secured.tokio.block_on(secured.client(&victim).appender(FILE)).unwrap();
    let append = |text| secured.tokio.block_on(async { appender.append(text).await.unwrap().await.unwrap() });
    append("before");

    let (writer, sequence) = (appender.writer(), Sequence(1 << 40));
    let frame = [&Header::record(writer, sequence, b"forged").encode()[..], b"forged"].concat().into();
    eventually("the forgery is appended", || {
        let lease = secured.lease(&forger);
        let request = Append { lease: lease.id, writer, oldest_outstanding: sequence, fence: None.into() };
        let request = Shown(request, Authorization::FileToken(secured.file_token(&forger, FILE)));
        secured.tokio.block_on(async {
            let connection =
                Connection::open(lease.primary().addr.clone(), Identity::client().with(nobody(&forger)));
            connection.transfer(&request, std::slice::from_ref(&frame), TIMEOUT).await.ok()
        })
    });
    append("after");

    let records = secured.run(&forger, &format!("cat {FILE} --format json")).run().json_lines();
    let its_own = records.iter().filter(|record| record["writer"] == writer.to_string());
    assert_eq!(Vec::from_iter(its_own.map(|record| record["seq"].as_u64().unwrap())), [0, 1]);
    assert_eq!(records.len(), 4);
}
