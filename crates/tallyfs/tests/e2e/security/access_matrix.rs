//! Every principal against every request that it must be refused, directly and through relays.
//!
//! What each request needs is written here a second time, so that loosening an `Access` takes two edits.

#[path = "../../../../../testing/fuzz/src/draw.rs"]
#[expect(dead_code, reason = "the fuzzers use the rest")]
mod draw;

use std::process::Command;

use protocol::messages::Visitor;
use protocol::messages::changes::GetRevision;
use protocol::messages::housekeeping::{EmptyTrash, ListTrash, PreviewDrop, Undelete};
use protocol::messages::namespace::{Creation, List, ListFiles, Open, Rename};
use protocol::messages::relay::{Hop, Relayed};
use protocol::{FilePath, LogIndex, Nonce, TokenId};
use rpc::Pool;

use self::draw::{Input, KnownValues};
use super::*;

/// The file that requests name. `OTHER`'s directory is a prefix of its path as text, but not as a path.
const TARGET: &str = "/ab/f";
const OTHER: &str = "/a/f";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Needs {
    Nothing,
    AnyRightOnTarget,
    AnyRightSomewhere,
    ReadTarget,
    AppendTarget,
    AppendSomewhere,
    ReadSomewhere,
    AdminTarget,
    ReadRoot,
    Observer,
    AdminRoot,
    Operator,
    Chunkserver,
    Coordinator,
    Gateway,
    Backup,
}

fn needs(method: u16) -> Needs {
    match method {
        303 | 790 | 795 | 804 | 807 => Needs::Nothing,
        100 | 101 | 203 | 737 | 741 | 763 => Needs::AnyRightOnTarget,
        102 | 106 | 201 | 202 | 204 | 205 | 207 | 301 | 302 | 304 | 305 | 728 => Needs::ReadTarget,
        103 | 200 | 206 | 208 | 215 | 220..=222 | 300 | 770 | 771 => Needs::AppendTarget,
        160 | 280 | 281 => Needs::AnyRightSomewhere,
        161 | 240 | 310 | 311 => Needs::ReadTarget,
        230..=233 | 236..=238 | 715 | 716 => Needs::ReadTarget,
        234 | 235 => Needs::AdminTarget,
        239 | 211 => Needs::AppendTarget,
        210 | 212 => Needs::ReadTarget,
        340 => Needs::Coordinator,
        632 => Needs::Coordinator,
        320 | 746 => Needs::ReadTarget,
        738 | 739 | 745 => Needs::AdminTarget,
        420 | 421 | 530 => Needs::Chunkserver,
        670 | 671 => Needs::Coordinator,
        250..=255 | 257 | 830 | 831 | 1060..=1062 => Needs::ReadTarget,
        256 => Needs::Observer,
        270 => Needs::AnyRightOnTarget,
        271 | 880 => Needs::AppendTarget,
        272 => Needs::AdminTarget,
        273 | 285..=287 => Needs::Gateway,
        274 | 284 | 1080 => Needs::ReadTarget,
        275 | 1000 => Needs::AnyRightSomewhere,
        162 | 775 => Needs::ReadSomewhere,
        225 | 226 | 1001 => Needs::AppendSomewhere,
        290 => Needs::AppendTarget,
        292 => Needs::AppendTarget,
        293 | 294 => Needs::ReadTarget,
        295 => Needs::AdminTarget,
        291 => Needs::AnyRightSomewhere,
        330 => Needs::Coordinator,
        104 | 105 | 726 | 727 | 729..=732 | 740 => Needs::AdminTarget,
        700 | 701 | 704 | 720 | 723 | 782 | 792 | 800 => Needs::Observer,
        706
        | 721
        | 722
        | 724
        | 725
        | 733
        | 734
        | 750
        | 760..=762
        | 764..=766
        | 780
        | 781
        | 783
        | 801
        | 802
        | 808 => Needs::AdminRoot,
        702 | 703 => Needs::Backup,
        705 | 791 | 793 | 803 | 809 | 900 | 901 => Needs::Operator,
        631 | 794 => Needs::Coordinator,
        710 | 747 => Needs::Operator,
        711 => Needs::AdminRoot,
        400..=404 | 500..=505 => Needs::Chunkserver,
        600..=609 | 620 | 630 | 806 | 902..=904 | 910..=914 => Needs::Coordinator,
        510 | 511 => Needs::Nothing,
        650 => Needs::Coordinator,
        308 => Needs::Nothing,
        5000..6000 => needs(method - 5000),
        768 | 20_000.. => Needs::Chunkserver,
        520 | 527 | 540 => Needs::Chunkserver,
        660 | 661 => Needs::Coordinator,
        _ => panic!("method {method} isn't in the access matrix"),
    }
}

