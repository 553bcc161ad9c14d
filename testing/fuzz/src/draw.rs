//! Drawing a value of any type that has `Deserialize` from the fuzzer's bytes.
//!
//! So a new message, command or field is fuzzed as soon as it compiles, and no shipped crate derives anything for
//! fuzzing's sake. Random ids would name nothing, so most values are taken from those that are [`KnownValues`].

use std::any::type_name;

use arbitrary::Unstructured;
use postcard::Error;
use protocol::FilePath;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

/// Values that mean something in the state at hand, encoded, by the name of their type.
#[derive(Default)]
pub struct KnownValues {
    values: FxHashMap<&'static str, Vec<Vec<u8>>>,
    closed: Vec<&'static str>,
}

impl KnownValues {
    pub fn add<T: Serialize>(&mut self, values: impl IntoIterator<Item = T>) {
        for value in values {
            self.values.entry(type_name::<T>()).or_default().push(postcard::to_stdvec(&value).unwrap());
        }
    }

    /// Like [`add`](Self::add), but no other value of the type is ever drawn.
    pub fn add_all<T: Serialize>(&mut self, values: impl IntoIterator<Item = T>) {
        self.add(values);
        self.closed.push(type_name::<T>());
    }
}

#[derive(Clone, Copy)]
pub struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn rest(self) -> &'a [u8] {
        self.0
    }

    /// Draws a value. `None` if the type's `Deserialize` rejects what was drawn.
    pub fn draw<T: DeserializeOwned>(&mut self, known: &KnownValues) -> Option<T> {
        let mut source = Source { bytes: Unstructured::new(self.0), known };
        let value = source.value(std::marker::PhantomData);
        self.0 = &self.0[self.0.len() - source.bytes.len()..];
        value.ok()
    }

    /// Draws a value of a type that takes whatever is drawn, and has no use for known values.
    pub fn any<T: DeserializeOwned>(&mut self) -> T {
        self.draw(&KnownValues::default()).expect("the type takes any value")
    }

    /// Like [`draw`](Self::draw), but it tries again until the input runs out.
    pub fn next<T: DeserializeOwned>(&mut self, known: &KnownValues) -> Option<T> {
        std::iter::from_fn(|| (!self.0.is_empty()).then(|| self.draw(known))).flatten().next()
    }
}

struct Source<'a> {
    bytes: Unstructured<'a>,
    known: &'a KnownValues,
}

impl<'a> Source<'a> {
    /// The next byte, or zero once the input has run out.
    fn byte(&mut self) -> u8 {
        self.bytes.arbitrary().unwrap_or_default()
    }

    /// A number that is mostly small, and otherwise near a power of two, near the type's limit, or anything.
    fn number(&mut self, bits: u32) -> u64 {
        match self.byte() {
            byte @ ..128 => u64::from(byte % 8),
            128..176 => self.byte().into(),
            176..192 => self.bytes.arbitrary::<u16>().unwrap_or_default().into(),
            byte @ 192..224 => (1_u64 << (u32::from(self.byte()) % bits)) + u64::from(byte % 3) - 1,
            byte @ 224..240 => u64::MAX - u64::from(byte % 4),
            240.. => self.bytes.arbitrary().unwrap_or_default(),
        }
    }

    fn bytes(&mut self) -> Vec<u8> {
        match self.byte() {
            length @ ..240 => (0..length % 48).map(|_| self.byte()).collect(),
            long => vec![self.byte(); (1 << (long - 240)) + usize::from(self.byte() % 3) - 1],
        }
    }

    fn string(&mut self) -> String {
        String::from_utf8_lossy(&self.bytes()).into_owned()
    }

    fn known(&mut self, name: &str) -> Option<postcard::Deserializer<'a, postcard::de_flavors::Slice<'a>>> {
        let values = self.known.values.get(name)?;
        let choice = usize::from(self.byte());
        (choice < 208 || self.known.closed.contains(&name))
            .then(|| postcard::Deserializer::from_bytes(&values[choice % values.len()]))
    }

    /// A known path, its first name, or a path beneath it, up to the longest that is allowed.
    fn path(&mut self) -> String {
        let above =
            self.known(type_name::<FilePath>()).and_then(|mut it| de::Deserialize::deserialize(&mut it).ok());
        let above: String = above.unwrap_or_default();
        let longest_name = format!("/{}", "n".repeat(255));
        let below = match self.byte() {
            ..88 => "/".to_owned(),
            88..120 => return above.split_inclusive('/').take(2).collect(),
            byte @ 120..224 => ["/a", "/b", "/c", "/dd"][usize::from(byte % 4)].to_owned(),
            224..228 => format!("/{}", self.string()),
            228..232 => "/a".repeat(self.byte().into()),
            byte @ 232..244 => longest_name.repeat(usize::from(byte % 3) + 1),
            244.. => {
                longest_name.repeat(16)[above.len().min(4095)..].replacen('n', "/", 1).replace("//", "/")
            }
        };
        format!("{}{below}", above.trim_end_matches('/'))
    }

