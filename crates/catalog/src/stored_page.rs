//! The two forms in which the chunk table keeps a page.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;

use super::chunk_table::Page;
use super::page_format;

#[derive(Clone, Debug)]
pub(super) enum StoredPage {
    /// It is gaining or losing rows.
    Open(Arc<Page>),
    /// It is as a snapshot has it, which takes about a third of the memory, and is decoded at each use.
    Packed(Bytes),
}

impl Default for StoredPage {
    fn default() -> Self {
        Self::Open(Arc::default())
    }
}

impl StoredPage {
    pub fn read(&self) -> Cow<'_, Page> {
        match self {
            Self::Open(page) => Cow::Borrowed(page),
            Self::Packed(bytes) => Cow::Owned(
                page_format::decode(bytes).expect("the table encoded this page, or has decoded it"),
            ),
        }
    }

    /// It needs no decoding.
    pub fn has_coded_rows(&self) -> bool {
        match self {
            Self::Open(page) => !page.coded.is_empty(),
            Self::Packed(bytes) => page_format::has_coded_rows(bytes),
        }
    }

    /// A packed page stays so, unless it gains or loses a row, since more rows will then follow.
    pub fn change<T>(&mut self, change: impl FnOnce(&mut Page) -> T) -> T {
        if let Self::Open(page) = self {
            return change(Arc::make_mut(page));
        }
        let mut page = self.read().into_owned();
        let row_count = page.rows.len();
        let outcome = change(&mut page);
        *self = if page.rows.len() == row_count { Self::pack(&page) } else { Self::Open(page.into()) };
        outcome
    }

    pub fn pack(page: &Page) -> Self {
        Self::Packed(Bytes::copy_from_slice(&page_format::encode(page)))
    }

    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Open(page) => page_format::encode(page),
            Self::Packed(bytes) => bytes.to_vec(),
        }
    }
}

impl PartialEq for StoredPage {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Open(ours), Self::Open(theirs)) => ours == theirs,
            (Self::Packed(ours), Self::Packed(theirs)) if std::ptr::eq(&ours[..], &theirs[..]) => true,
            _ => self.read() == other.read(),
        }
    }
}
