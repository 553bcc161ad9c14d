//! Both versions of ListObjects. A listing is complete, or it fails.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use client::objects::{ListedChunk, ListingEnd};
use client::{Client, Error, Listed};
use futures::future::ready;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use protocol::ChunkIndex;
use runtime::Instant;
use serde::Serialize;

use super::continuation::{Token, sum_to_come};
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
pub(super) const AT_ONCE: usize = 64;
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
    Object(Contents, ListingEnd),
    Directory(String),
}

impl Item {
    fn listing_end(&self) -> Option<ListingEnd> {
        if let Self::Object(_, end) = self { Some(*end) } else { None }
    }

    fn text(&self) -> &str {
        match self {
            Self::Object(contents, _) => &contents.key,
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
    let resumed = earlier.as_ref().and_then(|token| token.end);
    let seen = seen.unwrap_or_else(|| Seen::of(&names));
    let files = Vec::from_iter(names.iter().filter_map(|name| Some((name.text.clone(), name.file.clone()?))));
    let items = items_of(session.client.clone(), names, after, resumed, target.is_finished_only());
    let floor = if resumed.is_some() { "" } else { after };
    let items =
        items.try_filter(|item| ready(item.text().starts_with(prefix) && item.text() > floor)).boxed();
    let (items, is_truncated) =
        deadline.run("measuring the objects", take_page(items, max_keys, soon)).await?;
    if let Some(token) = &earlier {
        deadline.run("looking for trims", token.check_last_file(&session.client)).await?;
    }
    let last = items.last().filter(|_| is_truncated).map(Item::text);
    let is_version_2 = given("list-type") == Some("2");
    let checking = sum_to_come(&session.client, files, earlier.as_ref(), last.filter(|_| is_version_2));
    let end = items.last().and_then(Item::listing_end);
    let to_come = deadline.run("looking for trims", checking).await?;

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
            .map(|last| Token { seen, to_come, after: last.to_owned(), end }.encode()),
        next_marker: last.filter(|_| !is_version_2).map(encode),
        contents: Vec::new(),
        common_prefixes: Vec::new(),
    };
    for item in items {
        match item {
            Item::Object(contents, _) => {
                reply.contents.push(Contents { key: encode(&contents.key), ..contents })
            }
            Item::Directory(prefix) => reply.common_prefixes.push(CommonPrefix { prefix: encode(&prefix) }),
        }
    }
    Ok(to_xml(&reply))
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

/// A `resumed` listing goes on after the chunk of the last key, or a chunk that has grown would be listed twice. A caller's own
/// `start-after` is only text.
fn items_of(
    client: Client,
    names: Vec<Name>,
    after: &str,
    resumed: Option<ListingEnd>,
    is_finished_only: bool,
) -> BoxStream<'static, Result<Item, Error>> {
    let last = Key::parse(after).map(|key| (stem(&key.path, key.file), key.index));
    let first_chunk = |name: &Name| match &last {
        Some((stem, index)) if name.text == *stem => {
            index.0.checked_add(resumed.is_some().into()).map(|from| (ChunkIndex(from), resumed))
        }
        Some((stem, _)) => (name.text > *stem).then_some((ChunkIndex(0), None)),
        None => {
            (name.text.as_str() > after || after.starts_with(&name.text)).then_some((ChunkIndex(0), None))
        }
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
    (from, end): (ChunkIndex, Option<ListingEnd>),
    is_finished_only: bool,
) -> Result<BoxStream<'static, Result<Unmeasured, Error>>, Error> {
    let Some(file) = name.file.map(Arc::new) else {
        return Ok(stream::iter([Ok(Unmeasured::Directory(name.text))]).boxed());
    };
    let mut pages = client.chunk_pages(file.id, file.chunk_size, from, is_finished_only).await?.up_to(end);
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
    let end = chunk.listing_end();
    let Some(object) = chunk.measure().await?.filter(|object| object.bytes > 0 || object.check().is_err())
    else {
        return Ok(None);
    };
    let key = Key { path: file.path.clone(), file: file.id, index: object.index(), bytes: object.bytes };
    let contents = Contents {
        key: key.to_string(),
        last_modified: humantime::format_rfc3339_seconds(object.time).to_string(),
        e_tag: key.etag(&object),
        size: key.size(),
        storage_class: "STANDARD",
    };
    Ok(Some(Item::Object(contents, end)))
}
