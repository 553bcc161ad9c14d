//! Finds the layout of any type that has `Deserialize`, and makes a sample of it and of each variant within it.
//!
//! The samples' bytes are put together here, field by field, and never by the type's own `Serialize`.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

type Name = &'static str;

/// The shape of a value that takes no bytes, as a field does below its level.
const NOTHING: &str = "()";

/// One walk through a type, which makes one sample of it.
#[derive(Default)]
pub struct Walk {
    /// The variant to take at each enum that is met, in order. After these, it is always the first.
    pub picks: Vec<u32>,
    /// The type of each enum that has been met, and its number of variants.
    pub enums: Vec<(Name, usize)>,
    pub bytes: Vec<u8>,
    /// Describes the value that was made last.
    pub shape: String,
    /// A line for each struct and variant, by its type and its variant's index.
    pub lines: BTreeMap<(Name, Option<u32>), String>,
}

/// A type's name without its modules, so that it may move between them.
pub fn short_name(name: &str) -> String {
    let words = name.split_inclusive(|letter: char| !letter.is_alphanumeric() && !"_:".contains(letter));
    words.filter_map(|word| word.rsplit("::").next()).collect()
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().fold("0x".to_owned(), |text, byte| format!("{text}{byte:02x}"))
}

impl Walk {
    fn emit<T: Serialize>(&mut self, shape: &str, value: T) -> T {
        self.bytes.extend(postcard::to_stdvec(&value).unwrap());
        self.shape = shape.to_owned();
        value
    }

    /// Makes `count` values in a row. Those that take no bytes are left out of the shape.
    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        names: &[Name],
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut items = Items { walk: self, left: count, shapes: Vec::new() };
        let value = visitor.visit_seq(&mut items)?;
        let present = items.shapes.into_iter().enumerate().filter(|(_, shape)| shape != NOTHING);
        let described = present.map(|(nth, shape)| match names.get(nth) {
            Some(name) => format!("{name}: {shape}"),
            None => shape,
        });
        self.shape = format!("({})", Vec::from_iter(described).join(", "));
        Ok(value)
    }

    /// Makes a value, and puts its shape between `open` and `close`.
    fn within<T>(
        &mut self,
        [open, close]: [&str; 2],
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let value = make(self)?;
        let inner = if self.shape == NOTHING { "" } else { &self.shape };
        self.shape = format!("{open}{inner}{close}");
        Ok(value)
    }

    /// Makes a struct or a variant, and gives it a line. Whatever contains it knows it only by its name.
    fn named<T>(
        &mut self,
        variant: Option<(u32, Name)>,
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let start = self.bytes.len();
        let value = make(self)?;
        let name = short_name(type_name::<T>());
        let suffix = variant.map_or(String::new(), |(_, variant)| format!("::{variant}"));
        let line = format!("type {name}{suffix} {} = {}", self.shape, hex(&self.bytes[start..]));
        self.lines.entry((type_name::<T>(), variant.map(|(index, _)| index))).or_insert(line);
        self.shape = name;
        Ok(value)
    }

    /// Makes a list or a map that has one entry.
    fn collection<T>(&mut self, visit: impl FnOnce(&mut Items) -> Result<T, Error>) -> Result<T, Error> {
        let left = self.emit("length", 1);
        let mut items = Items { walk: self, left, shapes: Vec::new() };
        let value = visit(&mut items)?;
        self.shape = format!("[{}]", items.shapes.join(": "));
        Ok(value)
    }
}

