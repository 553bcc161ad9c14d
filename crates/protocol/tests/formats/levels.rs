use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfs_protocol::level::{self, Added, Hint, Level, Since};

fn encode(level: u8, value: &impl Serialize) -> Option<Vec<u8>> {
    level::at(Level(level), || postcard::to_stdvec(value).ok())
}

fn decode<T: DeserializeOwned>(level: u8, bytes: &[u8]) -> Option<T> {
    level::at(Level(level), || postcard::from_bytes(bytes).ok())
}

#[test]
fn a_new_field_takes_no_bytes_below_its_level_and_decodes_as_its_default() {
    assert_eq!(encode(0, &(7u8, Since::<1, u8>(0), 9u8)), Some(vec![7, 9]));
    assert_eq!(decode(0, &[7, 9]), Some((7u8, Since::<1, u8>(0), 9u8)));
    assert_eq!(encode(1, &(7u8, Since::<1, u8>(8), 9u8)), Some(vec![7, 8, 9]));
    assert_eq!(decode(1, &[7, 8, 9]), Some((7u8, Since::<1, u8>(8), 9u8)));
}

#[test]
fn below_its_level_a_new_fields_value_is_refused_and_a_hints_is_dropped() {
    assert_eq!(encode(0, &Since::<1, u8>(8)), None);
    assert_eq!(encode(0, &Hint::<1, u8>(8)), Some(vec![]));
    assert_eq!(encode(1, &Hint::<1, u8>(8)), Some(vec![8]));
}

#[test]
fn a_new_variant_is_neither_encoded_nor_decoded_below_its_level() {
    assert_eq!(encode(0, &Some(Added::<1>)), None);
    assert_eq!(decode::<Option<Added<1>>>(0, &[1]), None);
    assert_eq!(encode(1, &Some(Added::<1>)), Some(vec![1]));
    assert_eq!(decode(1, &[1]), Some(Some(Added::<1>)));
}
