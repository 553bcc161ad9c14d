//! The description of a type changes with each mistake that the previous release would misread, and with no lawful change.

use protocol::level::{Added, Hint, Level, Since};
use serde::{Deserialize, Serialize};

use crate::formats::describe_type;

macro_rules! described {
    ($($variants:tt)*) => {{
        #[derive(Serialize, Deserialize)]
        enum Message { $($variants)* }
        describe_type::<Vec<Option<Message>>>(Level(0))
    }};
}

#[test]
fn only_a_change_that_the_previous_release_can_read_goes_unnoticed() {
    let released = described!(Open, Close, Move { from: u32, to: u32 });
    let lawful =
        described!(Open(Hint<1, u8>), Close, Move { from: u32, by: Since<1, u8>, to: u32 }, Copy(Added<1>));
    assert_eq!(lawful, released);

    for mistake in [
        described!(Open, Close, Move { from: u32, to: u32, by: Option<u8> }),
        described!(Open, Close, Move { to: u32, from: u32 }),
        described!(Open, Close, Move { from: u32, to: u64 }),
        described!(Open, Close, Move { from: u32 }),
        described!(Close, Open, Move { from: u32, to: u32 }),
        described!(Open, Close, Move { from: u32, to: u32 }, Copy),
        described!(Open, Close, Copy(Added<1>), Move { from: u32, to: u32 }),
    ] {
        assert_ne!(mistake, released);
    }
}
