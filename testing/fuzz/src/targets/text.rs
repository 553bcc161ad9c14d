//! What people type, paste and save: paths, tokens, file tokens, certificates, cursors, splits, units and lines.

use std::fmt::Debug;
use std::sync::LazyLock;
use std::time::Duration;

use base64::prelude::*;
use bytes::BytesMut;
use client::{Cursor, Line, LineSplitter, Split};
use protocol::{
    FileId, FilePath, FileToken, FileTokenRules, Fingerprint, Rights, Role, Secret, Token, TokenId, TokenKey,
};
use serde::Deserialize;
use tls::{Authority, Certificate};

use crate::damage::{self, Edit};
use crate::draw::{Input, KnownValues};
use crate::encode;

/// The command line is a binary, with no library to depend on.
#[allow(dead_code)]
#[path = "../../../../crates/tallyfs/src/units.rs"]
mod units;

const UNITS: [&str; 10] = [
    "4096",
    "64KiB",
    "1.5 GB",
    "500ms",
    "2h 30m",
    "1e9s",
    "a:1,[::1]:2",
    "7-2-0.v3",
    "7-2-0.v2.partial",
    "0000002a-0123456789abcdef",
];

static CERTIFICATES: LazyLock<[String; Role::ALL.len()]> = LazyLock::new(|| {
    let authority = Authority::generate().unwrap();
    Role::ALL.map(|role| authority.issue(role, &[]).unwrap())
});

#[derive(Deserialize)]
enum Subject {
    Anything,
    Path(FilePath),
    Token(TokenKey, Fingerprint),
    Cursor(Cursor),
    Split(Split),
    Rights(Rights),
    Unit(u8),
    FileToken { token: TokenId, file: FileId, rights: Rights, until: Duration, now: Duration, age: Duration },
    Certificate { role: u8, section: Option<u8> },
    Lines { line_bytes_max: u8, piece_bytes: u8 },
}

pub fn run(input: &[u8]) {
    let mut input = Input::new(input);
    let Some(subject) = input.draw(&KnownValues::default()) else { return };
    let edits: Vec<Edit> = if matches!(subject, Subject::Anything) { Vec::new() } else { input.any() };
    let edited = |text: &str| String::from_utf8_lossy(&edited_bytes(text.into(), &edits)).into_owned();
    match subject {
        Subject::Anything => parse(&String::from_utf8_lossy(input.rest())),
        Subject::Path(path) => parse(&edited(path.as_str())),
        Subject::Token(key, authority) => {
            let token = Token { key, authority };
            assert_eq!(token.reveal().parse(), Ok(token));
            parse(&edited(&token.reveal()));
        }
        Subject::Cursor(cursor) => {
            let text = cursor.to_string();
            // Positions in leases are refused unless a reader could have got there.
            let Ok(same) = text.parse::<Cursor>() else {
                let leases = &serde_json::to_value(&cursor).unwrap()["leases"];
                return assert_ne!(leases.as_array().unwrap().len(), 0, "{text} was refused");
            };
            assert_eq!(same.to_string(), text);
            if let Ok(taken) = edited(&text).parse::<Cursor>() {
                assert_eq!(taken.to_string(), text, "an edited cursor was taken");
            }
        }
        Subject::Split(split) => parse(&edited(&serde_json::to_string(&split).unwrap())),
        Subject::Rights(rights) => parse(&edited(&rights.to_string())),
        Subject::Unit(nth) => parse(&edited(UNITS[usize::from(nth) % UNITS.len()])),
        Subject::FileToken { token, file, rights, until, now, age } => {
            let rules = FileTokenRules {
                key: Secret::draw(|| 7),
                now,
                revoked: vec![TokenId(1)],
                writer_key: Secret::draw(|| 8),
                retired: vec![(TokenId(2), 1)].into(),
            };
            let issued = FileToken::new(&rules.key, token, 1, file, rights, until);
            let Ok(shown) = postcard::from_bytes::<FileToken>(&edited_bytes(encode(&issued), &edits)) else {
                return;
            };
            let is_good = shown == issued && token != TokenId(1) && until.saturating_sub(now) > age;
            let is_allowed = rules.check(&shown, Rights::READ, shown.file, age).is_ok();
            assert_eq!(is_allowed, is_good && rights.cover_one_of(Rights::READ));
        }
        Subject::Lines { line_bytes_max, piece_bytes } => {
            split_lines(input.rest(), usize::from(line_bytes_max) + 1, usize::from(piece_bytes) + 1);
        }
        Subject::Certificate { role, section } => {
            let nth = usize::from(role) % Role::ALL.len();
            let pem = &CERTIFICATES[nth];
            let pem = section.map_or_else(|| edited(pem), |section| edit_der(pem, section, &edits));
            match Certificate::from_pem(&pem) {
                Ok(certificate) => assert_eq!(certificate.role, Role::ALL[nth]),
                Err(_) => assert!(!edits.is_empty()),
            }
        }
    }
}

