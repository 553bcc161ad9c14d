//! A state machine that remembers every command in order, and has parts that come, change and go.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use protocol::LogIndex;
use serde::{Deserialize, Serialize};
use tallyfs_consensus::{BadPart, PartId, StateMachine};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TestMachine {
    parts: OrdMap<PartId, Vec<u8>>,
    /// Derived, so that a missed `restored` shows.
    pub count: u64,
}

/// Fills a slot, or empties it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Put {
    pub nonce: u64,
    pub slot: u64,
    pub bytes: Option<usize>,
}

pub const TURN_ON_WITNESSES: Put = Put { nonce: 1, slot: u64::MAX, bytes: Some(1) };

const HISTORY: u8 = 0;
const SLOT: u8 = 1;

impl TestMachine {
    /// The nonces of the commands from position `from` on.
    pub fn history(&self, from: u64) -> impl Iterator<Item = u64> {
        let nonces = self.parts.range(PartId(HISTORY, from, 0)..PartId(SLOT, 0, 0));
        nonces.map(|(_, nonce)| u64::from_le_bytes(nonce[..].try_into().unwrap()))
    }
}

impl StateMachine for TestMachine {
    type Command = Put;
    /// The command's position.
    type Outcome = u64;

    fn apply(&mut self, _: LogIndex, Put { nonce, slot, bytes }: Put) -> u64 {
        self.parts.insert(PartId(HISTORY, self.count, 0), nonce.to_le_bytes().to_vec());
        match bytes {
            Some(bytes) => self.parts.insert(PartId(SLOT, slot, 0), vec![nonce as u8; bytes]),
            None => self.parts.remove(&PartId(SLOT, slot, 0)),
        };
        self.count += 1;
        self.count - 1
    }

    fn parts<'a>(
        &'a self,
        earlier: Option<&'a Self>,
    ) -> impl Iterator<Item = (PartId, Option<Vec<u8>>)> + Send + 'a {
        let earlier = earlier.map(|earlier| earlier.parts.clone()).unwrap_or_default();
        let change = |item: DiffItem<'_, '_, PartId, Vec<u8>>| match item {
            DiffItem::Add(id, bytes) | DiffItem::Update { new: (id, bytes), .. } => {
                (*id, Some(bytes.clone()))
            }
            DiffItem::Remove(id, _) => (*id, None),
        };
        earlier.diff(&self.parts).map(change).collect::<Vec<_>>().into_iter()
    }

    fn restore_part(&mut self, id: PartId, bytes: &[u8]) -> Result<(), BadPart> {
        assert!(self.parts.get_max().is_none_or(|(last, _)| *last < id), "parts come in order");
        self.parts.insert(id, bytes.to_vec());
        Ok(())
    }

    fn witness_offset(&self) -> Option<u64> {
        self.parts.contains_key(&PartId(SLOT, TURN_ON_WITNESSES.slot, 0)).then_some(0)
    }

    fn restored(&mut self) {
        self.count = self.history(0).count() as u64;
    }
}
