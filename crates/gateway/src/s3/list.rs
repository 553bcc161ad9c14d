//! Both versions of ListObjects. A listing is complete, or it fails.

use std::num::Wrapping;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use client::objects::ListedChunk;
use client::{Client, Error, Listed};
use futures::future::ready;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use protocol::messages::layout::Locate;
use protocol::{ChunkIndex, FileId};
use runtime::Instant;
use serde::Serialize;

use super::key::{Key, stem};
use super::names::{self, Name, Seen};
use super::{NAMESPACE, Target, to_xml, unsupported, xml};
use crate::Shared;
use crate::failure::Failure;
use crate::session::Admitted;

const PARAMETERS: [&str; 9] = [
    "list-type",
    "prefix",
    "delimiter",
    "max-keys",
    "continuation-token",
    "start-after",
    "marker",
    "encoding-type",
    "fetch-owner",
];
const KEYS_MAX: usize = 1000;
/// How many files are located at once, and how many chunks are measured.
const AT_ONCE: usize = 64;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

#[derive(Serialize)]
#[serde(rename = "ListBucketResult", rename_all = "PascalCase")]
struct Reply<'a> {
    #[serde(rename = "@xmlns")]
    namespace: &'a str,
    name: &'a str,
    prefix: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    delimiter: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    encoding_type: Option<&'a str>,
    max_keys: usize,
    key_count: usize,
    is_truncated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_marker: Option<String>,
    contents: Vec<Contents>,
    common_prefixes: Vec<CommonPrefix>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Contents {
    key: String,
    last_modified: String,
    e_tag: String,
    size: u64,
    storage_class: &'static str,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CommonPrefix {
    prefix: String,
}

enum Item {
    Object(Contents),
    Directory(String),
}

impl Item {
    fn text(&self) -> &str {
        match self {
            Self::Object(contents) => &contents.key,
            Self::Directory(prefix) => prefix,
        }
    }
}

enum Unmeasured {
    Chunk(Arc<Listed>, Box<ListedChunk>),
    Directory(String),
}

pub async fn handle(
    State(shared): State<Arc<Shared>>,
    target: Target,
    Admitted { session, deadline, request_claim: _request }: Admitted,
) -> Result<Response, Failure> {
    if target.parameters.contains_key("location") {
        return Ok(xml(&format!("<LocationConstraint xmlns=\"{NAMESPACE}\"/>")));
    }
    target.allow_only(&PARAMETERS)?;
    let given = |name| target.parameters.get(name).map(String::as_str).filter(|value| !value.is_empty());
    let (prefix, delimiter) = (given("prefix").unwrap_or_default(), given("delimiter"));
    if delimiter.is_some_and(|it| it != "/") {
        return Err(unsupported("the only delimiter is \"/\""));
    }
    if given("marker").is_some() {
        return Err(unsupported(
            "a listing of several pages needs ListObjectsV2, which is rclone's `list_version = 2`",
        ));
    }
    let max_keys = given("max-keys")
        .map_or(Ok(KEYS_MAX), str::parse)
        .map_err(|_| Failure::bad("max-keys must be a number"))?;
    let max_keys = max_keys.min(KEYS_MAX);
    let earlier = given("continuation-token").map(Token::parse).transpose()?;
    let seen = earlier.as_ref().map(|token| token.seen);
    let after = earlier.as_ref().map_or(given("start-after").unwrap_or_default(), |token| &token.after);
    let _read = shared.reads.claim(session.owner, 1)?;
    // A chunk's first listing may be slow, and a short page is better than none.
    let soon = runtime::now() + shared.config.timeout / 4;

    let mut names = deadline
        .run("listing the files", names::with_prefix(&session.client, prefix, delimiter.is_some()))
        .await?;
    names.retain(|name| seen.is_none_or(|seen| name.id <= seen.newest));
    if seen.is_some_and(|seen| seen.hash != Seen::of(&names).hash) {
        return Err(Failure::bad(
            "a file was moved or removed between two pages of this listing; list it again",
        ));
    }
    let resumed = seen.and_then(|_| Key::parse(after));
    let seen = seen.unwrap_or_else(|| Seen::of(&names));
    let files = Vec::from_iter(names.iter().filter_map(|name| Some((name.text.clone(), name.file.clone()?))));
    let items = items_of(session.client.clone(), names, after, target.is_finished_only());
    let floor = if Key::parse(after).is_some() { "" } else { after };
    let items =
        items.try_filter(|item| ready(item.text().starts_with(prefix) && item.text() > floor)).boxed();
    let (items, is_truncated) =
        deadline.run("measuring the objects", take_page(items, max_keys, soon)).await?;
    if let Some(last) = resumed {
        deadline.run("looking for trims", check_untrimmed(&session.client, &last)).await?;
    }
    let last = items.last().filter(|_| is_truncated).map(Item::text);
    let is_version_2 = given("list-type") == Some("2");
    let checking = starts_to_come(&session.client, files, earlier.as_ref(), last.filter(|_| is_version_2));
    let starts = deadline.run("looking for trims", checking).await?;

    let encoding_type = given("encoding-type").filter(|it| *it == "url");
    let encode = |text: &str| {
        encoding_type.map_or_else(|| text.to_owned(), |_| utf8_percent_encode(text, ESCAPED).to_string())
    };
    let mut reply = Reply {
        namespace: NAMESPACE,
        name: &target.bucket,
        prefix: encode(prefix),
        delimiter,
        encoding_type,
        max_keys,
        key_count: items.len(),
        is_truncated,
        next_continuation_token: last
            .filter(|_| is_version_2)
            .map(|last| Token { seen, starts, after: last.to_owned() }.encode()),
        next_marker: last.filter(|_| !is_version_2).map(encode),
        contents: Vec::new(),
        common_prefixes: Vec::new(),
    };
    for item in items {
        match item {
            Item::Object(contents) => {
                reply.contents.push(Contents { key: encode(&contents.key), ..contents })
            }
            Item::Directory(prefix) => reply.common_prefixes.push(CommonPrefix { prefix: encode(&prefix) }),
        }
    }
    Ok(to_xml(&reply))
}