/// Checks that the lines don't depend on how the text arrives, and that no more than a line is ever held.
fn split_lines(text: &[u8], line_bytes_max: usize, piece_bytes: usize) {
    let (mut splitter, mut held, mut lines) =
        (LineSplitter::new(line_bytes_max), BytesMut::new(), Vec::new());
    for piece in text.chunks(piece_bytes).chain([&[][..]]) {
        held.extend_from_slice(piece);
        lines.extend(std::iter::from_fn(|| splitter.next(&mut held, piece.is_empty())));
        assert!(held.len() <= line_bytes_max);
    }
    let line = |line: &[u8]| match line.strip_suffix(b"\n").unwrap_or(line) {
        [] => Line::Blank,
        line => Line::Text(line[..line.len().min(line_bytes_max + 1)].to_vec().into()),
    };
    assert_eq!(lines, Vec::from_iter(text.split_inclusive(|byte| *byte == b'\n').map(line)));
}

fn edited_bytes(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    damage::edit(&mut bytes, edits);
    bytes
}

/// Edits the key or one of the certificates, beneath its base64.
fn edit_der(pem: &str, section: u8, edits: &[Edit]) -> String {
    let mut pieces: Vec<_> = pem.split("-----").map(str::to_owned).collect();
    let body = &mut pieces[2 + 4 * usize::from(section % 3)];
    let der = BASE64_STANDARD.decode(body.replace('\n', "")).unwrap();
    *body = format!("\n{}\n", BASE64_STANDARD.encode(edited_bytes(der, edits)));
    pieces.join("-----")
}

/// Shows every parser the text. Whatever one takes, it takes again as it is printed.
fn parse(text: &str) {
    round_trip(text, |it| it.parse::<Token>().ok(), Token::reveal);
    round_trip(text, |it| it.parse::<Cursor>().ok(), Cursor::to_string);
    round_trip(text, |it| it.parse::<Rights>().ok(), Rights::to_string);
    round_trip(text, |it| it.parse::<Role>().ok(), Role::to_string);
    round_trip(text, |it| serde_json::from_str::<Split>(it).ok(), |it| serde_json::to_string(it).unwrap());
    round_trip(text, store::ReplicaName::parse, store::ReplicaName::to_string);
    round_trip(text, store::SegmentId::parse, store::SegmentId::to_string);
    round_trip(text, |it| units::bytes(it).ok(), u64::to_string);
    round_trip(
        text,
        |it| units::bytes_with_unit(it).ok().filter(|bytes| *bytes < 1 << 53),
        |it| format!("{it}B"),
    );
    round_trip(text, |it| units::seconds(it).ok(), |time| humantime::format_duration(*time).to_string());
    round_trip(text, |it| units::chunk_size(it).ok(), |size| size.bytes().to_string());
    round_trip(text, |it| units::duration(it).ok(), |time| humantime::format_duration(*time).to_string());
    round_trip(text, |it| units::addrs(it).ok(), |all| all.iter().map(|addr| format!("{addr},")).collect());
    round_trip(text, |it| units::count(it).ok(), usize::to_string);
    round_trip(text, |it| units::amount(it).ok(), f64::to_string);
    if let Some(path) = round_trip(text, |it| it.parse::<FilePath>().ok(), FilePath::to_string) {
        assert!(path.names().all(|name| ![".", ".."].contains(&name) && !name.contains(char::is_control)));
        if let Some((above, name)) = path.split_last() {
            assert!(path.is_within(&above) && !above.is_within(&path));
            assert_eq!(above.join(name).as_ref(), Ok(&path));
        }
    }
}

fn round_trip<T: Debug + PartialEq>(
    text: &str,
    parse: impl Fn(&str) -> Option<T>,
    print: impl Fn(&T) -> String,
) -> Option<T> {
    parse(text).inspect(|value| assert_eq!(parse(&print(value)).as_ref(), Some(value), "from {text:?}"))
}