struct Principal {
    name: &'static str,
    credentials: Option<Credentials>,
    authorization: Option<Authorization>,
    /// A token whose requests a follower relays, and which the leader must judge again.
    relays_for: Option<TokenId>,
    may: Vec<Needs>,
}

struct Sweep<'a> {
    secured: &'a Secured,
    known: &'a KnownValues,
    leader: &'a Addr,
    root: TokenId,
    principal: Principal,
    coordinators: Pool,
    chunkservers: Pool,
}

impl Visitor for Sweep<'_> {
    fn visit<R: Request>(&mut self) {
        let request: R = Input::new(&[]).draw(self.known).expect("zeros and known values make any request");
        self.check(request, needs(R::METHOD));
    }
}

impl Sweep<'_> {
    fn run(&mut self) {
        protocol::messages::visit_requests(self);
        consensus::visit_requests(self);

        // Requests whose needs depend on what is in them.
        let path = |text: &str| text.parse::<FilePath>().unwrap();
        let (nonce, node) = (Nonce(1), protocol::FileId(u64::MAX));
        self.check(
            Open { path: path("/ab/new"), create: Some(Creation::regardless(nonce)) },
            Needs::AppendTarget,
        );
        self.check(stat("/"), Needs::ReadRoot);
        self.check(List { path: path("/"), after: None }, Needs::ReadRoot);
        self.check(List { path: path("/ab"), after: None }, Needs::ReadTarget);
        self.check(ListFiles { path: path("/"), node, from: node }, Needs::ReadRoot);
        self.check(GetRevision { path: Some(path("/")) }, Needs::AdminRoot);
        self.check(GetRevision { path: Some(path("/ab")) }, Needs::AppendTarget);
        for (within, needs) in [("/", Needs::AdminRoot), ("/ab", Needs::AdminTarget)] {
            self.check(ListTrash { within: path(within), after: None }, needs);
            self.check(EmptyTrash { within: path(within), entries: Vec::new() }, needs);
            self.check(PreviewDrop::SetRetention { path: path(within), retention: None }, needs);
        }
        for (from, to, needs) in [
            (TARGET, "/a/x", Needs::AdminRoot),
            ("/ab/gone", "/a/x", Needs::AdminRoot),
            (OTHER, TARGET, Needs::AdminRoot),
            (TARGET, "/ab/x", Needs::AdminTarget),
        ] {
            self.check(
                Rename {
                    nonce,
                    seen: LogIndex(u64::MAX),
                    from: path(from),
                    node,
                    to: path(to),
                    replace: Some(node),
                    ends_topics: false.into(),
                },
                needs,
            );
            self.check(
                Undelete { nonce, seen: LogIndex(u64::MAX), path: path(from), node, to: path(to) },
                needs,
            );
            self.check(PreviewDrop::Rename { from: path(from), to: path(to) }, needs);
            self.check(PreviewDrop::Undelete { from: path(from), to: path(to) }, needs);
        }
    }

    fn check<R: Request>(&self, request: R, needs: Needs) {
        let is_for_chunkservers = matches!(R::METHOD, 300..500 | 510..520 | 600..700);
        let kind = if is_for_chunkservers { Kind::Chunkserver } else { Kind::Coordinator };
        let is_taken_here = match self.principal.authorization {
            Some(Authorization::FileToken(_)) => is_for_chunkservers,
            Some(Authorization::Token(_)) => !is_for_chunkservers,
            None => true,
        };
        let may = |needs| self.principal.may.contains(&needs);
        let has_right = match needs {
            Needs::AnyRightSomewhere => may(Needs::ReadSomewhere) || may(Needs::AppendSomewhere),
            needs => may(needs),
        };
        let is_allowed = needs == Needs::Nothing || is_taken_here && has_right;
        // Members answer these themselves, so there is nothing to relay.
        let has_relay = !is_for_chunkservers
            && !matches!(R::METHOD, 540 | 790 | 791 | 794 | 795 | 800..=803 | 806 | 808 | 809 | 900..5000 | 6000..);
        let relayed = |hop| Relayed::new(hop, request.clone());

        if let Some(principal) = self.principal.relays_for.map(protocol::Principal::Token) {
            if has_relay && !is_allowed {
                self.expect_refusal(kind, relayed(Hop::ToLeader { principal, retired: None.into() }));
            }
            return;
        }
        if !is_allowed {
            self.expect_refusal(kind, request.clone());
        }
        if has_relay {
            if !is_allowed
                || matches!(needs, Needs::Nothing | Needs::Operator | Needs::Backup | Needs::Chunkserver)
            {
                self.expect_refusal(kind, relayed(Hop::ToFollower { leader: self.leader.clone() }));
            }
            for principal in
                [protocol::Principal::Role(Role::Operator), protocol::Principal::Token(self.root)]
            {
                self.expect_refusal(kind, relayed(Hop::ToLeader { principal, retired: None.into() }));
            }
        }
    }

    /// Every node turns the caller down, except that a follower may leave a token for the leader to judge.
    fn expect_refusal<R: Request>(&self, kind: Kind, request: R) {
        let Principal { name, authorization, relays_for, .. } = &self.principal;
        let has_token = relays_for.is_some() || matches!(authorization, Some(Authorization::Token(_)));
        let what = format!("{name} is refused {}", std::any::type_name::<R>());
        eventually(&what, || {
            let (mut is_refused, mut is_answered) = (false, true);
            for answer in self.ask_all(kind, &request) {
                match answer {
                    Err(CallError::Refused(
                        Refusal::Forbidden(_) | Refusal::Unauthenticated(_) | Refusal::BadFileToken(_),
                    )) => is_refused = true,
                    Err(CallError::Refused(Refusal::NotLeader { .. })) if has_token => {}
                    Err(CallError::Unreachable { .. } | CallError::Lost { .. }) => is_answered = false,
                    other => panic!("it isn't so that {what}: {other:?}"),
                }
            }
            (is_refused && is_answered).then_some(())
        });
    }

    fn ask_all<R: Request>(&self, kind: Kind, request: &R) -> Vec<Result<(), CallError>> {
        let pool = if kind == Kind::Coordinator { &self.coordinators } else { &self.chunkservers };
        let ask = async |addr| match self.principal.authorization.clone() {
            Some(authorization) => {
                pool.call(&addr, &Shown(request.clone(), authorization), TIMEOUT).await.map(drop)
            }
            None => pool.call(&addr, request, TIMEOUT).await.map(drop),
        };
        self.secured.tokio.block_on(futures::future::join_all(self.secured.addrs(kind).into_iter().map(ask)))
    }
}

