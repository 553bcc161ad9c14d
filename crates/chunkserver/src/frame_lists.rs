//! Listing some of a replica's frames for the leader's searches (V2). Only their summaries leave the server.
//!
//! After a failover, many searches cross the same chunks. So a disk keeps the summaries of what it has lately scanned.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::frame::{BadFrame, HEADER_BYTES, Header, Kind};
use protocol::messages::places::SEARCH_READ_BYTES;
use protocol::messages::verdicts::{FrameList, FramePlace, ListFrames};
use protocol::verdict::FrameSummary;
use protocol::{ChunkSize, Handle, Offset, Refusal, Version};
use rpc::WeakMap;
use store::StoreError;

use crate::coding::read::read_chunk;
use crate::driver::Driver;
use crate::frame_search::refusal_for;
use crate::server::Server;

/// One request reads no more than this many times, so that it is answered soon.
const READS_PER_LIST_MAX: usize = 8;
/// What one disk's pages may weigh in all. A unit of weight is one summary, which takes 64 bytes.
const WEIGHT_MAX: usize = 128 << 10;

/// The frames whose headers one read has found.
struct Page {
    frames: Vec<FrameSummary>,
    voids: Vec<Range<Offset>>,
    end: FramePlace,
    is_padded: bool,
}

/// A replica, and the position at which a page begins.
type PageKey = (Handle, Version, u32);

#[derive(Default)]
pub(crate) struct FrameLists {
    cache: Mutex<Cache>,
    scanning: WeakMap<Handle, tokio::sync::Mutex<()>>,
}

/// When the pages that have been scanned lately take half of the weight, the others are dropped.
#[derive(Default)]
struct Cache {
    young: BTreeMap<PageKey, Arc<Page>>,
    old: BTreeMap<PageKey, Arc<Page>>,
    young_weight: usize,
}

impl Cache {
    fn page_at(&self, (handle, version, position): PageKey) -> Option<Arc<Page>> {
        let keys = (handle, version, 0)..=(handle, version, position);
        let begun =
            [&self.young, &self.old].into_iter().filter_map(|pages| pages.range(keys.clone()).next_back());
        begun.map(|(_, page)| page).find(|page| position < page.end.position).cloned()
    }

    fn insert(&mut self, key: PageKey, page: Arc<Page>) {
        self.young_weight += 4 + page.frames.len() + page.voids.len();
        self.young.insert(key, page);
        if self.young_weight > WEIGHT_MAX / 2 {
            self.old = std::mem::take(&mut self.young);
            self.young_weight = 0;
        }
    }
}

pub(crate) async fn list_frames(server: Arc<Server>, request: ListFrames) -> Result<FrameList, Refusal> {
    let driver = server.disks.driver(request.disk)?;
    let scanning = driver.frame_lists.scanning.get(request.handle);
    let _turn = scanning.lock().await;
    let mut list = FrameList { end: request.from, ..FrameList::default() };
    let mut is_wanted = request.filter.selector();
    let mut reads = 0;
    while !list.is_padded && list.end.position < request.length && reads < READS_PER_LIST_MAX {
        let key = (request.handle, request.version, list.end.position);
        let cached = driver.frame_lists.cache.lock().page_at(key);
        reads += usize::from(cached.is_none());
        let page = match cached {
            Some(page) => page,
            None => match scan(&server, &driver, &request, list.end).await {
                Ok(page) => {
                    driver.frame_lists.cache.lock().insert(key, page.clone());
                    page
                }
                Err(refusal) if list.end == request.from => return Err(refusal),
                Err(_) => break,
            },
        };
        if !page.add_to(&mut list, &request, &mut is_wanted) {
            break;
        }
    }
    Ok(list)
}

/// Reads the headers from `from` on. A bad sector in a payload hides no header, since it then reads just one.
async fn scan(
    server: &Server,
    driver: &Driver,
    request: &ListFrames,
    from: FramePlace,
) -> Result<Arc<Page>, Refusal> {
    let &ListFrames { handle, version, length, .. } = request;
    let wanted = SEARCH_READ_BYTES.min(length - from.position);
    let bytes = match read_chunk(server, &driver.store, (handle, version), from.position, wanted).await {
        Ok(bytes) => bytes,
        Err(refusal) => match driver.store.read(handle, version, from.position, HEADER_BYTES as u32).await {
            Ok(header) => header,
            Err(StoreError::BadSector { .. }) => return Err(Refusal::Corrupt),
            Err(_) => return Err(refusal),
        },
    };
    Page::decode(request, from, &bytes).map(Arc::new).map_err(refusal_for)
}

impl Page {
    /// Takes the headers up to the first that is bad or cut off, and fails only if that leaves none.
    fn decode(request: &ListFrames, from: FramePlace, mut bytes: &[u8]) -> Result<Self, BadFrame> {
        let mut page = Self { frames: Vec::new(), voids: Vec::new(), end: from, is_padded: false };
        // The first chunk shows no size, but its frames have no earlier chunk to name.
        let chunk_bytes = request.chunk_start.0.checked_div(request.handle.index.0.into());
        let chunk_size = chunk_bytes.and_then(|it| ChunkSize::try_from(u32::try_from(it).ok()?).ok());
        while !page.is_padded {
            let header = match Header::decode_at(bytes, request.handle, page.end.position) {
                Ok(header) => chunk_size.map_or(header, |size| header.with_bound_in(size)),
                Err(error) if page.end == from => return Err(error),
                Err(_) => break,
            };
            let offset = request.chunk_start + page.end.position.into();
            page.frames.extend(FrameSummary::of(offset, page.end.ordinal, &header));
            page.voids
                .extend((header.kind == Kind::Void).then(|| offset..offset + header.frame_bytes() as u64));
            page.is_padded = header.kind == Kind::Pad;
            page.end.position += header.frame_bytes() as u32;
            page.end.ordinal += header.records();
            bytes = bytes.get(header.frame_bytes()..).unwrap_or_default();
        }
        page.frames.shrink_to_fit();
        Ok(page)
    }

    /// Adds what follows the list's end, and says whether it took all of that.
    fn add_to(
        &self,
        list: &mut FrameList,
        request: &ListFrames,
        mut is_wanted: impl FnMut(&FrameSummary) -> bool,
    ) -> bool {
        let (from, until) =
            (request.chunk_start + list.end.position.into(), request.chunk_start + request.length.into());
        let (mut end, mut is_whole) = (self.end, true);
        for frame in self.frames.iter().filter(|frame| from <= frame.offset) {
            if frame.offset >= until || list.frames.len() == FrameList::FRAMES_MAX {
                end = FramePlace {
                    position: (frame.offset.0 - request.chunk_start.0) as u32,
                    ordinal: frame.ordinal,
                };
                is_whole = false;
                break;
            }
            list.frames.extend(is_wanted(frame).then_some(*frame));
        }
        let passed = from..request.chunk_start + end.position.into();
        list.voids.extend(self.voids.iter().filter(|void| passed.contains(&void.start)).cloned());
        list.end = end;
        list.is_padded = is_whole && self.is_padded;
        is_whole
    }
}