macro_rules! makers {
    ($($method:ident($walk:pat_param, $visitor:ident $(, $name:tt: $type:ty)*) => $body:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* $visitor: V) -> Result<V::Value, Error> {
            let $walk = self;
            $body
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Walk {
    type Error = Error;

    // The u32 is a valid chunk size, and the string a valid path. Each wider integer takes two bytes as a varint.
    makers! {
        deserialize_any(_, _visitor) => unimplemented!("nothing makes a {}", type_name::<V::Value>());
        deserialize_bool(walk, visitor) => visitor.visit_bool(walk.emit("bool", true));
        deserialize_u8(walk, visitor) => visitor.visit_u8(walk.emit("u8", 0x88));
        deserialize_u16(walk, visitor) => visitor.visit_u16(walk.emit("u16", 160));
        deserialize_u32(walk, visitor) => visitor.visit_u32(walk.emit("u32", 320));
        deserialize_u64(walk, visitor) => visitor.visit_u64(walk.emit("u64", 640));
        deserialize_u128(walk, visitor) => visitor.visit_u128(walk.emit("u128", 1280));
        deserialize_i64(walk, visitor) => visitor.visit_i64(walk.emit("i64", -640));
        deserialize_f32(walk, visitor) => visitor.visit_f32(walk.emit("f32", 0.5));
        deserialize_f64(walk, visitor) => visitor.visit_f64(walk.emit("f64", 0.5));
        deserialize_str(walk, visitor) => visitor.visit_str(walk.emit("string", "/a"));
        deserialize_string(walk, visitor) => walk.deserialize_str(visitor);
        deserialize_bytes(walk, visitor) => visitor.visit_bytes(walk.emit("[u8]", &[0x88_u8][..]));
        deserialize_byte_buf(walk, visitor) => walk.deserialize_bytes(visitor);
        deserialize_unit(walk, visitor) => {
            walk.emit(NOTHING, ());
            visitor.visit_unit()
        };
        deserialize_option(walk, visitor) => {
            walk.emit("is some", true);
            walk.within(["", "?"], |walk| visitor.visit_some(walk))
        };
        deserialize_seq(walk, visitor) => walk.collection(|items| visitor.visit_seq(items));
        deserialize_map(walk, visitor) => walk.collection(|items| visitor.visit_map(items));
        deserialize_tuple(walk, visitor, count: usize) => walk.fields(&[], count, visitor);
        deserialize_unit_struct(walk, visitor, _: Name) => walk.named(None, |walk| walk.deserialize_unit(visitor));
        deserialize_newtype_struct(walk, visitor, _: Name) =>
            walk.named(None, |walk| walk.within(["(", ")"], |walk| visitor.visit_newtype_struct(walk)));
        deserialize_tuple_struct(walk, visitor, _: Name, count: usize) =>
            walk.named(None, |walk| walk.fields(&[], count, visitor));
        deserialize_struct(walk, visitor, _: Name, names: &'static [Name]) =>
            walk.named(None, |walk| walk.fields(names, names.len(), visitor));
        deserialize_enum(walk, visitor, _: Name, variants: &'static [Name]) => {
            let index = walk.picks.get(walk.enums.len()).copied().unwrap_or(0);
            walk.enums.push((type_name::<V::Value>(), variants.len()));
            walk.named(Some((index, variants[index as usize])), |walk| visitor.visit_enum(Variant(walk, index)))
        };
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any!(i8 i16 i32 char identifier ignored_any);
}

/// The fields of a struct, or the entries of a collection.
struct Items<'a> {
    walk: &'a mut Walk,
    left: usize,
    shapes: Vec<String>,
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::MapAccess::next_key_seed(self, seed)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.left == 0 {
            return Ok(None);
        }
        self.left -= 1;
        self.next_value_seed(seed).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let value = seed.deserialize(&mut *self.walk)?;
        self.shapes.push(self.walk.shape.clone());
        Ok(value)
    }
}

struct Variant<'a>(&'a mut Walk, u32);

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let index = self.0.emit("variant", self.1);
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        de::Deserialize::deserialize(self.0)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.0.within(["(", ")"], |walk| seed.deserialize(walk))
    }

    makers! {
        tuple_variant(Variant(walk, _), visitor, count: usize) => walk.fields(&[], count, visitor);
        struct_variant(Variant(walk, _), visitor, names: &'static [Name]) => walk.fields(names, names.len(), visitor);
    }
}
