//! What one page of a listing tells the next, and how that one knows that nothing has gone which was to come.

use std::num::Wrapping;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use client::objects::ListingEnd;
use client::{Client, Error, Listed};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::messages::layout::{Layout, Locate};
use protocol::{ChunkIndex, FileId, Version};

use super::key::{Key, stem};
use super::list::AT_ONCE;
use super::names::Seen;
use crate::failure::Failure;

pub struct Token {
    pub seen: Seen,
    /// The [sum](sum_of), as of the first page, of the files that the listing has yet to reach.
    pub to_come: Wrapping<u64>,
    /// The page's last key or common prefix.
    pub after: String,
    /// How far the listing goes in the file of that key.
    pub end: Option<ListingEnd>,
}

impl Token {
    pub fn encode(&self) -> String {
        let Self { seen: Seen { newest, hash }, to_come, after, end } = self;
        let versions = end.iter().flat_map(|end| [Some(end.version), end.cut_lease]).flatten();
        let versions = String::from_iter(versions.map(|version| format!(".{}", version.0)));
        BASE64_URL_SAFE_NO_PAD.encode(format!("{} {hash}.{to_come}{versions} {after}", newest.0))
    }

    pub fn parse(token: &str) -> Result<Self, Failure> {
        let parse = || {
            let text = String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(token).ok()?).ok()?;
            let [newest, numbers, after] = Vec::from_iter(text.splitn(3, ' '))[..] else { return None };
            let [hash, to_come, ref versions @ ..] = Vec::from_iter(numbers.split('.'))[..] else {
                return None;
            };
            let versions: Vec<_> =
                versions.iter().map(|it| it.parse().ok().map(Version)).collect::<Option<_>>()?;
            Some(Self {
                seen: Seen { newest: FileId(newest.parse().ok()?), hash: hash.parse().ok()? },
                to_come: Wrapping(to_come.parse().ok()?),
                after: after.to_owned(),
                end: versions
                    .first()
                    .map(|&version| ListingEnd { version, cut_lease: versions.get(1).copied() }),
            })
        };
        parse().ok_or_else(|| Failure::bad("that is not a continuation token of this gateway's"))
    }

    /// The caller may have read the earlier pages' objects already, and so would never learn of a hole after the last of them.
    pub async fn check_last_file(&self, client: &Client) -> Result<(), Failure> {
        let Some((last, end)) = Key::parse(&self.after).zip(self.end) else { return Ok(()) };
        let (layout, chunk_size) = tokio::try_join!(summary_of(client, last.file), client.chunk_size())?;
        let change = if end.version < *layout.amended {
            "lost records"
        } else if chunk_size.index_of(layout.start).0 > last.index.0.saturating_add(1) {
            "was trimmed"
        } else {
            return Ok(());
        };
        Err(Failure::bad(format!("{} {change} between two pages of this listing; list it again", last.path)))
    }
}

/// The [`Token::to_come`] of a page that ends at `last`. The first page adds up all the later files, and each other page takes
/// away those that it has reached. So no page asks about every file again, and a change shows as a remainder at the end.
pub async fn sum_to_come(
    client: &Client,
    mut files: Vec<(String, Listed)>,
    earlier: Option<&Token>,
    last: Option<&str>,
) -> Result<Wrapping<u64>, Failure> {
    let place_of =
        |text: &str| Key::parse(text).map_or_else(|| text.to_owned(), |key| stem(&key.path, key.file));
    let last = last.map(place_of);
    let is_to_come = |name: &String| last.as_ref().is_some_and(|last| last < name);
    let Some(Token { to_come, after, .. }) = earlier else {
        files.retain(|(name, _)| is_to_come(name));
        return Ok(sum_of(client, files).await?);
    };
    let after = place_of(after);
    files.retain(|(name, _)| after < *name && !is_to_come(name));
    let rest = to_come - sum_of(client, files).await?;
    if last.is_none() && rest != Wrapping(0) {
        return Err(Failure::bad(
            "a file lost records or was trimmed between two pages of this listing, before its turn; list it again",
        ));
    }
    Ok(rest)
}

/// Adds up the files' first chunks and their last amendments. Each only rises, so no change can make up for another.
async fn sum_of(client: &Client, files: Vec<(String, Listed)>) -> Result<Wrapping<u64>, Error> {
    let term_of = |(_, file): (String, Listed)| async move {
        let layout = summary_of(client, file.id).await?;
        let first = file.chunk_size.index_of(layout.start);
        Ok(Wrapping(u64::from(layout.amended.0.0) << u32::BITS | u64::from(first.0)))
    };
    let terms = stream::iter(files).map(term_of).buffer_unordered(AT_ONCE);
    terms.try_fold(Wrapping(0), |sum, term| ready(Ok(sum + term))).await
}

/// A layout with no chunks.
async fn summary_of(client: &Client, file: FileId) -> Result<Layout, Error> {
    client.call(&Locate { file, from: ChunkIndex(u32::MAX), limit: 1 }).await
}