#[test]
fn every_principal_is_refused_every_request_beyond_its_rights() {
    let mut secured = Secured::based_on(Shape { gateway: true, ..Shape::default() });
    let root = secured.token("--rights admin");
    for path in [OTHER, TARGET, "/ab/gone"] {
        secured.run(&root, &format!("append {path}")).feed("secret\n").ok();
    }
    secured.run(&root, "rm /ab/gone").run().ok();
    let observer = secured.token("--rights read");
    let neighbour = secured.token("--rights admin --path /a");
    let [owner, reader, writer, revoked] =
        ["admin", "read", "append", "admin"].map(|it| secured.token(&format!("--rights {it} --path /ab")));
    let mut forged = root;
    forged.key.secret = Secret::draw(runtime::random);

    let chunk = secured.tokio.block_on(secured.client(&root).locate(TARGET)).unwrap().remove(0);
    let (handle, disk, file) = (chunk.handle, chunk.holders[0].disk, chunk.handle.lease.file);
    let mut known = KnownValues::default();
    known.add([TARGET.parse::<FilePath>().unwrap()]);
    known.add([file]);
    known.add([handle]);
    known.add([handle.lease]);
    known.add([disk]);
    known.add([chunk.version]);
    known.add([root.key]);
    let leader = secured.as_operator("status --json").json()["leader"].as_str().unwrap().into();

    let showing = |name, authorization, may: &[Needs]| Principal {
        name,
        credentials: nobody(&root),
        authorization,
        relays_for: None,
        may: may.to_vec(),
    };
    let bearer = |name, token: Token, may| showing(name, Some(Authorization::Token(token.key)), may);
    let file_token = |name, file_token, may| showing(name, Some(Authorization::FileToken(file_token)), may);
    let holder = |role: Role, may| Principal {
        credentials: holder_of(&secured.pem(role)),
        ..showing(role.name(), None, may)
    };
    let relay = |name, token: Token, may| Principal {
        name,
        relays_for: Some(token.key.id),
        ..holder(Role::Coordinator, may)
    };
    let sweep = |principal: Principal| {
        let identity = Identity::client().with(principal.credentials.clone());
        let (coordinators, chunkservers) = (Pool::new(identity.to_coordinators()), Pool::new(identity));
        let (secured, known, leader, root) = (&secured, &known, &leader, root.key.id);
        Sweep { secured, known, leader, root, principal, coordinators, chunkservers }
    };

    // The revoked file token is tried over the connections on which it once worked.
    let mut stale = sweep(file_token("a revoked file token", secured.file_token(&revoked, TARGET), &[]));
    let read = Read { disk, handle, version: chunk.version, position: 0, length: 1 };
    let answers = || stale.ask_all(Kind::Chunkserver, &read);
    eventually("the file token works", || answers().iter().any(Result::is_ok).then_some(()));
    secured.revoke(&revoked);
    eventually("the revocation arrives", || answers().iter().all(|it| says(it, "revoked")).then_some(()));
    stale.run();
    drop(stale);

    let (reads, appends) = (
        [Needs::AnyRightOnTarget, Needs::ReadTarget, Needs::ReadSomewhere],
        [Needs::AnyRightOnTarget, Needs::AppendTarget, Needs::AppendSomewhere],
    );
    let owns = [&reads[..], &appends, &[Needs::AdminTarget]].concat();
    let observes = [&reads[..], &[Needs::ReadRoot, Needs::Observer]].concat();
    let administers = [&owns[..], &observes, &[Needs::AdminRoot]].concat();
    let operates = [&administers[..], &[Needs::Operator, Needs::Gateway, Needs::Backup]].concat();
    let mut retargeted = secured.file_token(&neighbour, OTHER);
    retargeted.file = file;
    for principal in [
        showing("nobody", None, &[]),
        bearer("a wrong secret", forged, &[]),
        bearer("a revoked token", revoked, &[]),
        bearer("admin on /a", neighbour, &[Needs::AppendSomewhere, Needs::ReadSomewhere]),
        bearer("read on /ab", reader, &reads),
        bearer("append on /ab", writer, &appends),
        bearer("admin on /ab", owner, &owns),
        bearer("read on /", observer, &observes),
        bearer("admin on /", root, &administers),
        file_token("a file token for another file", secured.file_token(&neighbour, OTHER), &[]),
        file_token("an edited file token", retargeted, &[]),
        file_token("a read file token", secured.file_token(&reader, TARGET), &reads),
        file_token("an append file token", secured.file_token(&writer, TARGET), &appends),
        file_token("an admin file token", secured.file_token(&root, TARGET), &owns),
        holder(Role::Gateway, &[Needs::Gateway]),
        holder(Role::Backup, &[Needs::Backup]),
        holder(Role::Monitor, &[Needs::Observer]),
        holder(Role::Chunkserver, &[Needs::Chunkserver]),
        holder(Role::Operator, &operates),
        relay("a relay for a revoked token", revoked, &[]),
        relay("a relay for admin on /a", neighbour, &[Needs::AppendSomewhere, Needs::ReadSomewhere]),
        relay("a relay for read on /ab", reader, &reads),
    ] {
        sweep(principal).run();
    }

    check_http(&secured, file, &root, [None, Some(&neighbour), Some(&revoked)]);
    let posing = format!("ls / --timeout 200ms --cluster {}", secured.addrs(Kind::Chunkserver)[0]);
    secured.run(&neighbour, &posing).run().fails(4, "isn't a coordinator's");
    assert_eq!(secured.run(&reader, &format!("cat {TARGET}")).run().ok(), "secret\n");

    secured.cluster.stop();
    let logs = std::fs::read_dir(secured.cluster.dir.path().join("logs")).unwrap();
    let logs: String = logs.map(|log| std::fs::read_to_string(log.unwrap().path()).unwrap()).collect();
    assert!(logs.contains("listening") && !logs.contains("PRIVATE KEY") && !logs.contains("panicked"));
    for token in [root, observer, neighbour, owner, reader, writer, revoked, forged] {
        assert!(!logs.contains(&token.reveal()[20..50]), "token {} is in a log", token.key.id);
    }
}