/// The caller may have read the earlier pages' objects already, and so would never learn of a hole after the `last` of them.
async fn check_untrimmed(client: &Client, last: &Key) -> Result<(), Failure> {
    let opened = client.open_for_reading(last.file, client.chunk_size().await?).await?;
    let first_kept = opened.chunk_size.index_of(client.start_offset_of(opened.clone()).await?);
    if first_kept.0 > last.index.0.saturating_add(1) {
        return Err(Failure::bad(format!(
            "{} was trimmed between two pages of this listing; list it again",
            last.path
        )));
    }
    Ok(())
}

/// The [`Token::starts`] for a page that ends at `last`. The first page adds up all the later files, and each other page takes
/// away those that it has reached. So no page asks about every file again, and a trim shows as a remainder at the end.
async fn starts_to_come(
    client: &Client,
    mut files: Vec<(String, Listed)>,
    earlier: Option<&Token>,
    last: Option<&str>,
) -> Result<Wrapping<u64>, Failure> {
    let place_of =
        |text: &str| Key::parse(text).map_or_else(|| text.to_owned(), |key| stem(&key.path, key.file));
    let last = last.map(place_of);
    let is_to_come = |name: &String| last.as_ref().is_some_and(|last| last < name);
    let Some(Token { starts, after, .. }) = earlier else {
        files.retain(|(name, _)| is_to_come(name));
        return Ok(sum_of_starts(client, files).await?);
    };
    let after = place_of(after);
    files.retain(|(name, _)| after < *name && !is_to_come(name));
    let rest = starts - sum_of_starts(client, files).await?;
    if last.is_none() && rest != Wrapping(0) {
        return Err(Failure::bad(
            "a file was trimmed between two pages of this listing, before its turn; list it again",
        ));
    }
    Ok(rest)
}

/// A file's start only rises, so no trim can make up for another.
async fn sum_of_starts(client: &Client, files: Vec<(String, Listed)>) -> Result<Wrapping<u64>, Error> {
    let start_of = |(_, file): (String, Listed)| async move {
        let layout = client.call(&Locate { file: file.id, from: ChunkIndex(u32::MAX), limit: 1 }).await?;
        Ok(Wrapping(u64::from(file.chunk_size.index_of(layout.start).0)))
    };
    let starts = stream::iter(files).map(start_of).buffer_unordered(AT_ONCE);
    starts.try_fold(Wrapping(0), |sum, start| ready(Ok(sum + start))).await
}

/// What a page tells the next.
struct Token {
    seen: Seen,
    /// The sum of the first chunks, as of the first page, of the files that the listing has yet to reach.
    starts: Wrapping<u64>,
    /// The page's last key or common prefix.
    after: String,
}

impl Token {
    fn encode(&self) -> String {
        let Self { seen: Seen { newest, hash }, starts, after } = self;
        BASE64_URL_SAFE_NO_PAD.encode(format!("{} {hash}.{starts} {after}", newest.0))
    }