    fn value<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let name = type_name::<S::Value>();
        if name == type_name::<FilePath>() {
            return seed.deserialize(self.path().into_deserializer());
        }
        match self.known(name) {
            Some(mut known) => seed.deserialize(&mut known),
            None => seed.deserialize(self),
        }
    }
}

macro_rules! integers {
    ($($method:ident => $visit:ident($int:ty)),*) => {$(
        fn $method<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number(<$int>::BITS) as $int)
        }
    )*};
}

/// The methods that differ only in what they hand to the visitor.
macro_rules! methods {
    ($($method:ident($($name:tt: $type:ty),*) |$source:pat_param, $visitor:ident| $body:expr;)*) => {$(
        fn $method<V: Visitor<'a>>(self, $($name: $type,)* $visitor: V) -> Result<V::Value, Error> {
            let $source = self;
            $body
        }
    )*};
}

type Name = &'static str;

impl<'a> de::Deserializer<'a> for &mut Source<'a> {
    type Error = Error;

    integers!(deserialize_u16 => visit_u16(u16), deserialize_u32 => visit_u32(u32), deserialize_u64 => visit_u64(u64));
    integers!(deserialize_i64 => visit_i64(i64));

    methods! {
        deserialize_any() |_, _visitor| unimplemented!("nothing draws a {}", type_name::<V::Value>());
        deserialize_bool() |it, visitor| visitor.visit_bool(it.byte() % 2 == 1);
        deserialize_u8() |it, visitor| visitor.visit_u8(it.byte());
        deserialize_str() |it, visitor| visitor.visit_string(it.string());
        deserialize_string() |it, visitor| visitor.visit_string(it.string());
        deserialize_bytes() |it, visitor| visitor.visit_byte_buf(it.bytes());
        deserialize_byte_buf() |it, visitor| visitor.visit_byte_buf(it.bytes());
        deserialize_unit() |_, visitor| visitor.visit_unit();
        deserialize_unit_struct(_: Name) |_, visitor| visitor.visit_unit();
        deserialize_newtype_struct(_: Name) |it, visitor| visitor.visit_newtype_struct(it);
        deserialize_seq() |it, visitor| visitor.visit_seq(Items(usize::from(it.byte() % 5), it));
        deserialize_map() |it, visitor| visitor.visit_map(Items(usize::from(it.byte() % 5), it));
        deserialize_tuple(length: usize) |it, visitor| visitor.visit_seq(Items(length, it));
        deserialize_tuple_struct(_: Name, length: usize) |it, visitor| visitor.visit_seq(Items(length, it));
        deserialize_struct(_: Name, fields: &'static [Name]) |it, visitor| visitor.visit_seq(Items(fields.len(), it));
        deserialize_enum(_: Name, variants: &'static [Name]) |it, visitor| visitor.visit_enum(Items(variants.len(), it));
    }

    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.byte().is_multiple_of(2) {
            return visitor.visit_none();
        }
        let inner = type_name::<V::Value>().split_once('<').and_then(|(_, rest)| rest.strip_suffix('>'));
        match inner.and_then(|name| self.known(name)) {
            Some(mut known) => visitor.visit_some(&mut known),
            None => visitor.visit_some(self),
        }
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any!(<V: Visitor<'a>> i8 i16 i32 f32 f64 char identifier ignored_any);
}

/// So many elements, entries or fields to draw, or so many variants to choose from.
struct Items<'s, 'a>(usize, &'s mut Source<'a>);

impl<'a> de::SeqAccess<'a> for Items<'_, 'a> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.0.checked_sub(1) else { return Ok(None) };
        self.0 = left;
        self.1.value(seed).map(Some)
    }
}

impl<'a> de::MapAccess<'a> for Items<'_, 'a> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.1.value(seed)
    }
}

impl<'a> de::EnumAccess<'a> for Items<'_, 'a> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        // The modulus is taken in two steps, so that a variant added at the end leaves most of a corpus meaning what it
        // did.
        let variant = usize::from(self.1.byte()) % self.0.next_power_of_two() % self.0;
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(variant as u32))?, self))
    }
}

impl<'a> de::VariantAccess<'a> for Items<'_, 'a> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<S::Value, Error> {
        self.1.value(seed)
    }

    methods! {
        tuple_variant(length: usize) |it, visitor| visitor.visit_seq(Items(length, it.1));
        struct_variant(fields: &'static [Name]) |it, visitor| visitor.visit_seq(Items(fields.len(), it.1));
    }
}
