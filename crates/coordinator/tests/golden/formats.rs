//! Describes every request, reply, command and snapshot part, as this build encodes it at one level.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use consensus::{BadPart, PartId};
use protocol::level::{self, Level};
use protocol::messages::Visitor;
use protocol::messages::relay::Relayed;
use protocol::wire::decode_message;
use protocol::{Authorization, Refusal, Request};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfs_coordinator::catalog::{Catalog, PartBytes, Proposal};

use crate::trace::{Walk, hex, short_name};

/// A *root* is something that is sent or stored by itself, such as "request 300" or "part 4". The description has a line for
/// each wanted root that exists at `level`, for each struct and variant within those, and for each enum's count of variants.
pub fn describe(level: Level, is_wanted: &dyn Fn(&str) -> bool) -> BTreeSet<String> {
    describe_roots(level, is_wanted, |formats| {
        protocol::messages::visit_requests(formats);
        consensus::visit_requests(formats);
        formats.add::<Refusal>("refusal");
        formats.add::<Relayed<()>>("relay header");
        formats.add::<Authorization>("authorization");
        formats.add::<Proposal>("command");
        formats.add::<PartId>("part id");
        let formats = RefCell::new(formats);
        for kind in 0..=u8::MAX {
            _ = Catalog::default().restore_from(PartId(kind, 1, 0), Part { kind, formats: &formats });
        }
    })
}

pub fn describe_type<T: Serialize + DeserializeOwned>(level: Level) -> BTreeSet<String> {
    describe_roots(level, &|_| true, |formats| formats.add::<T>("it"))
}

fn describe_roots(
    level: Level,
    is_wanted: &dyn Fn(&str) -> bool,
    add_roots: impl FnOnce(&mut Formats),
) -> BTreeSet<String> {
    let mut formats =
        Formats { is_wanted, roots: BTreeSet::new(), types: BTreeMap::new(), enums: BTreeSet::new() };
    level::at(level, || add_roots(&mut formats));
    let counts = formats.enums.iter().map(|name| {
        let count = formats.types.keys().filter(|(of, _)| of == name).count();
        format!("type {} has {count} variants", short_name(name))
    });
    counts.chain(formats.types.values().cloned()).chain(formats.roots).collect()
}

struct Formats<'a> {
    is_wanted: &'a dyn Fn(&str) -> bool,
    roots: BTreeSet<String>,
    types: BTreeMap<(&'static str, Option<u32>), String>,
    enums: BTreeSet<&'static str>,
}

impl Formats<'_> {
    /// Walks through `T` once, and once more for each further variant of each enum that hasn't been met before.
    fn add<T: Serialize + DeserializeOwned>(&mut self, root: &str) {
        let mut queue = VecDeque::from_iter((self.is_wanted)(root).then(Vec::new));
        while let Some(picks) = queue.pop_front() {
            let mut walk = Walk { picks, ..Walk::default() };
            match T::deserialize(&mut walk) {
                Ok(sample) => check_encoding(root, &sample, &walk.bytes),
                Err(error) if error.to_string().contains("needs level") => continue,
                Err(error) => panic!("the sample of {root} is refused: {error}"),
            }
            if walk.picks.is_empty() {
                self.roots.insert(format!("{root} is {} = {}", walk.shape, hex(&walk.bytes)));
            }
            walk.picks.resize(walk.enums.len(), 0);
            for (nth, (name, variants)) in walk.enums.into_iter().enumerate() {
                if self.enums.insert(name) {
                    queue.extend((1..variants as u32).map(|index| [&walk.picks[..nth], &[index]].concat()));
                }
            }
            for (key, line) in walk.lines {
                self.types.entry(key).or_insert(line);
            }
        }
    }
}

/// The real encoder and decoder must agree with the sample's bytes, and the decoder must refuse one more.
fn check_encoding<T: Serialize + DeserializeOwned>(root: &str, sample: &T, bytes: &[u8]) {
    let encode = |value: &T| hex(&postcard::to_stdvec(value).unwrap());
    assert_eq!(encode(sample), hex(bytes), "{root} isn't encoded as it is decoded");
    assert_eq!(
        decode_message(bytes).map(|value| encode(&value)),
        Ok(hex(bytes)),
        "{root} doesn't round-trip"
    );
    assert!(decode_message::<T>(&[bytes, &[0]].concat()).is_err(), "{root} is taken with a trailing byte");
}

impl Visitor for Formats<'_> {
    fn visit<R: Request>(&mut self) {
        self.add::<R>(&format!("request {}", R::METHOD));
        self.add::<R::Reply>(&format!("reply {}", R::METHOD));
    }
}

/// Stands in for the bytes of a snapshot's part, to learn which type the catalog decodes them as.
struct Part<'a, 'b, 'c> {
    kind: u8,
    formats: &'a RefCell<&'b mut Formats<'c>>,
}

impl PartBytes for Part<'_, '_, '_> {
    fn raw(&self) -> &[u8] {
        &[]
    }

    fn decode<T: Serialize + DeserializeOwned>(self) -> Result<T, BadPart> {
        self.formats.borrow_mut().add::<T>(&format!("part {:03}", self.kind));
        Err(BadPart("only its type was wanted".to_owned()))
    }
}