    fn parse(token: &str) -> Result<Self, Failure> {
        let parse = || {
            let text = String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(token).ok()?).ok()?;
            let [newest, sums, after] = Vec::from_iter(text.splitn(3, ' '))[..] else { return None };
            let (hash, starts) = sums.split_once('.')?;
            let seen = Seen { newest: FileId(newest.parse().ok()?), hash: hash.parse().ok()? };
            Some(Self { seen, starts: Wrapping(starts.parse().ok()?), after: after.to_owned() })
        };
        parse().ok_or_else(|| Failure::bad("that is not a continuation token of this gateway's"))
    }
}

/// Gives up to `max_keys` items, or as many as there are `soon` if that is at least one, and says whether more may follow.
async fn take_page(
    mut items: BoxStream<'_, Result<Item, Error>>,
    max_keys: usize,
    soon: Instant,
) -> Result<(Vec<Item>, bool), Error> {
    let mut page = Vec::new();
    if max_keys == 0 {
        return Ok((page, false));
    }
    loop {
        let next = match page.is_empty() {
            true => Ok(items.try_next().await),
            false => runtime::timeout_at(soon, items.try_next()).await,
        };
        match next.ok().transpose()? {
            Some(None) => return Ok((page, false)),
            Some(Some(item)) if page.len() < max_keys => page.push(item),
            Some(Some(_)) | None => return Ok((page, true)),
        }
    }
}

/// A page goes on after the chunk of the last key, and not after that key, or a chunk that has grown would be listed twice.
fn items_of(
    client: Client,
    names: Vec<Name>,
    after: &str,
    is_finished_only: bool,
) -> BoxStream<'static, Result<Item, Error>> {
    let last = Key::parse(after).map(|key| (stem(&key.path, key.file), key.index));
    let first_chunk = |name: &Name| match &last {
        Some((stem, index)) if name.text == *stem => index.0.checked_add(1).map(ChunkIndex),
        Some((stem, _)) => (name.text > *stem).then_some(ChunkIndex(0)),
        None => (name.text.as_str() > after || after.starts_with(&name.text)).then_some(ChunkIndex(0)),
    };
    let wanted = Vec::from_iter(names.into_iter().filter_map(|name| Some((first_chunk(&name)?, name))));
    let located =
        stream::iter(wanted).map(move |(from, name)| locate(client.clone(), name, from, is_finished_only));
    let measured = located.buffered(AT_ONCE).try_flatten().map_ok(measure).try_buffered(AT_ONCE);
    measured.try_filter_map(|item| ready(Ok(item))).boxed()
}

/// Fetches a file's first page of chunks at once, and the rest as they are wanted.
async fn locate(
    client: Client,
    name: Name,
    from: ChunkIndex,
    is_finished_only: bool,
) -> Result<BoxStream<'static, Result<Unmeasured, Error>>, Error> {
    let Some(file) = name.file.map(Arc::new) else {
        return Ok(stream::iter([Ok(Unmeasured::Directory(name.text))]).boxed());
    };
    let mut pages = client.chunk_pages(file.id, file.chunk_size, from, is_finished_only).await?;
    let first = pages.next().await?;
    let rest =
        stream::try_unfold(
            pages,
            |mut pages| async move { Ok(pages.next().await?.map(|page| (page, pages))) },
        );
    let chunks = stream::iter(first.map(Ok::<_, Error>))
        .chain(rest)
        .map_ok(|page| stream::iter(page).map(Ok))
        .try_flatten();
    Ok(chunks.map_ok(move |chunk| Unmeasured::Chunk(file.clone(), Box::new(chunk))).boxed())
}

async fn measure(unmeasured: Unmeasured) -> Result<Option<Item>, Error> {
    let (file, chunk) = match unmeasured {
        Unmeasured::Chunk(file, chunk) => (file, chunk),
        Unmeasured::Directory(prefix) => return Ok(Some(Item::Directory(prefix))),
    };
    let Some(object) = chunk.measure().await?.filter(|object| object.bytes > 0 || object.check().is_err())
    else {
        return Ok(None);
    };
    let key = Key { path: file.path.clone(), file: file.id, index: object.index(), bytes: object.bytes };
    Ok(Some(Item::Object(Contents {
        key: key.to_string(),
        last_modified: humantime::format_rfc3339_seconds(object.time).to_string(),
        e_tag: key.etag(&object),
        size: key.size(),
        storage_class: "STANDARD",
    })))
}