fn check_http(secured: &Secured, file: protocol::FileId, root: &Token, outsiders: [Option<&Token>; 3]) {
    let status = |addr: &Addr, path: &str, token: Option<&Token>| {
        let mut curl = Command::new("curl");
        // The certificate isn't checked, since a chunkserver's names no host.
        curl.args("-s -m 60 -o /dev/null -w %{http_code} --noproxy * --path-as-is -k".split(' '));
        curl.args(token.map(|token| format!("-HAuthorization: Bearer {}", token.reveal())));
        let output = curl.arg(format!("https://{addr}{path}")).output().expect("this test needs curl");
        String::from_utf8(output.stdout).unwrap()
    };
    let leader = secured.as_operator("status --json").json()["leader"].as_str().unwrap().into();
    let (gateway, server) = (&secured.addrs(Kind::Gateway)[0], &secured.addrs(Kind::Chunkserver)[0]);
    // A cursor names its file, so it must not open that file under another's path.
    let described = secured.as_operator("status --json").json();
    let cluster = u64::from_str_radix(described["cluster"].as_str().unwrap(), 16).unwrap();
    let checksum = protocol::frame::crc([file.0, 0, 1, 0, cluster, 0].map(u64::to_le_bytes).as_flattened());
    let cursor = format!("?cursor={file}-0-w{cluster:x}.0-{checksum:08x}");
    assert_eq!(status(gateway, &format!("/v1/files{TARGET}{cursor}"), Some(root)), "200");

    let files = [TARGET, "/a/../ab/f", "/a/%2e%2e/ab/f", "/a%2f..%2fab/f", &format!("{OTHER}{cursor}")];
    let files = files.map(|path| format!("/v1/files{path}"));
    let mut cases = Vec::from_iter(files.iter().map(|path| (gateway, path.as_str())));
    cases.extend([(gateway, "/metrics"), (server, "/metrics")]);
    cases.extend(["/", "/metrics", "/api/overview", "/api/files?path=/"].map(|path| (&leader, path)));
    for (addr, path) in cases {
        for token in outsiders {
            let what = format!("{addr}{path} is refused to {:?}", token.map(|token| token.key.id));
            let status = eventually(&what, || Some(status(addr, path, token)).filter(|it| it != "503"));
            assert!(["400", "401", "403"].contains(&status.as_str()), "it isn't so that {what}: {status}");
        }
    }
}
